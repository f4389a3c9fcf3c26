# A proposer on an empty and full disk polled for a decided round

Found by a model tester on 15 real agents: a restart of the first proposer in mid-round delayed the binding answers by 31 to 37 s.

**Cause.** In a trace of 33.6 s, the proposer led round 1 for 12.6 s. No device answers the poll for a decided round, so it got the latest decision only after the roll call and the first request for the batch's signatures had timed out.

**Fix.** The members of the region's sites answer a repeated poll for the log's first round with the latest decision, as they do other repeated requests.

**Failed attempt.** Answering the poll for any decided round took 8, 11, 19 and 24 s in four real runs; the final rule sends the same reply to an empty disk. But `tolerates_interest_floods` then missed a cycle, and `copied_tokens_do_not_restore_the_quorum_after_an_upgrade` had an input acknowledged.
The first was not traced. The second looked like a vote by a copied token, and was a fault of the simulator: a write in progress outlived `reinstall_device`, so that device kept its intact disk. The write is now discarded.

**Test.** `a_proposer_on_an_empty_and_full_disk_catches_up_when_it_repeats_its_poll`: 4.9 s with the fix and 8.0 s without it, against a limit of 6.5 s.

**Cost.** One decision from each member, at most once in a local timeout.

**Unchanged.** The trace ends with a wait of 8 to 11 s. The next round was released before the binding one, and the devices got their binding answers only when they repeated their fetches.
