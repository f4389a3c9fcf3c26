# Only a leader knew that its site had failed

**Found** in traces of `mixed` on Wi-SUN: seeds 90812 and 90823 with 250 devices, and 90804 with 1,000.

**Symptom.** The proposal came after 66, 38 and 108 s.

**Cause.** Link reports follow the traffic, so the deaths of a leader's signers are known to that leader and to nobody else.

- A storing leader passed the shard batches on to the next site. That one took it for the first leader and passed them back, each also copied them to its signers, and neither polled.
- A leader that had confirmed a request said nothing when its site failed. The requester asked again only after a phase timeout of 19 s.

**Fix.** A member keeps the batches of an earlier one, as it already did with signed records, and runs the full poll for up to a round timeout after the window. A member that passes batches on sends its signers none. A leader that can no longer lead withdraws its confirmations.
The proposal of 90823 now comes after 18 s, and that of 90804 after 59 s.

**Tests.** `a_member_that_gets_the_batches_of_an_earlier_one_runs_the_full_poll` and `a_summarizing_leader_whose_site_fails_withdraws_its_confirmation`.
