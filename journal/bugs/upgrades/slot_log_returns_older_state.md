# A bad block and a second fault returned an older state as the latest

Found by a model that read slot format 2, which no release has had. In each case the agent forgot a confirmed write, such as a vote, and did not treat its disk as damaged.

## Causes and fixes

| faults | cause | fix |
| --- | --- | --- |
| The second copy of a write fails without changing its file. The first copy then gets a bad block. | That looks like a torn write, and the other slot proves the previous state. | After that failure, a filler behind the first copy names the write as durable. |
| A snapshot is torn, so that only a filler replaces the latest entry. That entry has a bad block in the other slot. | The filler proved that the log ended before it. | Each filler names the latest durable write. |
| The first write to a damaged directory is torn likewise. | The same. | Its fillers name a write after all that are readable. |

The disk now counts as damaged in all three, and the agent recovers from the mesh.

## What is left

If the second copy fails without changing its file, and the first file is then lost whole, the previous state returns with a warning, as in format version 1.

## Tests

`crates/nexmoor-agent/src/storage/tests.rs`: `a_bad_block_after_a_failed_second_copy_never_gives_the_previous_state`, `a_filler_of_a_torn_snapshot_does_not_confirm_an_older_state` and `a_torn_write_to_a_damaged_directory_revives_no_older_state`.
