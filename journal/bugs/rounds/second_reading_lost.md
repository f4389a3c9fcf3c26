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

## Failed attempt: every provisional record needs a successor

In commit 965c9fd, a device that had taken several readings in a window marked its records as provisional, and sent a final one at the window's end. Without that one it was `absent`, and so was an idle device.
On 24 running agents, a leaf that took its third reading while it was cut off was then `absent` instead of present.

A second model suspected a regression, and simulations confirmed it. The final records congest a slow radio, and devices whose final record is late count against the `quorum`.
We compared b722bf3 (before) with 1d8ae20 (after) on `valley` (3 cycles) and `field` (4 cycles), at 250 and 1,000 devices, on three media and at 50 kbit/s, with seed 101.
Either every device took two or three readings in each window ("several"), or nine tenths took none after the first cycle ("idle").

| simulation | before | after | reverted |
| --- | --- | --- | --- |
| `field`, 1,000, 50 kbit/s, several: devices with the last cycle's binding allocation | 886 | 0, for lack of a quorum | 886 |
| the same on `shared` | 885 | 0 | 0 |
| `valley`, 250, 50 kbit/s, several: working devices that are absent, by cycle | 0, 0, 0 | 39, 42, 53 | 0, 0, 0 |
| the same: on time | 63% | 0% | 54% |
| `valley`, 250, 50 kbit/s, idle: working devices that are absent in the last cycle | 4 | 48 | 3 |
| `field`, 1,000, 50 kbit/s, idle, seed 102: devices with the last cycle's binding allocation | 870 | 844 | 852 |
| `valley`, 4,000, ideal, several, 2 cycles: on time | 100% | 96.9% | not run |

No other cycle lost its binding round. We reverted the commit: exempting such devices from the quorum would have left the traffic and the absent devices.
`several_readings_in_a_window_make_no_device_absent_on_a_slow_radio` covers the regression, and `known_issue_a_device_that_takes_several_readings_is_absent_if_its_last_one_is_lost` the bug.

The revert does not restore the cycle on `shared`, whose rounds took 104 to 192 s before, too. Over seeds 101 to 104, b722bf3 bound all 16 cycles, two of them for only 685 and 779 devices, and the reverted build bound 14.
We did not trace whether that is chance or another change. With one reading in a window, both bound every cycle of seeds 101 and 102.

## Still open

Before the fix of the fourth cause, 25 of the 2,500 runs counted an earlier reading. In 15, a fault lasted past the window's end. In 10, frames collided, and the fault or the reading fell into the last 4 s.
Of those that we traced, the record arrived after the roll call had closed, and the deadline left no time for another batch. In one, a former stand-in gave a restarted leader the first reading, so it did not poll the device, which was cut off.

A leader cannot tell a device whose second record is delayed from one that took a single reading. Only a record of every device after the window would (`known_issue_a_second_reading_that_misses_the_roll_call_counts_or_its_device_is_absent`).

**Failed attempt.** We built that: every record of a window was provisional, and the leader polled for the final records that it lacked. The assertion of that test held.
But six other fault tests failed. In one a cycle had no binding round after a partition, and in another no device settled a cycle beside a corrupt device. We did not trace them, and undid the change. Its other costs, over seeds 101 to 103:

| simulation | without it | with it |
| --- | --- | --- |
| a cycle of `valley`, 60 devices | 4.4 to 6.5 s | 5.7 to 7.7 s |
| the same, 1,000 devices | 11.9 to 13.9 s | 14.2 to 16.9 s |
| the same on `hopping` | 32 to 41 s | 45 to 59 s |
| absent devices in the fourth cycle of `field`, 1,000 devices | 58, 67 and 122 | 97, 155 and 206 |

Not tried: a leader need not forward a final record that only repeats its predecessor, which would save a part of that time.

The copies for former recipients [slowed `streaming`](streaming_regression.md).

**Closed.** The round still lacks such a reading, and its device now says so in `is_input_outdated` (`misses_the_roll_call`, `takes_several_readings`). See [No input is dropped or guessed in silence](../../decisions/input-losses.md).

Three causes that need no fault were [fixed later](window_reading_missed_without_fault.md).
