# The history checker and the scenario generator

The fault search needs a scenario and a verdict thousands of times, so both run in-process. A second checker is only useful if
it is at least as strict as the acceptance checker, and if it does not fail correct runs. Times are from a busy AMD EPYC.

## The central solver

It must not share a mistake with the processors. The allocation sorts all breakpoints and interpolates, where the processors
narrow a window. The heads come from a pivoted sparse LU (`rsparse`) with one refinement step. `faer` was not tried, since it
would lengthen the first build, and a banded LU of our own was dropped on an estimate of 400 MB at 40,000 devices.

| mesh, three cycles | generate | check |
| --- | --- | --- |
| 12 devices, 567 events | 87 us | 36 us |
| 40 devices, 1,938 events | 156 us | 140 us |

One cycle of the acceptance scenario `valley` at 4,000 devices takes 0.6 s from files, and 3.1 s in the acceptance checker. The
settle times, traffic and largest error agree.

## Is it as strict?

Simulated histories of the acceptance scenarios get one random mutation each: a dropped event, or a changed node, round, stage, time, list, input or value.

On 50 mutations each of `valley`, `storm` and `streaming` at 40 devices, and the three originals, `nexmoor check` and the acceptance checker
both fail 109 histories and both pass 44. Ours also checks the stated error bound, and a device's own acknowledged input.

It is more lenient in two cases. A device whose firmware is repaired in mid-round may settle a stage on an upstream value that it settled while corrupt,
if that value is right. And the absence timeout of a device that stays suspended does not start again in each round.

## False alarms

| report | cause | fix |
| --- | --- | --- |
| A stage settled before its upstream stage. | A device got two outcomes at one time. The checker sorts by time and stage, and kept only the upstream stage's latest round. | A value stays valid at the time at which it is replaced. No client could see the reported order: an agent labels all stages of one outcome in one pass, and emits them in order. |
| A binding answer was missing. | The recorder compared an event with the agent's answers when it was polled, by which time a later round had replaced them. | `EventRecorder` depends only on the order of events. The search also checks the binding answers that arrive after a later round. |
| A device settled although it had acknowledged a newer input. | Wrong clocks bound a cycle before cycle 0, so the line looked like one of an ordinary round. | Such an answer gets no line. |
| An input was dropped before the absence timeout. | The round that first missed the device did not settle, and left no trace. | Such a round is now decided, and has reads. |

Every answer of a round repeats its lists of excluded and absent devices, up to 600 ids in `dusk`. The format converts each distinct list once and
shares it between events.

## The generator

Links come from a path loss model with shadowing and a penalty between farms, strongest first, with the strongest remaining
links added to connect the mesh. At 4,000 devices that gives 96 hops across, 1 to 6 neighbors, and 22% of the devices with
fewer than 3. Jacobi's spectral radius is 0.928, or 0.99960 for `steady`. It takes 0.05 s, and 2 s at 40,000 devices.

Adjacent corrupt pairs were expected on every topology. In the denser ones almost every link is in a triangle, whose third
device would have two corrupt neighbors, so the placement finds few pairs or none there.

## Binding answers that follow a later round

An iteration can end after a later round has given its first answers. The recorder used to omit such a binding answer, since a checker requires that settled rounds never decrease. So the heads that a ledger stores were not verified in those cycles.

| option | verdict |
| --- | --- |
| an ordinary `answer` line for each | An independent checker reports a false violation once the later round has settled the same stage. |
| a new type of line for each | An independent checker ignores them all, and counts their devices as late. |
| **an `answer` with `is_late` where the order holds, and otherwise a `superseded_answer`** | chosen: `nexmoor check` verifies the value, the inputs and the upstream stage of both |

The order holds if the same recorder has written the upstream stage's line of that round, and no later round has settled the stage. The fault search no longer needs its second pass, which had ignored both rules of order.
