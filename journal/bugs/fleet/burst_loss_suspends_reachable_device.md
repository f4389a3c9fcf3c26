# An `absence_timeout` suspended a device that had answered its poll

The [fault search](../../decisions/fault-search.md) found it in seed 4014340, the only one of 20,000 that broke a safety rule.

**How it showed.** Thirteen devices have `input_replicas = 0` and an `absence_timeout` of 10 s. For 47 s all of them have bursts of loss, so a round lists several as missing and the timeout expires.
Eight seconds after the last burst, the binding round settles without the acknowledged input of a reachable device.

| cause | fix | test |
| --- | --- | --- |
| The device answered the poll for round 5, and then a delayed one for round 4, whose outcome it lacked. The later record replaced the answer, and the leader did not poll it again. | Without replicas, a device answers no poll of a round that it knows to be decided. | `without_replicas_the_poll_of_a_decided_round_does_not_replace_an_answer` |
| In the minimized schedule, the answer reached one leader in time, and another just after its batch. The proposer took that batch while the united one was being signed. | A proposal that newly suspends a reachable device waits half a round timeout. | `a_device_whose_record_arrives_just_after_the_roll_call_is_not_suspended` |
| The device then stayed suspended until the next cycle: nobody polled it, and a record without a new input started no round. | Leaders treat it like a missing device. | `a_timed_out_device_counts_again_when_it_returns_without_a_new_input` |

Each test fails without the fixes, and the checker is unchanged. Only the third case ran on agent processes: among seven, the device counted again after 1.4 s, and before the fix not within 45 s.

**Wrong guess.** The minimized schedule failed for another cause than the seed, so the wait alone did not fix the seed.

**Cost.** The suspension of a silent device whose links are not known to have failed comes half a round timeout later: 3 s for those 13 devices. Its return takes a round.
Of 2,694 seeds from 4,100,000 without replicas and with at most 16 devices, none broke a safety rule, and 8 were late or missed a binding round, against 7 on b722bf3.
The eighth, 4124518, has a radio of 50 kbit/s whose rounds end after their cycle on both. With these fixes it sends 35 polls in 150 s instead of 26, and skips one cycle.
