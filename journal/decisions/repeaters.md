# Repeaters and link advice

## Repeaters

A mast between two farms needed a dummy well, and its status always had `no_input`.

| option | problem |
| --- | --- |
| a node outside the membership, which only forwards | a second kind of device in routes, link reports, clocks, manifests and upgrades |
| no flag: a device without a well is accepted | a forgotten line of wells.csv would silently stop a pump from counting, and a corrupt mast could claim water |
| **a flag in the manifest that makes every input invalid** | chosen: one check in `validate_input`, which tables, summaries and the ledger already call |

The price is that a repeater counts toward the quorum, may sit in a committee, and sends a record in each cycle. That record is also what shows that it is alive.

## Ranking links

The report took three links by the devices that they add to the largest 2-connected block, and then three by time. For 4,000 devices, 15 such links had lowered the cut vertices only from 396 to 349.
The count of cut vertices is the wrong measure, since most cut off one device. The **exposure**, the sum of the devices that each cuts off, is proportional to the expected loss from single failures.

Each step now estimates both gains for all candidates, rates the best eight exactly, and takes the highest sum of the shares of time and of exposure. Pairs at up to twice the range are candidates with a repeater, at half the score.

The exposure and the predicted round after adding the suggestions and planning again, on seed 1:

| links | `canal`, 1,000 devices | `valley`, 4,000 devices |
| --- | --- | --- |
| none | 8,621; 46.9 s | 974; 26.0 s |
| the former six | 4,516; 40.1 s | 819; 24.3 s |
| the new six | 2,371; 43.5 s (1 repeater) | 809; 23.7 s |
| the new twenty | 182; 36.7 s (4 repeaters) | 712; 22.3 s |

On `canal` the new six halve the remaining exposure, and gain less time than the former. On `valley` the two rankings are equal, since its exposure is spread over 586 small branches. The prediction moves by more than the links save, because a new plan places the committees anew.

Simulated on Wi-SUN without faults (two seeds), the twenty took `canal`'s first cycle from 29.9 and 35.2 s to 23.0 and 28.0 s, and its later ones from a mean of 25.1 s to 21.4 s. The report had claimed 7.8 s, so its savings are a ranking more than a promise.
