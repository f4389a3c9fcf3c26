# A binding round counted the first of two readings of its window

**Found by** a model tester, on running agents. Its script was lost, so we searched again: 2,500 simulated meshes of 8 to 60 devices took one to three readings for each device in a window of 20 s, under up to four crashes, pauses, cuts or losses.
In 44 of them a device was present with an earlier reading. The round that held the later one always followed the binding round, so no 200 was undone.

**Causes and fixes.**

| cause | fix | test, which fails without the fix |
| --- | --- | --- |
| In a window, a device sent a record once and left a loss to the poll. But a leader that holds the first reading does not poll. | A record that supersedes such a reading is repeated until a leader confirms it. | `the_lost_record_of_a_later_reading_is_repeated` |
| A stand-in's poll turned the device to the stand-in, and the root took the roll call of the first leader. | That record also goes to each member that was sent the earlier reading. | `a_reading_after_the_poll_of_another_member_reaches_the_holder_of_the_first` |
| The root waits for the announced batch of a late reading. The notice of a restart, such as that of the relay that had lost the record, replaced that announcement. | The announcement stays until its summary arrives. | `the_notice_of_a_straggler_stays_until_its_summary_arrives` |

On 14 running agents, a relay died while it held the second reading. The first reading counted before the fix, and the second after it and without the fault. The other two causes were shown only in simulation.

**Wrong guess.** A relay that restarts at once shows nothing. Its boot gets a round inside the window, which takes the first reading out of the leader's pool, so the device is polled.

**Cost.** A receipt for each further reading of a window: 2% more bytes in those simulations, and none with one reading in a window.

**A fourth cause.** On 27 running agents, a relay restarted with a reading that was taken 5 s before the window's end. Its first timeout took 6.8 s, so the first reading counted in 5 of 6 runs.
An unconfirmed further reading is now sent once more just before the window ends, and the second counted in all of 6 runs (`no_backoff_delays_a_later_reading_past_the_window`). A second model saw that test fail without the fix.

## Still open

Before that last fix, 25 of the 2,500 runs counted an earlier reading. In 15, a fault lasted past the window's end. In 10, frames collided, and the fault or the reading fell into the last 4 s.
Of those that we traced, the record arrived after the roll call had closed, and the deadline left no time for another batch. In one, a former stand-in gave a restarted leader the first reading, so it did not poll the device, which was cut off.

A leader cannot tell a device whose second record is delayed from one that took a single reading. Only a record of every device after the window would, which doubles the records and puts them all on the round's critical path. We did not build that.
It would list the device as `absent`, and still count its earlier reading (`known_issue_a_second_reading_that_misses_the_roll_call_counts_or_its_device_is_absent`).

The copies for former recipients [slowed `streaming`](bug-streaming_regression.md).
