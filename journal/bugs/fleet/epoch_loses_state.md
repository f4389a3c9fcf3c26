# Every epoch and every rotation of the operator key lost the state and the values (K1, K10)

Found by a model that read the manual, and reproduced on 30 real agents: after `rotate-key operator` on a healthy mesh, the balances and heads were `state_lost`, and no cycle was bound until `--keep-values`.

## Cause

The log migration discarded the state, and made every value unknown, whenever the manifest started an epoch. The reason was that lost devices may have decided more. But the rule never asked whether any device was lost,
and the operator could vouch for the values and not for the state.

## Fix

- An epoch takes the state from the checkpoint's tables, or else from the reporters' disks (M4).
- It needs no confirmation if the council has lost no member and a quorum of its disks is intact. Those reports would prove the checkpoint without an epoch too.
- Otherwise the values are unknown as before. No round binds until they are signed, so `--keep-values` confirms the state too.

[The decision](../../decisions/state-across-losses.md) has the options. Two protections had rested on the unknown values, and needed replacements:

| protection | now |
| --- | --- |
| `--keep-values` refused a value that overrides a default which the epoch changes. | `update-manifest` refuses that epoch, as it does any plan. A pending command lifts the refusal, since a stalled log decides none. |
| `--reset-values` removed a thief's values. | It fails, and names the values that have stayed in force. |

My first version turned a lost state into the initial one. After a wipe of every disk, the site members of the first manifest store blank tables, and three of those looked like the state before the first binding round.
`a_lost_state_is_partial_until_the_operator_sets_it` found that. Only a disk with a decision of that log now reports states.

## Cost

A site member writes each next state once more: about 8 bytes for each element, within a write of its whole stored state. A thief's quota stays in force after the rotation, until the operator sets another.

## Tests

`fleet::state::recovery::an_epoch_*`, `fleet::commands::an_epoch_without_any_loss_keeps_the_values`, and on real agents `test_a_rotation_of_the_operator_key_keeps_the_quota_the_heads_and_the_balances`.
