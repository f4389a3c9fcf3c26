# Council members that restarted during the start never voted

Found by a developer in the simulator, on 250 devices under mixed faults (seed 7309). Six council members lost power just as the start spread, and no round was ever decided.

**Cause.** The start lists the nonce that each member has reported, and a nonce lived only for one boot. Those members had answered the poll, so they were not [late](../../decisions/late-members.md), and their next boot was not listed.

**Fix.** A boot stores its nonce before it answers a poll, and a start admits a disk by any of its last four nonces.

An earlier attempt had rejected stored nonces, since [the model check](../../decisions/first-start.md) finds two decisions if any image from before the start repeats one. But an image that is taken between the poll and the start is no worse than one from a second after the start, which has always counted as a rolled-back disk.
What matters is that an image from the installation holds no listed nonce.

| option | why not |
| --- | --- |
| Store one nonce at the first boot. | Every image of the installed device would be admitted. |
| Store one nonce at the first poll, and report it in every later boot. | It was built first. After a start that fails for lack of a quorum, an image would hold the nonce that a start lists days later. |
| Draw a nonce for each poll. | An interrupted `nexmoor start` recognizes its recorded list by the reported nonces, and one corrupt device could displace the stored ones with polls of its own. |
| Treat every member as late. | A lock needs enough signers that are not late, and none would remain. |
| Let a second `nexmoor start` list the new boots. | It cannot tell them from members that have voted and lost their disks. |

**Cost.** One write before the first reply of a boot, so a member with a full disk is now late instead of listed. A copy of a running disk is a rolled-back one from that boot's first poll on, even if a later poll is the one that is signed.

Two bugs followed: [images from before the signed poll voted](image_before_start_votes.md), and [the command did not send its list again](signed_start_not_sent_again.md).

**Tests.** `members_that_restart_during_the_start_vote` was the expected failure. `a_disk_copy_from_a_boot_that_the_start_does_not_list_does_not_vote` guards against the second option.
