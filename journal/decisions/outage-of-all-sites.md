# Two late recoveries that were left as they are

A model tester reported both as leads, from running agents with periods of 36 and 40 s. I read the records, and changed nothing.

**No answer while all storing sites of a region were down**, for 44, 67 and 93 s. The backup does work: in two simulated meshes of 90 and 120 devices, the next cycle was bound 42 and 48 s after its window. The root must first have evidence that the members have failed, and decide a new site, which fetches the table. The two shorter outages ended 28 and 54 s after a window, and also cut off the first proposer. The longest paused 5 of the council's 16 members, which leaves exactly a quorum. I did not trace that one.

The simulated seed that decided nothing for two cycles had lost 6 of its 16 council members, so no round was possible.

**A device on an old disk stayed `catching_up` for 51 s.** It restarted a second before the window's end, and its links took 2 to 4 s. That cycle's round did not confirm it, and was finished only after half of the period. It settled with the next binding round. By the scheduler's rules no extra round for it fits in between, but I did not reproduce the case.
