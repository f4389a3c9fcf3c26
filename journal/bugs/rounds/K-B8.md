# A retired quorum that keeps running allocates the quota too

**Found by.** The project itself: [Fleet changes](../../decisions/fleet-changes.md) or the manual listed it as a limit.

**Symptom.** A plain change retired three of four devices while they ran. The fourth restarted into the new manifest, and both sides bound the next cycle.

**Cause.** A succession cannot wait for retired devices, and those voted until their own switch.

**Fix.** A device votes no more once it has stored a manifest that retires a quorum of its council.

**Why the rest stays.** Retired devices that the manifest does not reach go on. In one history they are off, and the remaining devices must settle, as when failed hardware is replaced. In the other they run and are cut off, and the remaining devices must not. Those see the same silence in both, and the retired side sees only that a third of the fleet is absent, which it must survive.

**Test.** `a_council_stops_voting_once_it_holds_a_manifest_that_retires_its_quorum`, and `known_issue_a_retired_quorum_that_is_cut_off_and_runs_binds_the_same_cycles`.

**Cost.** Such a change has no rounds between the transfer and the switch.

**Closed.** Such a change [must be an epoch](../../decisions/epoch-by-refusal.md) (`a_retired_quorum_that_is_cut_off_and_runs_shares_no_cycle_with_the_remaining_devices`).
