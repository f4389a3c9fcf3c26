# An upgrade from 7fad743 before its first decision never resumed

**Found by.** A model tester, on agent processes of 4e73ac9.

**Symptom.** Six devices had acknowledged their inputs inside the first window. After the upgrade they stayed `catching_up`.

**Cause.** Their checkpoint has round 0, and their disks said that they were complete from round 1. So none counted as intact.

**Fix.** Before the first decision, the migration takes a disk that is complete from round 1 as complete from round 0, in which nothing is signed.

**Test.** `an_upgrade_before_the_first_decision_keeps_the_acknowledged_inputs`, on disks that 7fad743 wrote.

**Cost.** None.
