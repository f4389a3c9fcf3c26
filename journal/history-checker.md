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

Simulated histories of the acceptance scenarios `valley`, `storm` and `outage` at 100 devices got one random mutation each: a
dropped event, or a changed node, round, stage, time, list, input or value. With the three originals:

| acceptance checker | `nexmoor check` | histories |
| --- | --- | --- |
| fails | fails | 401 |
| passes | passes | 174 |
| passes | fails | 28 |
| fails | passes | 0 |

The 28 are a device's traffic event replaced by another's (18), an error above the stated bound but below 1e-6 (9), and a
settled answer at a device that had acknowledged a newer input (1).

It is more lenient in one case that those scenarios lack: a device whose firmware is repaired in mid-round may settle a stage
on an upstream value that it settled while corrupt, if that value is right.

## Stored inputs

Running 168 generated scenarios through the simulator, 13 of the 24 storms missed a cycle with no violation. The first guess
was a liveness bug in the protocol, but in the five that were inspected every device had settled. A device with a burst of
readings had been cut off or killed in the input window. Its later readings were stored with HTTP 202, and the round correctly
used the last of those. Liveness, however, asks for a round on the last *acknowledged* input, which no longer exists.

The acceptance checker has the same rule, and fails its own `storm` at 40 devices (seed 1) this way: the partition starts at
250 s, and the device stops acknowledging at 251.7 s.

- Accepting the stored input by default would make this checker the more lenient one. It would also pass a device that
  answers 202 forever after its first acknowledgment. So it is the switch `allows_stored_inputs`.
- The generator now starts partitions after the input window, and does not kill a bursting device or its neighbors inside it.
  All 36 storms of a second sweep, from 2 to 40 devices on six topologies, then passed.

The first sweep also failed every mesh of 2 devices with one corrupt, which has no quorum. Below 4 devices, the generator now
adds a corrupt device only on request.

## Finality and the on-time share

The contract then gained final rounds, binding rounds, replica reads and suspensions. Stored inputs now always complete a cycle, since the acknowledged share
catches a device that only answers 202. Three of this checker's rules were too lenient, which the scenarios with few faults had hidden:

- A dead link counted as an outage of both its devices, so they did not have to settle. With 5% dead links that excuses about a sixth of the mesh.
- Any partition, anywhere, excused every absence.
- A device with a dead neighbor and fewer than three live ones did not have to settle.

`simulate` had its own copy of the settling logic, which required a seal from every device. It now shares the checker's index, which works for any workflow.

I repeated the comparison with 90 mutations each of `valley`, `storm`, `streaming` and `calm` at 40 devices, with binding rounds marked and, in `calm`, with
replica reads and absent devices. The four originals give the same counts, times and shares in both checkers.

| acceptance checker | `nexmoor check` | histories |
| --- | --- | --- |
| fails | fails | 279 |
| passes | passes | 60 |
| passes | fails | 21 |
| fails | passes | 0 |

The 21 are a misattributed traffic event (16), an error above the stated bound (3) and a quota's altered submission time (2).

Every answer of a round repeats its lists of excluded and absent devices, up to 600 ids in `dusk`. The format converts each distinct list once and
shares it between events, and the checker compares lists where it used to hash them.

## The generator

Links come from a path loss model with shadowing and a penalty between farms, strongest first, with the strongest remaining
links added to connect the mesh. At 4,000 devices that gives 96 hops across, 1 to 6 neighbors, and 22% of the devices with
fewer than 3. Jacobi's spectral radius is 0.928, or 0.99960 for `steady`. It takes 0.05 s, and 2 s at 40,000 devices.

Adjacent corrupt pairs were expected on every topology. In the denser ones almost every link is in a triangle, whose third
device would have two corrupt neighbors, so the placement finds few pairs or none there.
