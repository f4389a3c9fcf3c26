# A wiped device that restarted stayed in an input conflict

**Found by** the fault search: seeds 710309 and 9500171, and 234 and 724 with `--sharded`. A device on an empty disk stored a reading and restarted before its site had answered. It then settled nothing until its next submission.

**Cause.** [No rule orders](../../decisions/stored-inputs.md) that reading against the acknowledged one, so the device kept both. But that conflict exists to protect a 202, and an empty disk gives none: its client got `disk_unconfirmed`.

**Fix.** On a disk that nothing has confirmed, the acknowledged input wins, and the status shows `input_superseded`. That needs an entry from after the manifest's log migration.
An earlier one may have been recovered in place of the disk's input, which a round can have acknowledged just before the restart.

**Test.** `an_empty_disk_that_stores_an_input_and_restarts_in_isolation_settles_without_a_submission`. Seed 710529, which had ended without contributors, passed before this fix.

**What remains.** An old copy of a disk gives a 202, so it keeps its conflict. So does an empty disk with `input_replicas = 0`, where the site disputes the entry and cannot tell the two kinds of disk apart.

**Changed tests.** Three schedules bring back an empty disk with an older input, and expected the conflict. They now expect the device to settle on the later, acknowledged input.

**Model.** The model check of T2 first ran with the new rule turned off. It now tracks which disks are unconfirmed and which inputs got a 202, and finds a lost input if the rule applies to every disk.
