# A full poll counted records from before a cut as presence

**Found by** a model tester, with the script `earlier_records_count_as_quorum`, on 72 real agents. A full poll listed 24 devices as absent. They returned, and 45 s later they were cut off again, with 16 more.
The 32 connected devices then settled a `fresh=true` round that listed only the 16 as absent. Without the first cut, the round is partial with 40 missing devices. cc3574b1 behaves the same.

The values counted every acknowledged input, and the council still allowed only one result. The `quorum` of devices and the list `absent` were wrong.

**Causes.** A device that a round lists as absent sends a record when it returns. That record needs no round, so the storing leader keeps it. A search for the same mistake found it once more, and a review of `presence.rs` two others.

| cause | fix | test, which fails without the fix |
| --- | --- | --- |
| The next full poll of the cycle took that record as the device's answer. | A poll that starts over a round timeout after the window needs a record that has arrived within a round timeout. | `a_record_from_before_a_cut_counts_toward_no_quorum`, with one new input |
| A round with the records of a `quorum` needs no [sample](../../decisions/presence-sample.md), and those old records counted among them. | The previous round's absent devices are subtracted. | the same, with 20 new inputs |
| That count also added the suspended and excluded devices, although their records were in it already. 38 of 60 devices settled. | It adds nothing. | `the_record_of_a_suspended_device_counts_once_toward_the_quorum` |
| Every returning link restarted the sample, its answers and its timeouts. | Only a failed sample that has no time for a full poll is drawn again. | `links_that_keep_returning_do_not_restart_the_sample` |

The records of a window count as if they had arrived at its end. A plain age limit would make the scheduled round ask again under a window that is longer than the round timeout.

**Cost.** The scheduled round is unchanged, unless its poll starts over a round timeout late. After a restart of the whole mesh with many absent or suspended devices, the first round may need a sample.

**Not changed.** A collecting leader that holds back a stream passes its records on when the full poll starts, and they count as recent then. A model tester [showed a false quorum](held_records_count_as_presence.md) with that, and that fix has also removed the count of recent records.
