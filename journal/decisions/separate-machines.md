# Running on separate machines

The first run of 1,000 agents on 10 machines had one violation and a slow first cycle (33 s). Both came from the testbed, and neither showed
on one machine.

- A replaced machine's launcher did not yet know the time when it checked a deadline, and submitted the previous cycle's quota again. The
  mesh kept the higher version, as it should, but the history then showed an acknowledged quota that no round used.
- With a start time 44 s ahead, the agents' clocks began at -10 s and then jumped back, so a scheduled round started before all had booted.

That accident exposed a real defect. After an incomplete round, each device waited out the round's age on its own clock before following into
the next. Devices that had entered late therefore entered the next one later still, by up to 19 s, and three rounds in a row missed them. A device
now leaves an incomplete round as soon as a neighbor has. In the second run the six cycles took 12.9 to 17.9 s, against 15.0 to 33.0 s.

After the changes to delivery, Jacobi and the event loop, a third run had no violation either. 4,000 agents took 16.3 s instead of 21.5 s. With 1,000, the one-way
partition took 26.9 s instead of 16.8 s, which I did not trace, and the other faults 12.8 to 17.3 s. That run differs in its seed, and in that `auto` chose
Jacobi at that size then.

## The one log and the sharded round

The runs above were of an earlier protocol. One machine leaves two questions about the present one:

1. Do acknowledged inputs, claims and votes survive a real loss of unsynced writes on several machines at once? A killed process keeps its page cache, and the simulator only models the loss.
2. Do 4,000 real agents with separate kernels and clocks take the time that the simulator predicts? On one machine they share a scheduler, so it is unclear whose delay is measured.

Eight machines are the fewest on which most can lose power while a minority keeps running, and on which one machine is no more than two farms of a thousand devices.

The machines were virtual, with 4 cores each and an MTU of 1,500. Their traffic went through tunnels on those cores, with a round trip of 2 ms. The medium was `ideal`, since a cluster models collisions only on one machine.

### Power losses

Two meshes ran side by side under the same faults: `cluster run` with `valley` at 1,000 devices and cycles of 90 s, and `python/tests/durability_trial.py` with 400 plain agents, the profile `wisun` and cycles of 45 s.

| fault | `cluster run`: slowest device after its end | claims granted in that cycle |
| --- | --- | --- |
| none | 6.2 and 6.8 s | 400 |
| 6 machines lose power 4 s after the window's end, for 24 s | 18.6 s | 400 |
| all 8 lose power 12 s after the window's end, for 20 s | had settled before | 400, and none in the next cycle |
| 3 machines are cut off from 5, for 45 s | 2.9 s | 385 in the cycle of the repair |
| one machine is replaced by an empty one | had settled before | 348 |

Neither had a violation, by `nexmoor check` or by the independent checker. Of 5,933 grants none was repeated, against 80,163 further claims under new ids, and none of 6,289 stored readings was lost.
The trial does not show how many of the lost writes were claims in flight.

### 4,000 agents

| cycle of `valley`, seed 302 | real agents | simulator |
| --- | --- | --- |
| first | 44.9 s | 12.1 s |
| second | 13.0 s; 90 kB at the busiest device | 11.7 s; 87 kB |
| third | 14.5 s; 90 kB | 12.9 s; 103 kB |

So warm cycles match within 13%. The first cycles are not comparable, which we had not expected: the simulator starts the log one round timeout before time 0, and the launcher only 10 s before.
The launcher's first binding round is therefore the mesh's first round, and has to confirm every boot as well. At 1,000 devices that cycle took 52 s against 7 s. We left the launcher as it is, since a longer warm-up would only hide that case.
