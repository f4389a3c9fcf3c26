# Not reproduced: no round for 105 s after five leading council members lost their disks

Seen once by the audit on 40 agents, with `python3 -m nexmoor_audit --phase committees --seed 3`. The five members returned on old or empty disks, and were confirmed only by the next scheduled round.

It did not recur in 3 runs or 12 simulated seeds, so it has no trace and no test. The council's repair and the collector's failover have since changed, but nothing shows that either was its cause.

A model ran that command twice more on 4f0df1f, on saturated cores. After five council members had returned on old or empty disks, the mesh recovered in 9.6, 12.6, 22.1 and 30.3 s. None of the 20 recoveries took over 30.9 s, so the README no longer lists it.

In 36 further simulated schedules on 40 devices, five proposers or site leaders of the council returned on old or empty disks after 1, 8 or 40 s, during a round. The mesh settled 5 to 23 s after their return.
