# Operator commands kept the state from being saved for whole cycles

Found by a model tester on 24 running agents with busy clients. From minute 16 on, up to six extra rounds in a row were `state_pending`. Binding rounds were unaffected there.

**Cause, from the code and the runs below.** The proposer also led the storing site, and had the airtime for one extra round at a time. The round for a command and the batch with the state became due at the same instant. The round read the old table, and used up the airtime before the batch was certified.

**Fix.** After a round that has waited for the state, a command starts no further round. The state's batch is urgent by then, and its round includes the commands. A round with an unreadable region is excepted, since a suspension may be its remedy.

These are 9 simulated runs of 8 cycles, with duty cycles of 0.08 to 0.15 and a command every 7 s:

| rule | most pending rounds in a cycle | binding allocations over 30 s | the latest |
| --- | --- | --- | --- |
| before | 6 | 6 | 42 s |
| The batch may use the binding rounds' reserve. | 3 | 10 | 68 s |
| **Commands wait.** | 3 | 2 | 34 s |

I expected the second to be harmless, since it adds one batch to a cycle. Holding commands from the binding round on would also avoid the first pending round, but a stream of readings postpones a background batch until the next cycle.

A first test under such a load depended on its seed: after unrelated changes of the timing, one cycle had four pending rounds again. So something else can also start such rounds, which I did not trace.

**Test.** `commands_wait_for_the_batch_with_the_state_after_one_pending_round` scripts the delay of the batch.

**Cost.** While a readable region does not save its state, a command's acknowledgment can wait until the next scheduled round.

**A further lead.** At a duty cycle of 0.08 or less, these commands together with a reading a second cost the binding rounds themselves, on a mesh without loss. Either load alone did not, on one with loss. I did not trace that.
