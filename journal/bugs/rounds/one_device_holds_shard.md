# One device made its collecting leader hold every record of the shard

**Found by** a model that read the code of held streams.

**Cause.** A stream was any 16 records at a steady rate, whoever sent them. One device that signed a record each second thus kept the other readings of its shard waiting until the next window, and their waiting clients for up to half a period.

**Fix.** Consecutive records of one device count once (`the_records_of_one_device_are_no_stream`, which fails without the fix). Two devices that alternate still form a stream. The scheduled round is never held.

**Wrong guess.** An honest sensor that submits every second does not show it: `one_device_that_keeps_waiting_for_rounds_holds_back_no_other_client_of_its_shard` also passes without the fix. The bug was shown only on the collector's state machine.
