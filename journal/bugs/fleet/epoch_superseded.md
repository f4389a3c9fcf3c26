# A change before the switch voided an epoch

**Found by.** A model tester, on agent processes of 4e73ac9.

**Symptom.** With three of six disks wiped, an epoch and then an ordinary plan were handed over within 32 s. The log stayed stalled.

**Cause.** Only the epoch's first version started it, although later manifests inherit it.

**Fix.** A later manifest starts the epoch while no report knows a decision of it. The operator's agent invites empty disks only while its own disk knows none. A council without a spare is excepted, since its empty disks vote without an invitation.

**Test.** `a_change_that_supersedes_an_epoch_before_its_switch_starts_that_epoch`, which also checks that a finished epoch is not repeated.

**Cost.** If a mesh has had an epoch, and then the operator's agent and all committee members lose their disks, the next change acts as an epoch.
