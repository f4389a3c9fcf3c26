# The baseline

> Describes deleted code: the first protocol. Successor: [one-log.md](one-log.md).

Commit `6f9c86b42ba272dbc3f1156479c43057325955aa`, tagged `baseline`, is the first that ran the irrigation cycle on 1,000 processes.
It already had signatures and certificates, because the messages were shaped for them from the start, but no regions.

`calm`, default settings, slowest device in each of three cycles. Every device settled in every cycle, with no violation.

| seed | 4,000 simulated (`direct`) | median bytes | 1,000 processes (`jacobi`), 90 s cycles | median bytes |
| --- | --- | --- | --- | --- |
| 1 | 25.3, 25.0, 25.5 s | 17.9 kB | 37.5, 35.9, 32.6 s | 26 to 29 kB |
| 2 | 28.2, 29.0, 28.9 s | 17.4 kB | 29.1, 24.4, 30.2 s | 19 to 25 kB |
| 3 | 24.0, 23.5, 24.0 s | 18.4 kB | 35.6, 26.8, 31.9 s | 21 to 32 kB |

The three process runs shared 32 cores with other work, at a load average near 150, so their times are pessimistic. The simulated times
do not depend on the load.

Speed work started from `ad6fa11`, which took 28.6 s on `valley` at 4,000 devices with `direct` (20 kB), and 37.0 s with Jacobi (27 kB),
on seed 1. `steady`, `storm` and `outage` did not finish at all ([routing.md](routing.md)).

Against `5f73c0f`, alternating on an idle machine (generated `calm`, 4,000 devices, one cycle, three simulation seeds): 30.0, 32.1 and 32.0 s
became 19.4, 19.6 and 19.7 s, and the median 19.6 kB became 13.8 kB. The busiest device got worse, from 125 to 136 kB to 144 to 149 kB.
