# A stored input on a replaced disk

**Problem.** The table holds the acknowledged input Y. An unconfirmed boot reports X, which an earlier unconfirmed boot stored. If the disk has never seen Y, which is newer?
The first rule kept Y. That lost every 202 on an empty or old disk that was followed by a restart, and on an intact disk after 60 unconfirmed boots.

## No rule without a clock is always right

Let boot B start from a disk D, store X and stop, without having exchanged a message. Let boot A, which is not the first start, run on another disk, and get Y acknowledged.

| history | boots in order | newer |
| --- | --- | --- |
| 1 | A, then B, then a restart on B's disk | X |
| 2 | B, then A, then B's disk is put back | Y |

B and A share neither a disk nor a message, so swapping them changes no byte on any disk or link, apart from clock readings. A rule that reads no clock decides both alike, and loses a 202 in
history 1 or a 200 in history 2. Our first guess was that an empty D escapes this, since it knows that it replaces a lost disk. It does not: the proof holds for any D.

## Options

| option | result |
| --- | --- |
| Store the site's hint. A boot that knows another's id is the later one. | Chosen. It needs no assumption, and leaves only the boots that never hear from their site. |
| Keep every unconfirmed boot on the disk, and list only 64 in a record. | Chosen. Past 64, the device sees in the outcome that its input is the newer one, which costs one more round. |
| Refuse submissions until the boot is confirmed. | An old copy does not know that it is one, so every restart without a mesh would refuse them. |
| Give no 202 on an empty or damaged disk until a boot is confirmed. | Chosen. The input is still stored, and counts unless the agent restarts first. |
| An empty disk always wins. | A later rollback to a copy of that disk loses a 200, with two disk faults. |
| An empty disk wins only over the inputs of disks that it has replaced. | History 2 loses a 200, with right clocks. A mount that fails now and then produces it. |
| The same, and only if X was not submitted before Y. | Built, and removed. With a right clock no history lost anything. With a wrong one, history 2 [lost a 200](../bugs/rounds/K-A1.md). |
| A logical clock for old copies too. | A wrong clock and two disk faults would lose a 200. An old copy has no sign of its fault, so the acknowledged input wins. |

While that rule existed, the entry first kept only the start time of the newest disk. The model checker found that a record without an input raises that time, after which the same disk's
input lost. The entry then also noted whether its input is from before that disk.

The device no longer discards X. It reports a [conflict](input-losses.md#an-input-that-cannot-be-ordered).
