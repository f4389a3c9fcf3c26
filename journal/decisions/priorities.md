# Which messages are worth a second copy

> The messages describe deleted code: the earlier protocols, succeeded by [one-log.md](one-log.md). The link's priorities are still in use.

The link layer can send a frame twice back to back (`Critical`), which saves a retransmission timeout and doubles the airtime
([link-loss-repair.md](link-loss-repair.md)). A device has one transmitter, so a second copy also delays its other neighbors.

Each row changes one thing. `valley` at 4,000 devices, `direct`, first cycle, mean of seeds 1 to 3. Runs of one setting differ by
about 2 s between seeds, so differences under 1 s are noise.

| change | mean | groundwater | median bytes | kept |
| --- | --- | --- | --- | --- |
| reference A | 11.5 s | 20.0 s | 15.7 kB | |
| details on long branches `Critical` | 11.5 s | 18.6 s | 15.5 kB | yes |
| records and cells' votes `Critical` | 11.9 s | 19.8 s | 17.1 kB | no |
| upper votes not `Critical` | 11.8 s | 19.8 s | 15.7 kB | no change |
| large roster aggregates not `Critical` | 12.4 s | 20.9 s | 15.5 kB | no |
| reference B (with the details change, sites at 0.3) | 11.8 s | 18.8 s | 15.4 kB | |
| roots never `Critical` | 13.0 s | 20.6 s | 15.3 kB | no |
| aggregates never `Critical` | 12.8 s | 21.0 s | 14.8 kB | no |
| backups of records not urgent | 11.9 s | 18.9 s | 15.1 kB | no change |

A root is `Critical` only toward a neighbor with at least five hops of the shortest-path tree behind it, and goes to the neighbor
with the longest branch first. That gains 1.8 s for 0.1 kB, since most devices are leaves.

I guessed that a second copy of a 900 B aggregate would cost more airtime than it saves. It does not: a lost large frame also has a
long retransmission timeout.

The values and commits of Jacobi's hosts are `Critical` too; [jacobi.md](block-jacobi.md) has the figures.

## Confirmations in place of redundant roots

Flooding sent each root over 2.4 links a device, and in a dense mesh over 16. Now a copy off the tree is replaced by a 12 B confirmation,
and sent five hop times later only if the neighbor has not confirmed too. A device that got the root from further out knows that the
tree is broken, and sends on every link at once. On the same three seeds the median fell from 14.6 to 13.4 kB, and the time did not change
(18.8 and 18.6 s; measured together with a larger region limit).

## Copies on a busy radio

Under the log, the root leader put 98 kB of messages into 220 kB of frames in a round at 4,000 devices. Most of the difference was copies. `valley`, worst cycle, mean of up to 12 seeds:

| change | 4,000 devices | 1,000 devices | a 40-device mesh under a flood, busiest device |
| --- | --- | --- | --- |
| up to two copies | 20.4 s | 13.6 s | 484 kB |
| a copy costs 2.5 times as much | 20.9 s | 14.6 s | |
| **it costs 1 + 4 times the radio's load** | 21.3 s | 13.8 s | under 400 kB |
| **at most one copy** | no change in `storm` and `blackout` | 14.8 s, with one outlier | 416 kB |

Both were kept at first for their bytes, and then left out of release 0.4.0, which only corrects errors. Larger savings came from sending less: one multicast asks all regions to advance, and a site no longer repeats its summary once it holds the proposal, which had drawn 17 copies of the decision
onto the root's radio during the release. Together they took the busiest device of `valley` from 279 to 236 kB. With the other changes of [recovery](recovery.md), `wisun_fsk_50` went from about 200 s to 68 s.
Computing sites 3 hops from the root, collecting sites nearer to it, and chains in place of stars for multicasts each changed the time by less than 1 s.
