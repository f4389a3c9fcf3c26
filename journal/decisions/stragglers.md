# Why is one region late in the first cycle?

[Collecting records](../../docs/internals/collection.md) describes the result, and [the way up](way-up.md) the earlier steps. Figures are for the first cycle of `valley` with 4,000 devices on Wi-SUN, in seconds from the end of the input window, unless stated.

## The problem

On seeds 1 to 16 at commit 3764ad8d, the median seed took 27 s, but two took 87 and 92 s. The busiest device sent over 200 kB on 13 of them.
A table of each shard's last record, certificate and arrival (`--trace-file`) showed that the median shard is not the problem: its batch reaches the storing leader at 2.5 s. One shard in each run took 6 to 19 s.

## The stragglers, by kind

| kind | evidence | rule | its effect on the traced seed |
| --- | --- | --- | --- |
| A collecting site lay outside its shard. | 6 to 18 of 64 did. In seed 9, all records of one shard crossed another shard's leader, which received under 1 kB/s for 20 s. In seed 13 the start-up round took 70 s, and ran into the first window. | The anchor is a device of the shard. It minimizes the records' mean delay and the share on its busiest link. | Seed 9: 87 to 38 s. Seed 13: 92 to 23 s. |
| A corrupt leader was deposed late. | Its neighbors knew at -18 s, but the successor took over at -13 to -10 s, since every link had to be reported. Forty records then arrived at once. A run has 1.3 such leaders. | A wrong answer also names the neighbor as degraded, so two reports suffice. | The successor polls at -19 to -16 s. In seed 16 its last batch left at 0.5 s, not 10.9 s. |
| Repetitions prolonged a jam. | A poll was repeated at 1.1 s while its records were queued. The reminder had a second timeout, and a late request of the storing site started the poll anew. | A poll is repeated only after a pause in the arrivals, and a late request continues it. | not measured alone |
| The start-up round left work for the window. | Devices that had answered its poll too late sent provisional records at -20 s, and spoiled their shard's reference. A new relay got the previous outcome at -7 to 1 s. | Such a record causes no other. A reference without an input has only the boot. An outcome of an earlier cycle is not sent again. | not measured alone |
| A link failure dropped the reply to a neighbor's test. | A leaf of seed 12 was ignored for 25 s, and cost a second round. | That reply stays in the queue. | The device was present in the later runs. |
| A link paused for up to 7 s after collisions. | Of the last batches, 17% waited over 0.7 s on the hop into the storing leader and 5.6% over 2 s, against 0.3% far from it. | The link limits that pause. | 11% and 2.3% |
| Several records were behind one jammed link. | They arrived at 7.4 s, after the shard had stopped waiting at 6.7 s. | Several silent devices get half as long again. | not measured alone |

## Fewer messages

A shard cost six messages on its route: a poll, two batches, and a confirmation of each. A short message occupies a relay almost as long as a batch, and travels against the batches.
The storing leader knows which batches it lacks, so its repeated poll now replaces all three confirmations. The followers got each early batch with its certificate, 3.3 kB in all, and now get one preview of 1.8 kB.

Together (eight seeds), the median time from a batch's certificate to its table at the second site fell from 1.8 to 1.3 s. The arrival of the last batches did not change, so the confirmations were not what delayed them.

A factorial experiment on 1,000 devices (60 runs of two cycles, seeds 1 to 16 without 10) gave each change's effect on the time at which the second site holds the table:

| change | first cycle | warm cycle | kept |
| --- | --- | --- | --- |
| *mean; standard error* | 6.7; 0.28 | 4.9; 0.13 | |
| anchors avoid lossy links | +0.07 | -0.18 | yes |
| a second preview when three quarters of the shards have answered | -0.32 | +0.19 | only from 600 B |
| the storing leader holds the last batches back from its signers until then | +0.29 | +0.05 | no |
| a collecting leader sends chunks only after a pause of 250 ms | -0.20 | +0.18 | no |
| a hedge delay of 3 s for batches | -0.20 | 0.00 | no |
| anchors avoid hidden terminals | +0.34 | +0.13 | no |
| the poll is first repeated a second later | +0.17 | +0.08 | no |

None of these exceeds two standard errors. The first stayed since it also moved the close of a warm batch by -0.27 s, at a standard error of 0.12 s.

## The busiest device

It is usually the leader of a third site, which sent the table to its four other members. They had not fetched the start-up round's table, so each copy had 6.5 kB instead of 3.3 kB, and cost four to five times that on the radio.
Spare members now fetch that first table until shortly before the window, and each asks an adjacent earlier member of its site where there is one.
On seeds 1, 12, 23 and 28, the busiest device then sent 198, 275, 159 and 205 kB, against 231, 299, 235 and 247 kB. The two rules were measured together, and other parts of the round changed in between.

A member that is still fetching the table answers a later member's fetch once it has the table.
With that rule, seeds 31 to 35 sent 204, 212, 205, 225 and 216 kB, against 290, 248, 234, 244 and 233 kB before all three rules. Other changes lie in between here too.

The link survey passed through nearly every busiest device, with 2 to 8.5 kB of messages. It ran because the decision came after half of `deadline`, which a first cycle's does wherever the committees lie.
In the first cycle that a proposer times, the threshold is now three quarters. By itself, on the new seeds 41 to 46, that took the busiest device from 199, 185, 222, 240, 190 and 196 kB to 168, 171, 204, 240, 177 and 196 kB.
The cost is that a cut which delays the first decision to between those thresholds is surveyed one cycle later.

## Wrong guesses

- **That the tables' frames collide with their own acknowledgments.** At the lowest priority, which keeps one frame in flight, the busiest device sent 231, 299, 207, 235 and 247 kB, against 235, 297, 209, 221 and 302 kB.
- **That a silent storing leader would hear its shards sooner.** A log of MAC attempts showed that half of the colliding frames were its signers' acknowledgments. But the held batches then have to be sent and verified after the last has arrived.
- **That a corrupt device could be told that it is degraded.** It then took all of its links for failed, and kept the record that proves its fault. About 12 leaves were `absent` instead of `excluded`.

## What is left

With all of the above, seeds 1, 10, 12, 23 and 28 took 24.7, 26.6, 26.4, 23.1 and 29.1 s in one round each. Their slowest region's table reached its second site at 7.9 to 9.7 s. These are traced seeds, not new ones.
Seeds 31 to 35, on which these rules were not developed, took 36.0, 26.4, 25.0, 31.1 and 28.9 s, also in one round each. So two of five miss 30 s, and all five miss 200 kB.

- Three of those five still exceed 200 kB, on devices near the root. Members that have missed the first table fetch a whole one, and the link survey and the new configuration add about 10 kB of messages.
- In seed 3, a corrupt collecting leader leaves one link for its shard's records and for the batches of other shards. Most builds took 24 to 27 s, but two needed a second round, and took 41 and 64 s.
- A corrupt device on the only short link within a region puts some shards 30 to 60 hops from their storing site. Seed 10 of 1,000 devices takes about 60 s before and after these changes, in warm cycles too.
- A successor is a poor leader. The other members are neighbors of the corrupt one, so they are two or three hops from each other, and most records enter over one link.
