# Open: some recoveries of real agents take over 30 s

Found by a model tester, who loaded four meshes with 17,664 requests during 101 faults, and checked the record. No safety rule was broken. But 7 of 72 recoveries took 31 to 56 s, with periods of 45 to 60 s, on cores that were about 30% busy.
On 4e73ac9, 23 of 249 had been late, so the fixes have not shown a gain in this share.

None is traced. The runs preceded the fix of [the clock polls after a gap](bug-clock_poll_after_gap.md), which can explain only those that skipped a cycle. The tester's other leads, each seen once:

- A returning site member stayed `catching_up` for 56 s and missed a binding round. 15 repetitions passed.
- Three dead council members kept their seats for six rounds.
- A staggered forward step of all clocks, with `max_input_age`, bound only 17 of 24 inputs.
