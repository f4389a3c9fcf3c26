# A collecting site's members never freed the records of a former leader

Found by the soak of 200 devices, in which one device fails in each cycle. The largest heap grew from 372 to 531 kB between 50 and 1,000 cycles, without the archive.

**Trace.** A temporary patch dropped an agent field by field, and counted what each freed. These fields grow, each at the device where it is largest. The median device stays at 60 to 68 kB.

| kB after this many cycles | 50 | 300 | 1,000 | limit |
| --- | --- | --- | --- | --- |
| a collecting member | 209 | 295 | 332 | four records of each device, for each member that has ever led |
| the held health reports | 26 | 105 | 205 | four reports of each device of the region |
| the batches that it has led | 0 | 15 | 70 | 16 batches |
| early votes | 7 | 15 | 29 | a fixed count |
| the archive's parts | 156 | 301 | 308 | the retention time, which is 90 of these cycles |
| the index of the rounds on disk | 0 | 7 | 31 | 2,048 cycles |
| the replica of the delivery reports | 2 | 7 | 13 | 1 MB |

**Cause.** Only the first row holds data that nothing reads again. A storing member drops its chunks after two rounds. A collecting member uses the same store, knows no round, and dropped a chunk only for a later one of the same leader. Each failover therefore left a further leader's chunks behind.

**Fix.** With each new outcome, a collecting member drops the chunks that are older than both a period and a round timeout. It fetches one that a leader names again, as it does after a restart.

My first version dropped the other leaders' chunks when a chunk arrived. A member that signs only during a failover gets no further chunk, so it kept them.

**Test.** `a_collecting_member_frees_the_records_of_former_leaders`. Two failovers in a shard of 32 devices add 74 kB to a spare member's heap, and added 154 kB without the fix.

**What remains.** I had expected the fix to lower the soak's largest heap. It still grows from 365 to 535 kB. In the trace, the largest heap was that of a storing member, and its health reports made up most of the growth.
The other rows are within their limits, and each has a reader. With the archive they still exceed the target of 512 kB, so `known_issue_the_heap_exceeds_its_target_after_1000_cycles_on_200_devices` stays.
Expiring health reports would save most, and would lose those that a stopped recorder has yet to fetch.
