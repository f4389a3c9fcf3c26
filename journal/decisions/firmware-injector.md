# Corrupt firmware is a filter on outgoing messages

> The messages and results describe deleted code: the first protocol, succeeded by [one-log.md](one-log.md). The filter is still in use.

## Problem

Tests of the promise about corrupt devices are worthless if the injector is gentle or if the core knows about it. The same
injector has to run in the simulator and in real processes.

## Options

| option | verdict |
| --- | --- |
| Flip bits in frames | The link drops them all. It tests the link, and is the separate fault `bit_flips`. |
| Wrap the stages and bias their results | It models a faulty processor well, but cannot touch records, relaying or routing. Not built. |
| Filter messages before the link, holding the signing key | Chosen. The core has one hook and no branch for being corrupt. |

The filter turns a message into a generic tree and alters every real in it, so a field that is added later is covered
without anyone remembering the injector. The same tree gives structure-aware mutation for the fuzz tests.

## Where a filter is gentler than real firmware, and the corrections

- The agent under the filter computes correctly, so a `covert` witness would assemble valid certificates that a biased one
  never could. The filter drops every certificate that carries the device's own signature.
- `covert` biases the known-answer test, as faulty arithmetic would, and that exposes it at once. `stealth` passes the test.
  With all 20 corrupt devices of a 1,000-device `valley` in one mode and Jacobi forced, the slowest device settled in
  19.9 s under `covert` and 28.7 s under `stealth`. Figures for `covert` alone therefore flatter the protocol.
- The filter speaks only when the agent does, and it cannot see incoming messages. An attacker that adapts to what it hears
  is not modelled.

## Results

Forty devices, up to four of them corrupt and central, corrupt for two cycles of 90 s and then repaired. No mode produced a
wrong settled value or got an honest device excluded, on the first run or later. Six modes broke liveness or the bound on
traffic; see [flooding-attacks.md](flooding-attacks.md).

## Review of the relaxed checks

Someone who had not written them reviewed the checks that were relaxed while these tests were made to pass.

| relaxation | verdict |
| --- | --- |
| 845 kB instead of 400 kB for `item_flood` | Not justified. Restored, and the budgets were fixed. |
| The same for `start_flood` | 400 kB contradicted the default policy, which granted ten rounds of 30 to 110 kB each. The limit stays, and a `period` below 300 s now scales down the rounds of a device that asks for roll calls. A smaller airtime budget alone left 450 to 680 kB. |
| No traffic limit for repaired devices | Too wide. Only the two modes that queue a flood are exempt, and only in the cycle after the repair. |
| No acknowledgment during a late census | Not justified: it hid rounds that dropping relays and start floods had stalled. Removed. |
| No acknowledgment from a device that was corrupt | Right while the latest census excludes it. Otherwise it is now required in the last cycle. |
| The monitor accepts an equal version as new | Right for a new iteration, which is given the held values again. Restored within one iteration. |
| The monitor exempts a corrupt publisher across iterations | Justified: a publisher can sign any version under a new round's tag. Within an iteration it is still checked. |
| The checker accepts upstream stages that settled before a repair | Justified: the later stage is still compared with the exact solution. |
| `--allow-stored-inputs` | Justified: the promises allow it, it is off by default, and only its own test turns it on. |

## Fuzzing

| target | executions | time | findings |
| --- | --- | --- | --- |
| `message` | 44 million | 8.5 min | none |
| `slot_file` | 15 million | 4 min | none |
| `manifest` | 3.3 million | 4 min | none |
| `link_frame` | 63,000 | 4 min | none |
| `neighbor` | 2,700 | 13 min | none |
| `stored_state` | 1,800 | 8.5 min | none |

The last two run a whole mesh for each input and reach only 3 or 4 inputs a second, so they prove little. Turning off
comparison tracing did not speed them up. The `mutate` mode covers the same code faster, without coverage guidance: it
follows every message of every corrupt device with a mutant. It found one defect, the unbounded relay backlog.

Those two now replay one device's recorded round without links, and only Nexmoor's own crates are instrumented. Both changes
were made together, and gave about 750 inputs a second. The whole-mesh target remains as `mesh`. `stored_state` then found a panic
after 42,000 inputs: a stored record that accuses an unknown device. Such a record is now dropped at the start.
After that fix, 254,000 more inputs found nothing, and neither did 457,000 of `neighbor`.

On the committee protocol the targets accept any signature under the corrupt device's key instead of signing again, which covers nested values too.
`neighbor` (68,000 inputs), `stored_state` (124,000) and `message` (2.3 million) found nothing. `mesh` now runs without links, at 40 inputs a second, and
after 8,000 found an endless pass, in which a region's leader kept discarding its summary and reading again. Reading the
handlers found more than the fuzzer: a record of nearly 60 kB made the message that carries its chunk too large to send, a few bytes could
encode a node set of 4 billion ids, and eviction from a full inbox was quadratic.
