# A device that was retired while it was cut off was never billed

A model tester let a cut-off device report 2 m³, retired it, and restored its radio (`retired_device_never_billed`). The ledger billed nothing, and `export` exited with 0.

## Cause

After the switch, the former neighbors have no link to the device, and drop its handshakes. It runs on under the former manifest, and takes itself for cut off.

## Options

| option | flaw |
| --- | --- |
| Refuse to retire an absent device. | Most retired devices are dead. |
| A command that carries the reports from the device to the ledger | Somebody must visit the device, and nothing tells them to. |
| Keep a link to each retired neighbor. | The device would take part in routing and in the distribution of manifests again, and a link needs a node id. |
| One-way frames outside the link | Chosen. |

## Fix

A device whose deliveries get no acknowledgment for two periods sends them to a silent neighbor as [report frames](../../../docs/internals/archive.md#a-device-that-is-retired-while-it-is-cut-off). The encryption is deterministic, so repetitions fill each other's lost frames, and a neighbor forwards each message once.

## Tests

`a_device_that_is_retired_while_it_is_cut_off_is_billed_once_a_former_neighbor_hears_it`, which was the known issue's test, and `a_retired_device_sends_a_backlog_of_several_messages_in_short_frames`.

## Cost

A cut-off valve with an unreplicated delivery sends up to 1 kB in a period, outside the binding round. A device without deliveries sends nothing.
A retired key can still add to its own device's bill while a neighbor keeps that manifest. `plan --replace` ends that for a stolen key.

## A device that reaches no neighbor, or is replaced

Frames cannot serve these. The first has no path, and a replaced key may be a thief's, who could date any volume to before the replacement. So a person has to vouch for the disk.

A recorder at such a device's own agent now reads its history, if the ledger's latest manifest lacks its key. That needs no radio and no new command. It already worked by accident in a mesh so small that each device is a replica of its own reports.

Test: `a_device_that_is_replaced_before_it_reaches_a_neighbor_is_billed_by_a_recorder_at_its_agent`.

`export` does not ask for it, since most retired devices are dead and have nothing to send. Entries that an earlier release has recorded are not in the history.
