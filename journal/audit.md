# An audit from outside, and a review of the safety argument

> The runs and findings describe deleted code: the two earlier protocols, succeeded by [one-log.md](one-log.md). The method is still in use.

## Problem

The testbed's checker reads `seal` events that the product writes, and its authors read the promises as the protocol's did. A second
check should use only what an HTTP client sees. The audit was written, by a model that wrote none of the product, from the promises
and the manual; the protocol's source was read only afterwards.

## Method

**Which inputs did an answer use?** With hundreds of inputs a round, searching the combinations is hopeless. The workflow therefore has an
extra `sum` stage, and each input carries its serial number in its device's own 16 bits of a summed field. A settled sum names every
device's input exactly, and `records_digest` ties the other stages to it. Every settled answer of every run could be checked that way.

**When did a round begin?** Not before a `fresh=true` call that it answers, and not before the last status poll at which each agent still
showed a lower round. A write that was acknowledged before that time must be in the answer. Writes of the last 2 s before a disk loss are exempt.

**Faults.** The manifest holds the addresses of a relay's sockets and the agents bind others, so plain agents run with no hook. Firmware
needs `cluster up`. Three quarters of a fault's victims get no new input, which would hide the loss of an old one. After each fault the
load stops, and every device must settle on all stored writes within 30 s.

**It can fail.** Each run plants 18 violations in copies of its own record and requires each to be reported. The first version of the lost
input went undetected in one run, because real inputs superseded it; now one follows every real write. Against a product without the
quorum rule the audit reported 2 violations, and without the recovery of inputs 2,675.

## Runs

All on one shared 32-core machine at a load average of 50 to 120. Seeds 1 and 3 and the first run of seed 2 predate the fixes below.

| seed | phase | devices | inputs | settled answers checked | slowest recovery | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | plain | 24 | 16,505 | 73,042 | within 30 s | 0 |
| 1 | strict | 24 | 8,394 | 29,312 | 9.5 s | 0 |
| 1 | firmware | 24 | 4,227 | 46,172 | 24.9 s | 0 |
| 2 | plain, relay in the clients' process | 40 | not kept | 192,800 | over 30 s | 7 recoveries, 1 stale input, 1 receipt |
| 2 | plain, 4 faults | 40 | 4,484 | 36,731 | 17.3 s | 0 |
| 2 | plain | 40 | 17,829 | 136,155 | 32.2 s | 1 recovery |
| 3 | firmware | 20 | 4,541 | 22,141 | 12.4 s | 0 |
| 3 | strict | 20 | 5,751 | 25,368 | 25.7 s | 0 |
| 4 | plain | 24 | 16,825 | 63,551 | 23.8 s | 0 |
| 5 | firmware, 7 modes | 24 | 5,514 | 56,708 | over 30 s | 2 recoveries |

No run had a wrong value, a decreasing version, an excluded honest device or a settled minority.

- **Seed 2, first run.** The relay shared an interpreter with more than 100 client threads, so it delayed frames; it now has its own process.
  The record was lost to a timeout, so two explanations are unconfirmed. A busy device came back from an old disk with an input
  6 behind its last: copies to neighbors are spaced 10 measured hop times apart, which slow links can stretch past the 2 s exemption. And one of
  two cut-off devices still replied 200 after 19 s, probably because it had not yet entered a new round. Both limits are in the guarantees.
- **Seed 2, last run, open.** After a partition of 4 devices, Jacobi took 22 s in the round in which they returned, where it usually
  takes 1 to 5 s. That held back the round with the newer inputs, which settled 32.2 s after the fault. The cause of the slow iteration is unknown.
- **Seed 5, open.** With two devices that delay every message by 3 s, 14 devices missed the deadline: the late records were in time for one
  round, which took 14 s, and the absence timeout began only in a later one. With `item_flood`, one device never finished its last stage.
  A third report was the audit's own error: it ended a firmware fault when the load stopped, not at the repair.

## The review

Reading found more than running did. Each confirmed finding has a test in `tests/simulation/defences/`.

| finding | status |
| --- | --- |
| **A wrong settled value.** The census listed rejoined devices by id only. A device that sealed one round in two boots, the second with a lost disk and a lagging neighbor, took its second record for the counted one: a share of 50 in a total of 25. | Fixed: the census carries 2 bytes of each such record's nonce. A collision has probability 2^-16. Making every rejoined device wait for another round needs no bytes, but costs a round after each outage. |
| **A blocked round.** Confirmations named a root by its content, which excludes the round. With unchanged inputs, the last round's confirmation suppressed this round's flood. Every scenario changed its inputs in each cycle, and so does the audit. | Fixed: a confirmation covers the header. |
| A suspended device kept a stale `settled` label. | Fixed; see [library-assumptions.md](library-assumptions.md). |
| One device that signs records naming no previous census makes every fresh wait time out. | Confirmed and documented. It looks the same as an honest device that sealed before the call. |
| A device with two records can countersign both halves of its site. If the second certificate reaches the parent after its vote, sweeps fail the records digest until the round times out. | Not reproduced. Witnesses that hold a dissenting vote could exchange records when a sweep is late. |
| A device and all its neighbors lose their disks, restart cut off, and reach the mesh's round number on their own. The census then cannot show which boot it counted. | Not reproduced; documented. Listing every first boot would add 2 bytes for each device to the first root. |

No way was found to exclude an honest device: every check that accuses a neighbor is one that an honest relay makes first, and relays
keep the routing state within its limits.

## The repeat after the last fixes

Seeds 11 and 12 ran on `2b6005e`. In the `plain` phase of seed 12, one device in an island of four replied 200, 20 s into its partition. By reading,
a round without any census left the device with nothing to judge its contact by, so it acknowledged again for the first seconds of the next round. It
now replies 202 until it sees a census. No settled answer was wrong.

## Fleet changes, regions and the rewritten event loop

A second model, which also wrote none of the product, compared the checks with the manual again. Seeds 21 and 22 passed the three existing
phases on `be3b020`, but the checks had fallen behind the promises.

| promise | check or fault |
| --- | --- |
| A parameter's 200 means that every quorum has a holder. | The check exempted a parameter whose device was absent or lost its disk, and no longer does. A quota is now submitted inside each new partition, and just before a kill that lasts 22 s. |
| A 507 leaves the previous value; SIGTERM exits with 0, retirement with 4. | `full_disk` lowers `RLIMIT_FSIZE` of running agents, `shutdown` sends SIGTERM, and every exit code is compared. |
| Waits, streams and subscriptions outlast faults and switches. | Any request or stream that fails at a running agent is a violation, as is a subscription without a new value 30 s after a fault. |
| Memory is bounded. | `pending_bytes` stays below 1 MiB in every status. Resident memory is not checked. |
| A round belongs to one manifest. | Each answer is solved under the plan that its round number names, and may count no retired hardware. |
| A restarted device does not acknowledge while it is absent. | `check_restarted_devices` |

The regions' witnesses come from the planner's JSON report, and are struck when one of them shows a chosen stage as `in_progress`. The region
limit shrinks with the number of input fields, so the former `region_size = 36` meant 12 devices at most, and was often no region at all.

One check changed with a documented promise: a published value gets a new version at a switch. Only the first version of a later incarnation
passes, and only if the publisher's manifest version rose in between.

### Findings

| finding | how it was found | status |
| --- | --- | --- |
| **A lost input.** A backup was signed over the ordered field names, so after a reordered or removed field its owner refused it. A device that was wiped across such a change counted with no input. | By reading. Seeds 23 and 24 passed, because their two changes each reversed the fields, which restored the order. With a rotation, seed 25 reported it. | Fixed: the holder keeps the former names. Signing in a sorted order would need no extra byte, but would not cover a removed field. |
| **An older input won.** A wiped device starts on its installed manifest and then switches, which forgot that its input was stored in this boot. With a reset clock, the neighbors' older copy replaced it. | By reading; the audit cannot set an agent's clock. | Fixed |
| **`age_s` was too low.** A switch published each value again with an age of zero. | By reading, after seed 25 showed the new versions. | Fixed |
| A device that restarts after storing a manifest runs it at once, and is missing until the others switch. | By reading; every fleet episode now causes it. | Documented. Waiting would need a durable activation time, and a clock across restarts. |
| With two `silent` devices among 48, settling takes over 30 s: seeds 43, 44 and 45, in three of four runs. | By running | Open, and outside promise 4, since the fault has not stopped. The check stays. |
| With two devices that delay each message by 3 s, 14 of 48 missed the 30 s once in four runs (seed 43). | By running | Open, as for seed 5 above. |

The silent devices are not a matter of load, nor a regression: `4221f89` misses seeds 44 and 45 too, and all 48 devices change state within the same 2 s. The first
round ends after 8 s without a root, the next names the missing devices 12 s after the first began, and the shortest absence wait takes about 18 s more.

Reading the event loop against the semantics of `poll`, pipes, unconnected UDP sockets and tokio's wakers found no defect. Every channel is polled after
the wake-up flag is cleared, and whatever starts a task in the empty `JoinSet`, which registers no waker, is followed by another poll before a sleep. One
delay is by design: while a switch waits for a parameter's receipt, the loop takes no request, reads included.

The first fix had a defect of its own, which a later reading found: converting a backup computed a new checksum without checking the old one (`aa7984f`).

### The repeat after these fixes

Seed 31 on `1e193d5`, all phases at once, at a load average of 35 to 50. It did not draw `silent` or `replay`.

| phase | devices | settled answers checked | slowest recovery | violations |
| --- | --- | --- | --- | --- |
| plain | 24 | 96,084 | 15.5 s | 0 |
| strict | 24 | 33,515 | 16.1 s | 0 |
| firmware | 24 | 30,910 | 12.9 s | 0 |
| fleet | 36 | 133,144 | 15.6 s | 0 |
| regions_jacobi | 48 | 85,624 | 10.9 s | 0 |
| regions_direct | 48 | 80,148 | 9.5 s | 0 |

Seed 51 ran all six phases on `8f9f149`. It found no wrong value and no lost input, and one late recovery: with two of 24 devices in `drop_routed`, 13 devices had not
settled after 30 s. The machine was loaded, and I did not trace it. [Later escalation](delivery.md) may have made this case slower in small meshes.

Not audited: a fleet change under `"never"`, with corrupt firmware, or with a new address or input field.

## The replicated protocol

The checks above had taken over the product's caveats: they exempted absent devices, writes in the 2 s before a disk loss, and a 200 soon after a partition, and they ran with a
short `absence_timeout`. Answers were keyed by round and digest, so a round that settled twice passed as two. The model that [reviewed the protocol](protocol-review.md) rewrote them
from the five promises and the design's contract, with none of those exemptions. It also wrote that review's fixes, so the audit is not independent of those.

| promise | check |
| --- | --- |
| A 200 counts in every round that begins later, even if the device is absent or wiped. | `check_acknowledged_writes`. A disk is now lost right after a 200. |
| A 202 survives a crash, and a counted input stays counted. | `check_recovery`, `check_own_input`, `check_counted_inputs` |
| A side without a quorum gives no 200, and two sides never both settle. | `check_isolated_receipts`, `check_partitions` |
| A round has one result, and no device goes back. | `check_finality`, `check_round_order` |
| A cycle has at most one binding round, within its quota, and one if there is no fault. | `check_binding_rounds`, `check_binding_allocations` |
| Nobody waits for a dead device, and only the operator suspends. | the faults `outage` and `suspension`; `check_suspensions` |

A round's start is now the latest of three bounds: the last poll before any agent knew the previous decision, the end of the input window for a binding round, and the answer's
`inputs_fixed_unix_s`, which is checked against the first. With 16 bits for each serial, 300 devices needed 100 input fields, so an ordinary device now sends its serial modulo 31.
An older input with the same code fails the check of the values.

### Runs

Unoptimized builds, on a shared 32-core machine at a load average of 50 to 115, so a late recovery may be the machine's. No run had a wrong value, a second result or binding round, a lost
write, a decreasing version or an excluded honest device. **The 30 s of promise 4 were often missed.**

| commit | seed | phase | devices | settled answers checked | late recoveries | other violations |
| --- | --- | --- | --- | --- | --- | --- |
| `10f772a` | 2 | committees | 48 | 133,719 | 0 of 9 | none |
| `10f772a` | 2 | fleet | 36 | 47,829 | 7 of 8 | 5 late subscriptions, no binding round in time |
| about `e958ac6` | 2 | fleet, 3 changes | 33 | 55,968 | 1 of 4 | 1 late subscription |
| about `e958ac6` | 1 | `--short` | 12 | 26,458 | 0 of 3 | no binding round in time |
| about `e958ac6` | 3 | plain, 1 fault | 24 | 39,071 | 0 of 2 | one device without the binding round |
| `ed35ce9` and the fix below | 1 | `--short` | 12 | 23,178 | 0 of 3 | none |
| the same | 4 | plain | 60 | 317,064 | 1 of 20, after `power_loss` | 1 late subscription |
| the same | 4 | firmware | 48 | 142,886 | 6 of 11 | none |
| the same | 5 | default_schedule, 4 faults | 300 | 259,918 | 4 of 6 | 1 late subscription, no binding round in time |

| finding | status |
| --- | --- |
| With a period of 30 s, `auto` chose Jacobi, a check failed, and no time remained for another attempt. The stage then ended instead of turning to `direct`, so the binding round stayed `not_converged`. | Fixed |
| After fleet changes that split a region, the handover congested the mesh for five minutes, with up to 1 MB pending. | Not seen in the shorter run after later changes. In the simulator, 36 devices need 20 to 38 s under load. |
| With two devices in `collude` or `sleeper`, no round was decided in the 30 s before their repair. `huge_round` and `replay` were late. | Open, not traced |
| After the repair of `covert` and `sleeper` firmware, weak neighbors stayed `corrupt_neighbor` for over 30 s, and a repaired device was excluded only then. | Open. By reading, an accusation lasts one period. |
| 300 devices under load miss the 30 s, for the binding round too. | Open, not traced |

One report was the audit's own error: it required a suspended device to count its own input. Not run: the phase `jacobi`, wrong clocks, and more lost disks than a committee can spare.
Two more runs of seed 3 before the fix have no verdict: `plain` was stopped, and the output of `firmware` was overwritten. Most of their recoveries took about 30 s or more.
