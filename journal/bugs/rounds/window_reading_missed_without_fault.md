# A reading of the window missed the binding round without a fault (K23, K81)

**Found by** a model tester's checker on real agents. 54 binding rounds lacked a reading that a present device had stored in the window, 16 of them without any fault, beside busy devices. Another tester saw two such rounds just after the restart of all 36 devices, with shards and `max_input_age`.

We repeated that load in the simulator: three sensors at three readings a second, one further submission a second in the mesh, and write delays of up to 0.15 s. On the medium `ideal`, 126 cycles had no miss. On Wi-SUN `hopping` there were many, with two causes.
We have not traced the tester's own 16 cases: 21 cycles of that load on 24 real agents of f040e541 with `wisun_fsk_150` had no miss.

| cause | fix | test, which fails without the fix |
| --- | --- | --- |
| Each record moves its device's rate limit ahead, and under congestion by up to 15 s. The window's end lifted that limit only if it was less than a timeout ahead. So a fast sensor kept the successor of its provisional record for 9 s, while the leader waited for it. | The record that completes a window is exempt from the limit. | `the_rate_limit_of_a_fast_sensor_delays_no_reading_past_the_window` |
| A record from before the cycle that was still in a pool or a queue counted as the answer to the cycle's poll. The leader then neither polled the device nor waited for its reading, which is sent only once. | A record that is signed between two windows without a poll says so (`is_unsolicited`), and answers no poll of a later cycle. | `a_record_from_before_the_cycle_does_not_answer_its_poll` |
| A record with an unchecked clock goes from the collecting leader to the storing leader with its signature. If it was the collecting leader's own, it looked like one from a device. A storing leader in the same collecting site then returned it to the collecting leader. | Such a record is addressed to the storing role. | `a_storing_leader_in_a_collecting_site_takes_the_signed_record_of_that_sites_leader` |

We found the third cause by reading. It fits what K81 reports, a restart under `max_input_age` and a member of its own collecting site. But 24 simulated restarts of random meshes had no miss, the test shows only the returned record, whose reading still counted, and we lack the tester's placement.

| simulation on `hopping`, 24 cycles | misses before | after | median round before | after |
| --- | --- | --- | --- | --- |
| 24 devices | 28 | 1 | 20.9 s | 15.5 s |
| 36 devices in 3 shards | 11 | 5 | 34.4 s | 29.6 s |

**Cost.** The binding round of `valley` is unchanged: at 250 devices on `hopping`, three seeds had the same times and bytes with and without the fixes. An unsolicited record takes about 7 further bytes, and its device may have to answer one further poll.
In the sharded simulation, 16 devices were `absent` in place of 10, since an old record no longer makes a device present. The flag is part of link version 6.

**Wrong guess.** We expected the margin after the window's end to be too short for a further reading. With three submissions a second on 24 devices and `ideal`, no reading missed it: the root also waits for the announced batch of a late reading.

**A fourth cause** showed in a trace of busy sensors at 1,000 devices. A collecting leader with two unconfirmed batches closed no third, while the storing leader postponed its confirmations. A record from 3.1 s after the window then left at 10.2 s.
That limit no longer applies until the poll's deadline (`a_further_reading_of_the_window_waits_for_no_confirmation`).

**Checks of the first three fixes.** In 24 simulated cycles of 250 devices, on `ideal` and Wi-SUN, none of 96 second readings from the window's last half second was missed.
The tester's load without faults, on 30 real agents in three shards with a period of 20 s, had three misses in 5 minutes before, and one after. That reading was stored 30 ms before the window's end, and was not traced.
With the fourth fix and a period of 30 s, 7 minutes of that load had none.

## Still open

In one of 12 cycles of `streaming` with 1,000 devices, one link into a collecting leader delivered no record for 12 s, and two readings missed the round.
In the remaining misses that we traced, the load had congested the radio, and the record spent 7 to 13 s in queues. The leader stops waiting before that, so that the other devices meet the deadline, and lists the device as present on its earlier reading of the window.
Only that device's `is_input_outdated` shows it (`known_issue_a_further_reading_that_waits_in_a_queue_counts_or_its_device_is_absent`).
Listing such devices as `absent` [has cost the quorum before](second_reading_lost.md#failed-attempt-every-provisional-record-needs-a-successor), so we did not try it again.

No cheaper rule exists for that test. Until the delayed record arrives, every other device has the same bytes as if its device had taken a single reading. A round that lists it as `absent`, or waits for it, must therefore do so for every device without a record from after the window.
