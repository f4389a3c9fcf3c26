# Without replicas, members with full disks kept their seats

**Found by** the project itself, as a cost of [an earlier fix](full_disks_in_site.md).

**Symptom.** With `input_replicas = 0`, the rounds stopped for good once six council members could not write, however slowly their disks had filled.

**Cause.** A member lost its seat only if it was absent and unresponsive. Without replicas, no round settles while a device is absent, so such a member had to go on answering.

**Fix.** It answers the polls and ignores the probes. The root probes each member that has stated a fault of its disk, and without replicas the certified probes alone unseat it. No new evidence was needed, since the witnesses' reports are what keeps a leader from choosing members.

**Cost.** Without replicas, a member that returns between the witnesses' reports and the decision is replaced anyway, and gets its seat back in a later round.

**Open.** That a returning member has answered a probe is the proposer's word, so a corrupt proposer can still seat devices that cannot write. They are replaced again.

**Test.** `council_members_with_full_disks_are_replaced_without_replicas` was the expected failure.
