# Site members that failed after the check stalled a switch

**Found by.** The project itself, as a cost of [an earlier fix](planned_sites_down.md).

**Symptom.** Members of two planned sites of a region failed after `update-manifest` had accepted the plan. No round followed the switch until a repair or an epoch. The running log would have replaced them.

**Cause.** A log migration needs two sites of each region, and only a later round can replace a member.

**Fix.** Each region has a reserve site, which is a function of the manifest. The proposer asks it once a derivation has stalled. If its certificate is one of the two, the log migration's configuration seats it, so two sites of the first decision hold the table (T3).

**Not chosen.** Letting the proposer select live members: no round has certified who is absent, so a corrupt one could seat its colluders. Holding the switch back: the latest round may precede the failures, and devices would judge differently.

**Test.** `a_switch_survives_the_loss_of_two_sites_after_its_check`, for each pair of sites. It failed without the fix.

**Cost.** Such a switch takes a round timeout longer. A corrupt proposer can choose among four sites instead of three.

**Open.** A mesh with no five further devices has no reserve. The loss of three of the four sites, of both roots or of six council members still stalls the switch.
If the only device with a new manifest fails, [nobody has its content](../rounds/K-D11.md), and the operator submits it again.

**A race that this work met.** When six council members lost their disks during a change that keeps state, each switched at once only if it got the manifest before it rejoined the log. Three more bytes in the manifest changed that for three of seven devices, so the mesh kept waiting for a save that no quorum could decide.
Such a member now floods a departure if no round has confirmed its disk by the time of the switch. It stays under the old manifest, since it may be the only relay of a log that can still save the state, and switches with the others once the council has no quorum left.
The next log still needs an epoch, since six disks are lost. `an_epoch_ends_the_wait_for_a_log_that_cannot_go_on_and_keeps_the_state` had accepted either outcome, and asserts the switch again.
