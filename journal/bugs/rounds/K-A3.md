# Copied first-start tokens found a second log

**Found by** a model's review; see [the first start](../../decisions/first-start.md). Two thirds of the council are installed again from a copy of their device directories that still has the tokens. They found a second log, and settle without the acknowledged inputs.

**What holds now.** A copy counts only until the copy learns of a decision that has heard its device, and any intact neighbor sends it one. So a connected survivor stops the second log, even one that has missed rounds
(`copied_tokens_do_not_vote_once_the_log_has_seen_their_devices`, five seeds), and the [fix for late starts](../fleet/staggered_first_start.md) gives a copy nothing.

**Why the rest stays open.** Take ten devices, of which device 0 is off.

| history | required outcome |
| --- | --- |
| Nine are installed for the first time, and device 0 is not yet. | They settle: devices may start in any order. |
| All ten have run. Nine are installed again from the same files. | They must not settle. |

Every file and message of the nine is the same in both, so they act alike. Only something outside the copied files can tell the two apart.

| option | why not |
| --- | --- |
| Found the log only with every device present. | One dead device stops an installation, and reinstalling all ten still founds a second log. |
| Let tokens expire. | It rests on a clock, a slow installation needs an epoch, and a quick reinstallation still passes. |
| Have the operator found the log with a command. | It adds a step to every deployment, which a reinstallation script would repeat. |

**Test.** `known_issue_copied_tokens_found_no_log_while_every_intact_device_is_off`.

**Closed** by [`nexmoor start`](../../decisions/first-start.md), which replaces the tokens. The test is now `reinstalled_devices_found_no_log_while_every_intact_device_is_off`.
