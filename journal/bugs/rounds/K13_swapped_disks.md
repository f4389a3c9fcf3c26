# The inputs of two swapped disks have no order (K13)

**Found by** a model's review of the journal, which had [admitted it](../../decisions/input-losses.md#an-input-that-cannot-be-ordered). The simulator reproduces it. **No device can detect it.**

Disks D and E are copies of one disk. A round confirms boot B on D, and B then stores X in isolation. Boot C on E stores Y in isolation, and stops.

| history | boots in order | latest input |
| --- | --- | --- |
| 1 | C, B, a restart on E that has Y acknowledged, a restart on D | X |
| 2 | B, C, a restart on E that has Y acknowledged, a restart on D | Y |

C shares no disk with B and sends no message that arrives, so the order of the two changes no byte on any disk or link, apart from readings of a clock that may be wrong.
In history 2 the mesh must keep Y, which is acknowledged and the latest. It therefore does so in history 1 too. D takes Y over, and its status shows `input_superseded`.

X was in fact lost earlier. While D is out, history 1 equals one in which X was never submitted, so the mesh has to settle on Y. That is the stated assumption that an input which no round holds is only as durable as its disk.

## Why the device raises no conflict

A conflict in both histories would be safe, and would make the harmless one partial until the next submission. It needs to know that Y was stored before its boot reached the table.

| option | result, by reasoning |
| --- | --- |
| D has a conflict unless the site's hint names the boot of Y. | It needs no new field. But a single restored backup then stops the valve whenever the agent has restarted since its latest input. |
| An entry notes that a later boot has entered its input. | It changes the stored tables, and a single restored backup still stops the valve after a crash between a 202 and its round. |

Both trade a history with three swaps against one with a single fault, which has to settle without a client.

**Test.** `the_acknowledged_one_of_two_inputs_from_swapped_disks_counts_in_either_order` runs both histories.
