# The binding round has airtime of its own

## The problem

One token bucket limited each device's airtime, and every foreground class could drain it to 10%. Model testers found three ways to do so without any fault at the time of the round: [waiting clients](../bugs/rounds/busy_clients_stop_binding_rounds.md), [an iteration](../bugs/solvers/iteration_stops_rounds.md) and [an earlier spell of loss](../bugs/rounds/heavy_loss_drains_airtime_budget.md). The valves then got no water.

Amounts below are refill times: the bucket holds 900 s, of which data may use 810 s.

## Who may use the reserve

| option | verdict |
| --- | --- |
| A flag in each envelope | Not built. The source of a record or a fetch does not know which round it will serve, and a relay could not check the flag. |
| A wall at a fixed level, with silence below it | Not built. A drained device would stop its neighbor tests and a late binding round for minutes. |
| **By each device's clock: from the window until shortly after its own binding outcome** | Chosen. It needs no wire format and covers every relay. Outside that time, foreground data keeps a quarter of the refill and background data an eighth. |

The reserve is 270 s, or 1.5 times the cheapest of the device's last three binding rounds. It only has to be whole at the next window, so other traffic may borrow half of the refill until then.

A wall alone slows an extra round without preventing it, so the work is refused at its source: at the proposer, at the storing leader, and at the units of an iteration.

## What each step gained

Seconds from the window to the last device's binding allocation, in the simulator.

**Waiting clients.** 24 devices on Wi-SUN, a period of 60 s, `duty_cycle = 0.15`, 32 waiting submissions a second, 20 cycles, one seed. Without clients, a cycle takes 8 to 10 s.

| rules | cycles with a binding round | time |
| --- | --- | --- |
| before | 10 | 16 to 36 |
| the reserve, and no extra round without airtime | 14 | 17 to 30 |
| and a pause in the receipts | 20 | 11 to 33 |
| and a further reading waits for the scheduled outcome, as in a shard | 20 | 9 to 25 |

My wrong guess was that the extra rounds were the whole load. Records, receipts and the chunks for the signers took 60 of the leader's 100 kB in a minute, and they flow during the window, when the reserve is open. Only their sources can stop them.
I did not use the envelope's congestion delay for that signal, since it would also lengthen the failovers of the binding round.

**Iterations.** Grids of 24 and 30 devices on Wi-SUN with `push_sum` or `power_method`, cycles 1 to 3 of 8 runs. The first row has 12 runs.

| rules | allocation | binding `push_sum` answers |
| --- | --- | --- |
| before | 10 to 279, and 8 of 36 cycles incomplete | 0 of 24 |
| units stop by the clock, and update every 2 hop times | 11 to 160 | 7 of 16 |
| and the unfinished check is dropped at the cycle's end | 10 to 82 | 8 of 16 |
| an update every 6 hop times | 11 to 61 | 14 of 16 |
| every 10 | 11 to 31 | 13 of 16 |
| **every 8, and every 16 while congested** | 9 to 29 | 15 of 16 |
| every 2, and every 16 while congested | 10 to 28 | 5 of 16 |
| iterates as background data | 11 to 38 | 0 of 16 |

I had expected a slower pace to cost convergence. It gained, since the fast pace only made frames collide. The code derives the pace from the radio's relay time for the values' bytes, which is about 8 hop times on Wi-SUN and one on `ideal`.

Stopping the units was not enough. A member that lacks one phase result fetches the round's whole history of them, 800 bytes each, and those replies kept the radio jammed for two minutes after the last iterate. Fetches now [state what they hold](../bugs/solvers/iteration_stops_rounds.md).

**Heavy loss.** 12 devices, the cycle after 7 minutes of loss, six meshes.

| medium | before | after |
| --- | --- | --- |
| `ideal`, 70% loss | 44 to 124 | 3 to 23 |
| Wi-SUN, 85% loss | 30 to 51 | 19 to 61 |

The second row has not improved, and I did not trace it.

## Extra rounds beside the binding round

A model tester traced a cycle of 39 s under the waiting clients. An extra round that was proposed 16 s before the window's end took 17 s. Its outcome arrived after the window, so the devices took it for the scheduled one and released their readings. Those asked for a further round, which was proposed 7 s before the binding outcomes left.

| rules, 12 seeds of 12 cycles | seeds with a cycle over 30 s | slowest cycle |
| --- | --- | --- |
| the reserve alone | 6 | 39 s |
| readings wait until the cycle is bound, and a batch for clients until its outcomes have crossed the mesh | 3 | one cycle lost |
| **and no extra round in a congested window** | 0 | 28 s |

The second row looked sufficient on the test's own seed. In its lost cycle, an extra round from early in the window was not decided until 29 s after the window. A round's planned time says little under congestion, so the third rule does not rely on it.
A client that waits just after the window pays up to one crossing of the mesh, and one in a congested window waits for the scheduled round.

## A failed attempt: a generous reserve

A reserve of two rounds, with background data stopping a further round and 60 s earlier, starved pubsub where the rounds take three quarters of the budget. At a duty cycle of 1%, the newest value took over 300 s instead of 100 to 146 s.
With 1.5 rounds and a margin of 15 s it takes 124 to 194 s. The price is that saturating background data can keep an extra round from starting late in a cycle, at a leader whose binding round costs over 150 s.

## What it costs

- With the budget spent, a waiting client gets its 200 with the next binding round. In the first table, the log then decides about one round in a cycle instead of two.
- `mixed` at 250 devices, 12 seeds: 90.3% on time before, 90.3% with the reserve alone, and 88.3% with all rules and other changes of the same day. Ten seeds are within one point. The difference is one seed whose first cycle, with a full budget, went from 30 to 44 s and whose third went from 27 to 36 s.
- In each of those two later runs, one of the two worst seeds lost a cycle that was only late before, and it was a different seed each time. A binding round that is over a minute late gets a quarter of the refill at a drained relay. Whether that is the cause is open.
