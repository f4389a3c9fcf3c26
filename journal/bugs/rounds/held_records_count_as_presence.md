# Records that a leader had held since before a cut counted as presence

**Found by** a model tester, with the script `held_readings_count_as_quorum`, on 40 real agents. Each device stored one reading, and 15 went on reporting, so that no round started. Then 17 devices were cut off.
40 s later a client waited on the other side, and 23 devices settled a round without an absent one. With two shards and `fresh=true`, 20 devices settled a full poll that listed 4 of the other 20.
Without those single readings, both rounds are partial. The values counted every acknowledged input, and the council still allowed only one result.

**Cause.** Readings wait until they stop arriving, which can take the whole cycle. Two rules took the time of a record's batch for the time at which its device was heard.

| rule | fix | test, which fails without the fix |
| --- | --- | --- |
| A round whose recent batches held the records of a `quorum` needed no [sample](../../decisions/presence-sample.md). | The rule is gone, with its correction for absent devices. | `the_records_that_a_storing_leader_has_held_since_before_a_cut_replace_no_sample` |
| A collecting leader took a held record as the answer to its poll, and the storing leader dated it by the arrival of the shard's batch. | The collecting leader applies the storing leader's age limit, and its batch lists the older records as `delayed`. | `the_records_that_a_collecting_leader_has_held_since_before_a_cut_answer_no_poll` |

**Not chosen.**

| option | why not |
| --- | --- |
| Keep the first rule for a proposer that has just started, since it was made for a blackout. | A restart of the proposer alone would then pass the held records again. |
| Drop the held records when the poll starts, as at the start of a window. | The call for a fresh round flushes its own shard before the poll starts. |
| State one age for the whole batch. | One old record would void the answers that share its batch. |

**Cost.** A shard's batch has a further set, which is usually empty. A round between two full polls with new records of most devices now waits for a sample, as any other such round does. That includes the first round after a blackout.

**Not changed.** A reading from the start of a window shows its device as present until a round timeout after that window, however long the window is.
