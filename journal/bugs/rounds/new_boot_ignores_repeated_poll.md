# A new boot ignored the polls for its lost record

A developer found it while tracing second rounds in the first cycle of `valley` with 4,000 devices. On seed 90812, the same honest device was `absent` in four of four variants, so the cycle settled after more than 40 s instead of about 26 s.

**How it showed.** The device's record reached the successor of a corrupt collecting leader before that member knew of the fault, and was forwarded to the corrupt one. The successor polled the device at -11, 2.5 and 4.4 s. It sent nothing until 20.6 s.

**One cause,** found by reading: a device that repeats its record by itself took every poll for one that had crossed the record, until its first repetition. An unconfirmed boot waits over 20 s for that on Wi-SUN, so that a shard's boots do not jam their leader.

**Fix.** A repeated poll of the shard's site gets the same record again, once that is older than its timeout and the reported queues.

**Test.** `a_repeated_poll_of_the_shard_repairs_the_lost_record_of_a_new_boot`.

**A second cause** remained in seed 90812 of the independent generator, which still took 48 s. A log of the submitters of devices 1899 and 1968 showed it. Both neighbor the corrupt leader 2039, so they turned to its successor within two seconds, before that member led.
At its repeated polls, 21 and 22 s after their records had left, the reported queues allowed over 30 s. So both took their records to be still on their way, although the successor is next door.

**Its fix.** A record that went to a successor before any poll may have been forwarded to the faulty member. The first repeated poll of the shard's site gets it again, whatever the queues. A general limit on the allowance would make every late device of a congested shard repeat its record.
That cycle now takes one round and 26.0 s. The test is `under_congestion_only_a_record_that_a_successor_may_have_forwarded_is_repeated_once`.

**Cost.** While a shard's first member is faulty, a record that is only queued can be sent twice. In `mixed` with 1,000 devices, scenario 91910, the median answers of cycles 5 and 6 moved both ways:

| simulation seed | before | after |
| --- | --- | --- |
| 91910 | 121 s, on the [previous quota](lagging_relays_drop_command.md), and 39 s | none, and 181 s |
| 1 | 96 and 24 s | 86 and 19 s |
| 2 | 269 and 58 s | 82 and 19 s |

Three runs of a mesh that is jammed for minutes show neither a gain nor a loss.
