# Readings that were 0.1 s late took a round each

**Found by** a model tester, on 4,000 real agents. In all six warm cycles, one to four readings reached their agents up to 100 ms after the window. The binding round took 16 s, and the cycle 29 to 44 s.
The simulator hid it, since its submissions took no time. They now take a seeded 20 to 100 ms.

| cause | fix | test |
| --- | --- | --- |
| At the window's end, a device without its reading answered the poll with its previous input. That answer closed the shard's batch. | A device that usually reports in the window waits 0.2 s longer. | `a_poll_before_the_scheduled_round_is_answered_with_the_reading_or_at_the_window_end` |
| If the client waited and a parameter had changed, the device signed its previous input while it wrote the new one. | No record states the acknowledged input during a write. | `readings_that_are_sent_at_the_window_end_count_in_the_binding_round` |
| A later reading waited at its device for the binding outcome, which reaches the devices seconds apart. | The reading that a window was expected to bring leaves at once. It is one record in a cycle, so a stream gains nothing. | `a_reading_after_the_window_is_not_held_if_it_is_expected_or_within_the_margin` |
| A batch for a waiting client had no notice, so the proposer started a round on the first region's summary. | A batch that waits for the binding round's outcomes is announced. | `later_readings_share_one_further_round` |

**Result.** `valley` with 1,000 devices on Wi-SUN, seeds 61001 and 61007, with four late readings in each of two warm cycles. The figures are the checker's seconds.

| the clients send | before | first rule, and no wait for a reading within a timeout | all rules |
| --- | --- | --- | --- |
| in the window's last 20 ms | 45, 49, 39, 31 | 30, 31, 42, 31 | 15, 14, 15, 16 |
| 0.2 to 2.5 s after it | 41, 40, 48, 29 | 43, 42, 32, 31 | 32, 29, 31, 29 |

With 4,000 simulated devices (seed 61001, commit 27fa3062) and four readings from the last 20 ms, both warm cycles had one round, and took 23.6 and 21.5 s. We did not run 4,000 real agents again.

**Cost.** A shard whose device lacks its usual reading closes up to 0.2 s later. No leader waits longer than before for a silent device, so a late or corrupt one gains no means to delay the binding round.

**Wrong guess.** We landed the first rule after a test with 96 devices had passed. That test had no waiting client and no new quota, so only a trace of 1,000 devices showed the second cause.

**Not built.** A leader could hold its batch for a fixed time after the window. Every cycle would pay that time, whereas only the device knows that its reading is missing.
