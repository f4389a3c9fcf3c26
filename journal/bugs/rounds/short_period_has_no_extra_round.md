# A recovery under a short period waits for the scheduled round (open)

Found by the audit, with `shard_size = 9` and a period of 30 s. The recovery from `council_empty_disk` took 31 to 32 s in four of seven runs, and its cause was unknown. Six further recoveries of 48 running agents took 5 to 27 s.

**Cause.** No extra round starts within two predicted rounds of a window's end, nor inside a short window. For 48 devices with shards on Wi-SUN the prediction is 13.2 s, which leaves 3.5 s of each cycle.
The audit's loopback is faster than that prediction, so a round would have fitted. The lost disks are incidental: any recovery that needs a round waits in this way.

The simulator shows it on a network without airtime. The members restart at each of ten times, and every recovery ends with a binding round:

| seconds from the restart to the window's end | 29 | 26 | 23 | 20 | 17 | 14 | 11 | 8 | 5 | 2 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| seconds to recover | 32.5 | 32.0 | 29.4 | 25.1 | 23.6 | 19.3 | 16.6 | 13.9 | 11.3 | 14.6 |

My first attempt used the medium `ideal`, whose prediction is shorter, and took 7 to 17 s. A second on a colliding medium took 52 to 150 s, but by saturation, which is another bug.

**Why it is not fixed.** The margin keeps an extra round from delaying the binding one on a radio that is as slow as predicted. A margin from measured rounds would need every leader to agree on that measurement. It was not tried.

**Tests.** `known_issue_a_recovery_with_shards_under_a_short_period_waits_for_the_scheduled_round` and `known_issue_a_record_shortly_before_a_window_gets_no_extra_round`.
