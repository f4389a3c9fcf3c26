# How is the software of a running mesh upgraded?

## The problem

Agents of two link versions do not connect. A model tester upgraded four farms in turn from 0.3.0, and 42, 0, 43 and 60 of 60 devices got an allocation: the mesh stops while neither side has a quorum.
Nothing distributed the executable either, so an upgrade of 4,000 devices meant 4,000 visits within one outage.

## Options

| question | option | why it was or was not taken |
| --- | --- | --- |
| Who talks to whom meanwhile? | Each release also speaks the previous protocol. | Rejected. The last two releases each replaced most messages, so this doubles the protocol and its tests. |
| | All devices switch in one pause between rounds. | Taken. The protocol already survives a restart of all devices. |
| What decides? | An operator command in the log, like the quota. | Rejected, although it was the first plan. See below. |
| | The operator's signature alone. | Rejected. Nothing would tie the switch to a staged quorum, and a council without the executable stops the mesh. |
| | The council's votes, in a frozen format. | Taken. |
| Who signs an executable? | The operator key. | Rejected. A stolen operator key can be rotated away today, but not after it has installed an executable. |
| | The recovery key. | Taken. It is also the only key that a device trusts without a manifest. The cost is a trip to the safe. |
| How is a part verified? | A list of block hashes in the header. | 6 kB for a release of 3 MB, which each further vote would copy again. |
| | Each block holds the hash of the next. | Taken. The header has about 200 bytes. Blocks must arrive in order, which costs nothing here. |
| Who knows what is staged? | The devices' health reports. | They are in memory at the sites, and only a recorder collects them. The command would need a ledger. |
| | A bit set that neighbors merge. | Taken: 500 bytes at 4,000 devices, and any agent has it. It is unsigned, so it only guards against mistakes. |

### Why the log does not decide

A device that was off must verify the activation with its old code. A decision of the log needs the chain of councils in the old encoding, which its upgraded neighbors no longer have, and a device that has missed two releases needs two such chains.
Passing on the operator's signed command instead would let any one device activate a command that the log never took.

So the activation names the council's keys, and the members sign it directly. That is a quorum of the same council, and it has a further merit: a release whose rounds are broken can still be replaced.
The price is that an activation has no order among the operator's other commands. None of them depends on the release, and the releases' own numbers order the activations.

### Why the check runs the executable

The ELF header gives a clear message for another architecture. It cannot show a missing shared library, a missing custom processor, or a state that the executable cannot read, as in a downgrade.
One run with the agent's own arguments shows all of those. It also makes "never restore an older state" a consequence, not a rule: there is one data directory, and only an executable that reads it can take over.

## Measurements

| trial | result |
| --- | --- |
| `python/tests/upgrade_trial.py`: 60 agents on loopback, link version 5 to 6, a period of 20 s, 5 devices off | No running device missed any of 7 cycles. The 6.2 MB were staged in 13 s, the switches lay within 0.4 s, and the five followed in 1.6 s. |
| the channel alone in virtual time, Wi-SUN's airtime without loss or collisions, 3 MB, one hop | 80 minutes |
| the same along two chains of 40 hops | 3 hours. All devices then switched in the same second, and one that was off followed in 16 minutes. |

The 5% of the airtime is a choice, not a measurement: the simulator does not run the channel, so its effect on recovery rounds under collisions is not measured. The binding round is safe from it, since the channel is silent then.

## What went wrong

- The first prefix of a frame had 8 bytes, and the largest advertisement then exceeded the smallest frame, 49 bytes. No link frame starts with 0xbf, so 4 bytes suffice.
- The first design noticed a wiped neighbor by its unresponsive link. A device that restarts quickly with the same link version never looks unresponsive, and would have run its installed executable for ever. Any handshake now restarts the advertisements.
- A test that asserts that no timeout is due without work found a transfer that ended after the advertisements of that pass had been selected.

## The upgrade from f040e541 on a bad radio

60 real agents of f040e541, with valves, allotments and a transient aquifer, took a release of 4.4 MB at 20% loss and 5% bit flips. Their period was 60 s. Five were off with unsent reports, and one had 1 MiB free.

| step | result |
| --- | --- |
| staging at the other 54 | 35 minutes |
| the switch, with `--force` for the full disk | 11 s, and no cycle lost |
| the full device, once its space was freed | followed by radio after 12 cycles without water |
| the five that returned | followed by radio in 17 to 26 minutes, without water meanwhile |

All 3,508 reports were billed once, and 3,840 heads and 378 balances matched a central solver. The stragglers' time is that of f040e541's channel, which has no checksums, so `stage-release` at such a device is much faster.
