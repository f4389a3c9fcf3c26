# No input is dropped or guessed in silence

**Problem.** Eight known histories ended in a settled answer on another input than the latest, with nothing in the answer to show it. Five had tests that were expected to fail, and model testers reproduced the others on real agents.
In most of them, two histories with different right answers look the same to the mesh. Earlier fixes tried to guess better, and each guess was wrong in one of the two.
We stopped guessing: the device that knows of the doubt says so, and the client's next submission ends it.

## A reading that misses its round

| option | result |
| --- | --- |
| Every device sends a record after the window. | Built twice and [removed](../bugs/rounds/second_reading_lost.md). On a slow radio it once left 886 devices without an allocation. |
| Make the binding answer partial at that device. | Its share of the quota would be lost for the cycle, although the round is right for the inputs that it has. |
| State `counted_input` and `is_input_outdated`. | Chosen. It sends no byte. |

A prototype ran in 1,500 simulated meshes with crashes and cuts. Its flag was exact in all 28,516 binding answers. 116 of them had missed a reading, and `absent` named the device in only 71.
The flag compares input ids, since the inputs of all earlier boots share one version.

## An input that cannot be ordered

[No rule orders](stored-inputs.md) an input from an unconfirmed boot on a replaced disk against the table's.

| option | result |
| --- | --- |
| The table wins, as before. | It loses a 202, and without replicas a 200. |
| Every input that the table refuses is a conflict. | Simplest, but each plain restore would stop a valve, and without replicas the whole mesh. |
| Note each acknowledgment on the disk, and treat only unacknowledged inputs as conflicts. | One more write in each cycle at every device. Not built. |
| The disk notes which of its boots a round has confirmed. | Chosen. It takes one byte in a write that exists already. An input of such a boot precedes whatever entered the table later. |

That argument has one gap: two disks that are swapped back and forth, each with an input that no round holds. The first swap has already lost that input with its disk, and the status shows `input_superseded`.
The model check of the records now also requires that no disk discards an input which is newer than the table's. It has one disk copy, so it does not reach that gap.

A conflict is not stored. The boot leaves the disk's ancestry as it is, so the next boot finds the same conflict.
Without replicas the site has to find it too, in the record that confirms the boot. If the device reported it afterwards, that round would already have settled.

## A recovered input

The former rule took the newest reported input unless enough other disks lacked it. That tolerated two corrupt members of 15, and none once most disks were lost.

| option | result |
| --- | --- |
| Take the newest input that `witness_count` disks hold. | The only holder of a newer one may be honest, so an older input would count. |
| Keep the device's signature in each entry. | 64 bytes for each device in every table, and the existing tables lack them. |
| Take the newest, and dispute it if too few disks hold it. | Chosen. The device's own disk settles it, or else a submission. |

A disputed copy witnesses nothing in a later epoch. Otherwise the first epoch would have multiplied a forgery.
The cost is that a pilot with one or two intact disks must submit the inputs of its wiped devices again. One corrupt reporter can force the same on a restarted device.

Our first design for a withheld table left out that table and trusted the devices' disks. But an honest holder may just be slow, and an old disk would then bring back an older input, so a timeout would have decided a value.
The region's entries therefore get a placeholder that no disk covers.

## An input that a manifest refuses

| option | result |
| --- | --- |
| A record without values never replaces an input of the same id. | It saves an acknowledged input, but not one that only the disk holds. |
| Keep the values on the disk until the manifest has a decision. | It needs a further transition, and a device that misses that decision keeps them anyway. |
| Keep them until the next submission. | Chosen. Correcting a mistaken limit then also works after the switch. |

A refused input looked like a withdrawal, so entries and records have a flag for it. Tables and memberships without a dropped input keep their bytes and hashes, which old ledgers need.

## Changing `input_replicas` to or from 0

A device on a restored disk cannot learn of that change, and [acknowledged under the former rule](../bugs/rounds/wiped_device_acknowledges_locally.md). Each manifest carried the history of the setting, and still left that case open.
The planner now refuses the change, as does an agent that is in contact, and that history is no longer read. A manifest from a neighbor is not checked, since a wiped device must still get past a change that an earlier release has made.
