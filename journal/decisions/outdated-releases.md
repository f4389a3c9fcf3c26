# How does a device tell an outdated release from the current one?

## Problem

An activation must be verifiable by a device that has missed every manifest since, so it carries all that it needs and never expires. Two holes followed: [a rotated-out key](../bugs/upgrades/K65_rotated_key_activates.md) still activated, and [an earlier release](../bugs/upgrades/K66_neighbor_offers_earlier_release.md) could be offered again. Agents of f040e541 must still relay and run the next release, so no encoding could change.

## A rotated-out key

| option | verdict |
| --- | --- |
| Compare the voters with the council. | A late device does not know the council of that time. Accepting any 11 devices of the manifest lets a thief choose them among the 2% that may be corrupt. |
| Accept it if two neighbors run it. | It never crosses a bridge, so a new farm stays behind. |
| The rotation signs the last release of the former key. | The exact answer, but that command works offline, and a plan directory does not record activations. |
| Refuse any other key while in service. | A thief then needs only a device that has just rebooted. |
| The manifest lists the former keys. | It lacks those of earlier rotations. |
| **The header states its key's generation.** | Chosen. A foreign key is accepted only if it is later than the manifest's. |

The generation is an entry for a target without a machine, with no bytes. That is not pretty, but the recovery key signs it, and an earlier release preserves it. Bytes after the header would be dropped by the first such relay.

## An earlier release

| option | verdict |
| --- | --- |
| The manifest names the lowest release. | A wiped device has the manifest of its installation. |
| Wait for the advertisements of two neighbors. | Anybody in range can forge those. |
| A signed statement of each neighbor's release. | A signature exceeds the smallest frame, and a false claim of a higher release would block the switch. |
| **Fetch any later decided metadata from each neighbor, with keyed frames.** | Chosen. There is no claim to resolve: the reply is the proof or it is empty. |

The survey starts with the first metadata of a pending release, and not at the switch. On Wi-SUN it therefore ends hours before the decision, and a dead neighbor costs no cycle.
Waiting for a silent neighbor for ever would be safer, but would leave behind every device with a dead neighbor.
