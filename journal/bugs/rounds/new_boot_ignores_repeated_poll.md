# A new boot ignored the polls for its lost record

A developer found it while tracing second rounds in the first cycle of `valley` with 4,000 devices. On seed 90812, the same honest device was `absent` in four of four variants, so the cycle settled after more than 40 s instead of about 26 s.

**How it showed.** The device's record reached the successor of a corrupt collecting leader before that member knew of the fault, and was forwarded to the corrupt one. The successor polled the device at -11, 2.5 and 4.4 s. It sent nothing until 20.6 s.

**One cause,** found by reading: a device that repeats its record by itself took every poll for one that had crossed the record, until its first repetition. An unconfirmed boot waits over 20 s for that on Wi-SUN, so that a shard's boots do not jam their leader.

**Fix.** A repeated poll of the shard's site gets the same record again, once that is older than its timeout and the reported queues.

**Test.** `a_repeated_poll_of_the_shard_repairs_the_lost_record_of_a_new_boot`.

**Open.** That fix did not repair seed 90812 of the independent generator, which still takes 48 s in two rounds. Devices 1899 and 1968, both neighbors of the corrupt leader 2039, get four polls of its successor and transmit no record until they are told that they are absent. A log of 1968 shows that the polls reach its participant, and that its submitter takes no action. The suspect is the other branch of `Submitter::is_on_way`, which trusts the reported queues without a limit of its own. That is not confirmed.
