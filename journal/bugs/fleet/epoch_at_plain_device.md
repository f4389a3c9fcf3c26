# An epoch that was handed to a device in no committee never started

**Found by.** A model tester, on agent processes of 4e73ac9.

**Symptom.** A mesh of 40 without first-start tokens stayed `catching_up` after the epoch that should cure it.

**Cause.** A recovery needed the report of an intact disk or of the operator's agent, and only committee members were asked for reports.

**Fix.** The operator's agent collects reports too, and its requests invite the empty disks. See [the review](../../decisions/fleet-changes.md#what-the-review-changed). An agent that gets the manifest from the operator during its own download now counts as that agent too.

**Test.** `an_epoch_starts_at_an_ordinary_device_after_the_loss_of_every_members_disk`.

**Cost.** One further collection of reports.

**A corrected script.** The original script expects a 202 from agents without tokens during its set-up. They cannot be told from emptied disks, and [now reply 503](../rounds/K-A1.md). A copy that expects that reply passes.
