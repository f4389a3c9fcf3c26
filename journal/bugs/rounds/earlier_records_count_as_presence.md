# A full poll counts records from before a cut as presence (open)

**Found by** a model tester, with the script `earlier_records_count_as_quorum`, on 72 real agents. A full poll listed 24 devices as absent. They returned, and 45 s later they were cut off again, with 16 more.
The 32 connected devices then settled a `fresh=true` round that listed only the 16 as absent. Without the first cut, the round is partial with 40 missing devices. cc3574b1 behaves the same.

The values count every acknowledged input, and the council still allows only one result. The `quorum` of devices and the list `absent` are wrong.

**Cause,** from reading. A device that a round lists as absent sends a record when it returns. That record needs no round, so the storing leader keeps it, and the next full poll of the cycle takes it as the device's answer.
The presence sample does not help, since its failure only asks for that poll.

**To try.** Let a record answer a poll outside the window only if it has arrived within a round timeout before that poll.

**Test.** `known_issue_a_full_poll_counts_no_device_that_has_signed_its_record_before_a_cut`.
