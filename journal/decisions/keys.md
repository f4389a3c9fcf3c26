# Keys

## The problem

One key signed manifests and the daily quota, so it lived on an office computer. Every device key derived from it, and each device had its public half
in `device.key`. Losing it or having it stolen meant visiting 4,000 devices.

A rotation must win against a thief who moves first. The thief can sign manifest version 2³² − 1, name a recovery key of their own, and sign a quota
with version 2⁶⁴ − 1. Under "the highest version wins", the first and the last could never be replaced.

## What a device trusts

The options marked "not built" were rejected by argument.

| option | outcome |
| --- | --- |
| The manifest names the recovery key | Not built. The thief signs manifests. |
| A device stores the first recovery key that it sees | Not built. The thief can be first, and a wiped device forgets the key. |
| A second public key in `device.key` | Not built. Installed devices lack it, so upgrading means a visit. |
| The one key in `device.key` is the recovery key, and certifies an operator key | Chosen. |

I started from the second option, assuming that an installed mesh had to learn a new recovery key over the air. It does not: the key that the devices
already trust can go offline, and the operator key can be the new one. That also answers the derived device keys. They derive from what is now the
recovery key, so no device needs a new key. The format of the key files is unchanged.

The certificate adds 130 bytes to a manifest's header, which each end of a link sends once for each session, and not at all under version 1.

## Order

Ordering manifests by (generation, version) would change every transfer message, and round numbers, which derive from the version, would fall after a
thief's high version. Instead, a certificate covers one range of 100,000 versions, and the next certificate the next range. The version stays the only
order, and the transfer code changed in one line, the key that verifies a header. Round numbers stay below 2⁵³, and so exact in JavaScript, for 89 rotations.
An encoded round number grows from 5 to 7 bytes at the first rotation.

## Parameters across a rotation

| option | outcome |
| --- | --- |
| Drop every value of a former key | Kept as `--drop-parameters`. As the only behavior it is wrong: a parameter with a default would silently revert to it. |
| Accept the former key up to a cutoff version | Not built. The thief keeps control of each parameter until the operator sets it again. |
| Write the values into the manifest as defaults | Not built. The next plan reads the defaults from the workflow again. |
| The manifest lists the digests of the signatures that stay valid | Chosen. It costs 20 bytes a parameter, and the protocol sees only `verify_daily_signature`. |

`rotate-key` verifies what the agent reports, so a corrupt agent cannot invent a value. It can omit one or report an older one, which the printed list shows.

## Random device keys

With derived keys, an interrupted plan was repaired by running it again. A random key exists only in its file, and a rotation replaces up to four files
that must agree. So new files are synced in a staging directory, and one rename commits them. At 4,000 devices on a shared virtual machine, one run each,
the first plan spent 0.8 s writing (a plan's time minus a dry run's), against 0.7 s without fsync before. `rotate-key` took 0.17 s.

## Known limits

- A thief's manifest can retire devices or cut their links, and then no radio path carries the rotation. Surviving that needs a second set of links on
  each device, taken from a manifest that the thief cannot change, and an agent that keeps running when retired. I did not build it. Such a device needs
  one public file copied to it.
- A parameter that is set between `rotate-key` and the manifest's arrival at that agent is acknowledged, and dropped at the switch.
- The recovery key cannot be rotated.
