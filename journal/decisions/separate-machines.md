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
