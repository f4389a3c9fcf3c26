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
| What may be partial? | Anything, if the documented remedies then settle every device within 16 cycles. A lost state always fails the test. |

## Results

The first 120 seeds had no wrong settled answer. They found a [corrected clock error that stopped the heads](../bugs/state/correction_after_period_change.md), and one [loss of the state](state-across-losses.md#a-round-whose-allocation-some-site-lacks) by a rotation during an outage, which [the replay](../bugs/state/unsaved_round_loses_state.md) has fixed.
Two further failures were the test's own, which lacked a remedy.

Seed 2004 then [stopped the rounds](../bugs/state/split_council_waits_for_save.md) with two plans after an epoch, and seed 2026 [with clocks that went ahead twice](../bugs/clocks/period_change_uses_up_coming_cycles.md). Both pass now.

After those fixes, seeds 10000 to 10499 passed, on three successive builds, at 16 s of processor time each. A fourth build, with the present keys of the state, ran seeds 10500 to 10549.
Seed 10520 failed there by a fault of the solver. It modeled a round that an outage may have hidden as at least an idle step, with the length that the cycle had under the running manifest. A later plan had given that cycle another length. The solver now also allows that no round was decided, and every answer of that seed matches.

Two of 500 further seeds failed. Seed 12489 is [a locked round that a switch charges](../bugs/state/switch_charges_locked_round.md).
Seed 12361 was the solver's fault. An outage at 520 s made it allow for a hidden round of cycle 30000008, by the running period of 60 s. A switch to 120 s then bound cycles 30000007 and 30000008.
The second of those took the hidden round's index in the list, so the solver computed it first, from heads that lacked cycle 30000007. The product's curtailment had read the heads of that cycle, as it must.
The solver now drops a hidden round once a later manifest has bound a lower cycle, and every answer of that seed matches.

Few histories reach a replay, about one in a hundred, so the scripted tests in `fleet::state::recovery` cover that.

It does not check previews, and adds and retires no device.
