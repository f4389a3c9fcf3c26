# Probes and stand-ins congested the round after a partition

In `a_reading_that_is_stored_during_a_partition_counts_or_its_device_is_absent`, a partition heals 8 s before a window ends. Under collisions, 5 of 16 radio streams had no binding answer within the cycle's remaining 25 s.

## Cause

The partition had stalled the previous round, so the proposer probed the members of every site. When they returned, it kept their counts of unanswered probes, and asked the other root members to probe them too.
Each reply changed that set, and so caused another request. The probes and their replies filled the radio until 8 s after the window.

The stand-ins from the partition also closed a batch at the window's end. It had no full poll, so it could not bind the cycle, and the leaders then closed further batches to unite it with the first leader's.

## Fix

A site member that was unreachable during a stall is not probed for three quarters of a round timeout after its return, which is the time in which a region counts as stalled (`pipeline/root/failures.rs`).
A stand-in without a current full poll closes no batch for half a round timeout after the window, unless the cycle is bound (`log/region/collector.rs`).

The table has the time from the window's end to the first binding answer on 16 streams. A run without one counts as 24.8 s.

| change | mean | runs without an answer | kept |
| --- | --- | --- | --- |
| none | 22.3 s | 5 | |
| no probes of returned members | 17.0 s | 0 | yes |
| stand-ins wait | 20.1 s | 1 | yes |
| both | 14.5 s | 0, and none of 32 | yes |
| no new request when the set of suspects only shrinks | 20.6 s | 1 | no: no gain beside the two above |
| the root forwards only summaries with a full poll early | 22.0 s | 3 | no |
| the root ignores a stand-in's notice for a complete region | 21.9 s | 4 | no |
| a stand-in stops sending a superseded batch | 22.1 s | 5 | no |

## Cost

A member that returns and then withholds its work is replaced that much later. If the first leader withholds the scheduled full poll, a record at a stand-in waits for the root's request or that half timeout. The test is unchanged.
