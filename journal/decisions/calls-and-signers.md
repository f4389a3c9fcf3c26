# Calls, first signers and hedging

## Problem

Copies for signers were the largest payload of the busiest devices: 26% to 28% of their message bytes. Every operand went to one more member than the certificate needed, and a second silent member cost a whole timeout, which was 20 s or more on Wi-SUN.
The retry state was open to its callers. Thirteen calls moved its deadline, so no test could cover it without a mesh.

## First signers

Only the members that the certificate needs get operands and requests. Spare members follow after a hedge delay, and fetch what they lack. The alternative was that the leader pushes the operands to them, which saves one local round trip.
It would have needed a list of the operands from every role, whereas the fetch already existed for lost items.

Means of the three cycles of `valley` with 1,000 devices on Wi-SUN, seeds 1 to 4, in the round of 16 regions and three phases:

| signers | s | busiest device, kB |
| --- | --- | --- |
| one spare always | 67.8 | 292 |
| no spare, and a hedge after 1.5 s | 76.7 | 418 |
| **no spare, and a hedge that waits for the leader's queue and for half the operands' time** | 65.4 | 280 |

I guessed that a hedge is cheap, since its request is short. But the spare member then fetches all operands, and a vote is late mostly because those operands still wait in the leader's queue.
The first version therefore doubled the queue that had caused the delay. The rule in force waits about as long as the hedge would take.

Keeping early votes had two effects that I had not planned. A restarted proposer continues with the prepare votes that were in flight, and a [flood of fetches](../bugs/links/forged_trail_flood.md) costs a fifth of what it did.

Two uses failed in the round of that time. Sending a summary to all of the root's first signers started their turn timers early. Deferring the decision for spare members left them without it after a fault, so that copy still leaves one crossing time after the result. No other role needed a general queue for deferred traffic, so it was deleted, and the roles ask `Transport::poll_binding_round` when to send.

## Calls

The callers' changes of the deadline came down to three events and two constants:

| former call | now |
| --- | --- |
| cancel the repetitions, at once | `RetryPolicy::ONCE`, or `max_repetition_count` |
| cancel them, when a later step shows that the request has arrived | `Call::record_completion` |
| postpone them, while other answers arrive | `Call::record_progress`, with `quiet_time` |
| reset the backoff of a probe | `prompt_timeout_count` |
| replace and pace the repetition of a tag's value | `is_paced`, and `Call::supply_repetition` |

A timeout follows the round trips of confirmations, since a vote also waits for a computation. The samples often date from a quiet radio, and [shorter timeouts](hidden-terminals.md#earlier-attempts-at-the-links-speed) have collapsed the mesh before.
So the measurement can only halve the planned timeout. On `ideal`, twice a round trip plus a second exceeds the planned timeout, so nothing changes there. Without faults, its [gain](hop-costs.md#method) is within noise. Its effect on a failover was not measured.
