# A recorder's backlog: no request waits out its timeout, and batches travel as bundles

## The problem

A recorder of 4,000 valves on Wi-SUN needed 70 minutes for a stop of two hours, and by extrapolation 7 hours for a day. The aim is one hour for a day.

## The limit

The limit is the airtime budget of the relays that all holders share, and not the recorder's pace. A budget of 0.25 allows about 1.25 MB in a cycle, with frame overhead and retries.
A chunk of 900 bytes costs such a relay about 3.3 kB by count: the chunk, its request, both link acknowledgments, and about two attempts of each. So a cycle carries about 300 kB, of which its own round takes 49 kB, and health reports and indexes some more.

| a day of 4,000 valves | bytes for a delivery | MB | at 200 kB a cycle |
| --- | --- | --- | --- |
| the volumes alone, 11.6 bits each | 1.5 | 1.7 | 45 minutes |
| bundles, with both indexes | 3.9 | 4.5 | 1.9 hours |
| batches, with both indexes | 6.0 | 6.9 | 2.9 hours |

A batch's row has 14.5 bits of volume and 6.2 bits of node id. Its signature and headers are half of its bytes.

## Where the time went

All runs are `measure_billing` with `calm`, `wisun`, `cortex_a` and seed 7, one run each. The recorder is at the device farthest from the root, and stops for 12 cycles. The rows show the second and third cycle after its return.

| 4,000 devices | rounds | reports | failed parts | the busiest relay sends |
| --- | --- | --- | --- | --- |
| before | 144 and 139 kB | 70 and 36 kB | 25 and 50 | 1.26 and 1.30 MB |
| after | 48 and 96 kB | 108 and 72 kB, which was all | 0 and 0 | 0.98 and 0.95 MB |

Before, the relays were at their budget, and half of that was wasted. Up to 96 requests waited there, longer than the timeout of a near holder. Its part failed, was requested again, and its late chunks were thrown away. Old rounds took two thirds of the rest.

## What changed

- A timeout allows for the outstanding requests, and at most 32 of a backlog are outstanding. That ended the failures.
- Rounds that are over 15 minutes old come last, which is safe now that [they last 72 hours](../bugs/ledger/K7.md).
- A replica merges up to 32 batches into a bundle with one signature: 3.4 bytes for a delivery instead of 5.3. The recorder verifies on all cores.

The three were measured only together.

My wrong guess was that the pace was the limit, and I built a pace of 0.6 intervals for bundles. The first measurement showed relays at their budget, so I removed it before its run had ended.

## Results

| run | before | after |
| --- | --- | --- |
| 4,000 devices, a stop of one hour: the backlog is billed | not after 35 minutes | in 15 minutes |
| the binding rounds meanwhile | 19.1 to 26.2 s | 18.0 to 20.4 s |
| 1,000 devices, a stop of six hours: the backlog is billed | not run | in 15 minutes |
| all 72 rounds of that stop are recorded | 18 could be | in 40 minutes |

## What bundles miss

These figures predate the three bytes of the claim id in each delivery, which [make the catch-up up to 1.8 times as long](../bugs/ledger/report_repeated_after_disk_loss_billed_twice.md).

A full cycle of the backlog billed 32,000 deliveries at 4,000 devices, and 34,000 at 1,000. So a day takes about 3.4 hours at 4,000 devices, and 45 minutes at 1,000. Both are extrapolations, since a simulated day of 4,000 devices takes hours.

The 32 outstanding requests are the limit now, and two thirds of the requests are small ones for health reports and indexes. Counting those as halves could gain a quarter. One request for several chunks, and positions within a shard instead of node ids, would each gain about 15%.
Even all of those leave about two hours. One hour needs nearly the least bytes, or a second recorder's device on another path.

## A long backlog comes from the devices

A replica holds only 18 hours, and the rest of a day came from the devices' histories, eight at a time and 64 cycles in a reply. So the 6 hours above were too low.

| a day of 4,000 valves, by count | bytes for a delivery | MB |
| --- | --- | --- |
| bundles, with both indexes | 7.2 | 8.3 |
| the same with positions in place of node ids, and columns of fixed width | 6.1 | 7.0 |
| one signed report of each device | 5.4 | 6.2 |
| the same without the short ids before its latest 32 claims | 2.6 | 3.0 |
| the volumes alone | 1.5 | 1.7 |

A device can sign any selection of its entries anew, which no replica can. Its report needs no index, no node ids, and one Ed25519 check in place of 288 pairings. So the fourth row is built: a day is one chunk from each device.
The agent itself now recognizes a repetition of a report whose id it has left out. [One narrow case remains](../bugs/ledger/report_repeated_after_disk_loss_billed_twice.md#a-wrong-age-and-a-replaced-device).

After a stop of over 96 cycles, the recorder reads only the new reports at first. Each opens a gap, and it asks 28 devices at a time. The replicas' backlog follows in full, since only that has the reports of a device that has failed or lost its disk meanwhile.

### Measurement

A simulated day of 4,000 devices takes hours, and this phase costs one chunk for each device whatever the stop. So `experiments/long_backlog_measurement.patch` stops the recorder for three cycles, dates its progress a day back, and pads each reply to about 700 bytes. A real day is about 750.
It is one run of `measure_billing`: `calm`, `wisun`, `cortex_a`, seed 7, with the recorder farthest from the root.

| | |
| --- | --- |
| histories in a cycle | 183 to 210, with 128 to 145 kB; 6 requests failed |
| every delivery of the stop is billed | in the 23rd cycle after the return: **under 2 hours** |
| the busiest relay sends in a cycle | 0.98 to 1.11 MB, where its budget refills about 1.1 MB |
| the binding rounds meanwhile | 18.1 to 23.1 s; before the recorder's return, 17.7 to 23.3 s |
| deliveries from after the return that were unbilled then | 39,000, and 21,000 three cycles later, when the run ended |

Health reports now get an eighth of the share of delivery reports, as in that run. With equal shares, the recorder of 100 devices without BLS keys fell behind at a period of 30 s.
I had withdrawn that change once, since a saturated mesh of 40 devices bound fewer cycles with it. That was a wrong guess: the same test later failed with the former shares too.
Since the run, the health sweep and the traces wait during this phase, and the replicas' backlog waits for the new deliveries. Neither was measured at this size.

### What is still missed

The relay is at its budget, so only fewer bytes help. Each cycle's own round takes 48 kB of about 190. Without that, and with volumes of 12 bits, a day would take about 80 minutes. One hour needs nearly the least bytes, or a second recorder on another path.

`export` exits with 3 until the replicas' backlog and the day's rounds are fetched, which takes up to a day. Skipping the batches of the devices that have answered would need an index by device at the replicas.
Valves that report all 53 bits of their grants need three chunks each.
