# Disk images from before the start decided a round again

Found by a model tester on 24 real agents (`start_images.py`). A `nexmoor start` was interrupted before it signed. The running devices were imaged, the mesh was started, and each device had an input acknowledged.
All devices but one outside the council were then restored. They got the start from that one, settled round 2 a second time, and counted 1 input of 24. Images from before the first command stalled the log, as all images had done before [nonces were stored](restart_during_start_needs_epoch.md).

**Cause.** A boot had one nonce, which its first poll stored. A start that came days later listed the same nonce.

**Fix.** Each reply to a poll has the boot's next nonce, and the disk stores the range that the boot has reported. An image lacks the end of that range, unless it was taken after the signed poll.

A nonce for each poll had been rejected for two reasons. Further polls could displace a listed nonce, which a range rules out. And the repeated command recognized its list by the reported nonces, which [its record now does](signed_start_not_sent_again.md).

| option | why not |
| --- | --- |
| Erase the stored nonce some minutes after a poll. | An image that is taken at once still holds it. |
| Store no nonce. | A power failure during the start needs an epoch again. |

**Cost.** A disk that is not admitted yet writes once for each poll that it answers, also for a corrupt device's. A corrupt council member can report another member's earlier nonce as its own, so that an image with that nonce counts as rolled back.

**Test.** `a_disk_copy_from_before_the_signed_poll_does_not_vote`.
