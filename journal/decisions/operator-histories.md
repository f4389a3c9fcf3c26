# Random histories of an operator

## The problem

Model testers lost allotments and heads by routine operations in unusual orders, and each fix had a test of one order. `fleet::state::operator_histories` draws six steps on 18 devices, most with an outage before or after them, and compares every settled binding answer with a central solver.

## Choices

| question | choice |
| --- | --- |
| Who refuses a plan? | The agent's own checks, which the simulator now calls. A copy of them in the test would test the copy. |
| What is true after a round that no valve saw? | It may or may not have been charged. The solver keeps both states until an answer excludes one. A round of which any device has a share must count. |
| Which rounds exist? | Those that any device reports, and one in each cycle in which an outage begins. The first version lacked those, and failed 2 of 16 seeds on rounds that were decided and never delivered. |
| How wrong are the clocks? | By at least three hours, so that a round's cycle tells what they read. `clocks::state` covers clocks that run up to the state's time. |
| What may be partial? | Anything, if the documented remedies then settle every device within 16 cycles. A lost state fails the test unless an epoch has met an outage. |

## Results

The first 120 seeds had no wrong settled answer. They found a [corrected clock error that stopped the heads](../bugs/state/correction_after_period_change.md), and one [loss of the state](state-across-losses.md#a-round-whose-allocation-some-site-lacks) by a rotation during an outage, which is open.
Two further failures were the test's own, which lacked a remedy.

Seed 2004 then stopped the rounds, which is open and untraced. Two plans followed an epoch within 90 s, around a blackout and a partition of four devices. Some devices were left `catching_up`, and others waited for the save of the epoch's log.
The four probably switched before they had joined that log, and took its quorum with them. No answer was wrong, and the status named no remedy that the test knows.

Seed 2026 stopped them without any outage, which is open and untraced too. All clocks were 400 days ahead for 160 s, and a plan then set the state. Its log had one round that bound no cycle, and none in the next half hour.
Both stalls are among the 43 seeds that ran after changes to the round and to the council's time polls, and the 180 earlier seeds had none. The aim of 500 seeds is not met.

It does not check previews, and adds and retires no device.
