# One log in place of replicated registers

## Problem

Release 0.2 kept each device's input in a register on seven replicas, and each round read a quorum of every region's registers. It was safe, and it missed
the job: an hour of `field` at 4,000 devices was 2% to 38% on time, `storm` took 93 s or more, and the busiest device sent 1 MB in a cycle of `valley`.
A round waited for its slowest region's quorum, so some fault among 4,000 devices always delayed it.

## Options

| option | result |
| --- | --- |
| Repair the registers: a read deadline, a relay test, better placement and three more changes | `field` went from 59% to 74%. `storm` and `hopping` did not move, and 3 of 16 seeds blocked until the run ended. |
| The same, with oracles for failed links and leaders | At best 95%, and 39 s on `storm`. Knowing every fault alone gave 68%, so routing was not the cause. |
| Collection trees from beacons (a traffic model) | 16 to 19 s, no faster. Dead links put 5% of the devices out of their region's reach. |
| One log, all work inside the regions | 27 to 34 s, slower than the registers: each phase crossed the mesh twice. |
| One log, with no reminder for lost records | 47 to 61 s. The receipts that it dropped had also detected the losses. |
| The root holds the tables, or prepares alone | 14.5 s. Rejected: the first is a coordinator, and the second weakens agreement. |
| **One log; a region collects inside itself, and computes next to the root** | Chosen. A throwaway prototype was on time in every cycle of three hours of `field`. |

The decisive property is that a round needs nothing from the field. The previous table is already decided and stored in three farms, so a late region is carried,
and only the devices behind a fault are late. Counting an input and acknowledging it became one event, which removed receipts, attestations and read repair.

## What the product changed, against the prototype

The prototype had three failures that we wanted to make structural: 49% to 80% on `dusk`, 0% after `overload`, and no result on a slow radio.

- **Data is pushed once, and only a short request is repeated.** A receiver that lacks something fetches it by hash. The prototype repeated whole messages, so each timeout added to the queue that caused it.
- **One transport owns every repetition.** Layers state what they need in each pass. A loss, a restart and a healed partition are then the same event.
- **A proposal is sent once.** Prepare, commit and decision name it by a prefix.
- **The collecting leader starts the scheduled roll call by its own clock**, since the root's request crosses up to 60 hops.
- **A round that only confirms boots keeps the previous results.** Otherwise each restart cost a whole computation.

## When a roll call ends

A record that misses the roll call costs a second round, about 20 s at 4,000 devices. This decided more results than any other rule. Figures are `valley` and `calm`, first cycle.

| rule | result |
| --- | --- |
| Close once every device is heard | Often two rounds: a device answered the poll, and got its input a moment later. |
| A device without an input marks its record provisional, and signs another at the window's end | 18 to 21 s. |
| Cap the wait at half a transit time | Two rounds in 19 of 25 `calm` cycles. I had misremembered that the end already included a transit time. |
| Cap it at a seventh of the deadline | One round in all 25. |
| Count a record from before the window as heard | 6 of 20 first cycles took 38 to 100 s. Firmware that had just become corrupt garbled the later record, and nobody polled the device. |
| Only records of this cycle count, and provisional devices are polled | 17 to 32 s on the same 20. |
| On slow radios, poll only once records stop arriving | Better at 4,000 devices (70 s against 72 s) and worse at 1,000 (53 s against 44 s). Dropped. The poll now starts at most a quarter of the window early. |
| Close after 1.5 s where over 2% of the devices are absent | `dusk` at 4,000 went from 88% to 95%. Routes are long there, and some device is always late. |

## When a region is carried

Carrying at a fixed 11 s helped `dusk`, and gave healthy meshes a second round (33 s against 19 s). The cutoff is now the deadline minus twice the previous
round's measured stage time. The quorum test first ignored the devices that heard regions listed as absent, so a carried round bound nothing.

Dead links can put a computing site 35 to 48 hops from the root while its twin is 13 away. Skipping a much farther site, with two smaller changes, took one `dusk` seed of 1,000 devices
from five cycles at 0% to 100%, and one `field` seed of 4,000 from 72% to 99.9%.

## Configurations

After a change of members, 1,700 devices each fetched the 2 kB decision from their leader, since an outcome named a configuration whose flood had not arrived: 192 s and 1 MB.
A device now verifies under the newest site that it knows. That gives up nothing, since a corrupt former site could name the old configuration anyway.

## Left

Colliding and slow radios take one and a half to three times their targets, most of all in the first cycle. The root cannot move away from dead links.
