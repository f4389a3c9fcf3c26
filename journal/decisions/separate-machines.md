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

## The repetition

The same eight machines and questions, after the work on stragglers and recoveries.

| fault | commit f66229a6: slowest of 1,000 devices | 3056bf26, with shorter outages |
| --- | --- | --- |
| none | 9.8 and 6.4 s | 10.1 and 6.8 s |
| 6 machines lose power 3 s after the window's end | **91 had not settled when the cycle ended, 25 s after the restart** | 14.9 s |
| all 8 lose power, in the window at first and in mid-round the second time | 17.0 s | 17.1 s |
| 3 machines are cut off from 5 | 22.9 s | 4.6 s |
| one machine is replaced by an empty one | 20.3 s | 23.6 s |

In the first run, both checkers report one violation: only 879 of 980 devices had an input acknowledged in the cycle of the first fault. No answer was wrong.
That outage lasted 43 s and left less than the promised 30 s of its cycle, so the run could not show whether the promise holds. The second run restarts the machines after 3 s, and has no violation. It does not show how a longer outage ends.

The valve clients ran beside the first run, on 400 agents. Of 4,335 grants none was repeated, against 50,708 further claims, and none of 4,384 stored readings was lost. Two of their 13 cycles of 45 s fell into an outage and had no grant.

| cycle of `valley`, 4,000 agents, seed 602 | agents ready up to 22 s late | agents ready in time | simulator |
| --- | --- | --- | --- |
| first | 28.2 s | 51.7 s, and 48 unsettled | 11.7 s |
| second | 15.2 s | 20.4 s | 10.5 s |
| third | 24.6 s | 30.8 s | 10.7 s |

Neither run broke a safety rule. But the answer to the second question is now no: warm cycles took 1.4 to 2.9 times the simulator's, against 1.13 on the earlier seed and code.
The cause is not traced. The candidates are this seed, the 500 processes that share 4 cores, the lock on their history, and a regression.

### 1,000 processes on Wi-SUN

On one machine, with the launcher's colliding medium and no processor profile, no device settled in two cycles of 60 s. The mesh's first round reached the devices only from 76 s on, when newer inputs had outdated it.
With cycles of 110 s it arrived between 65 and 87 s, and the first binding round from 115 s on. The second cycle then took 14.8 s, as in the simulator, with no violation.
In both runs the agents were ready only after time 0, so their handshakes, their boots and the first window coincided.
The launcher's thread used a quarter of a core, so it was not saturated. The kernel dropped 0.8% of the datagrams at full socket buffers, which no MAC retry repairs. Neither is shown to be the cause.
