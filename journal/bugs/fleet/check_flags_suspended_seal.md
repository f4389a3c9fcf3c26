# The checker reported a stale input at a suspended device

The fault search's seeds 5001295 and 5010259 violated `StaleInput`, also on b722bf3. Both have `input_replicas = 0`, and a device that the operator suspends while it takes a reading.

**Cause.** The checker, as a second model confirmed from the traces. No round reads the entry of a suspended device, so the checker took its first answer to the poll for its input. The device had sent the newer one in time, and the round counts neither.

**Fix.** At a device that the operator has suspended, only an input from after the round's last record is newer.

**Failed attempt.** The first version exempted every device that an answer lists as suspended. The second reader showed that a false suspension would then pass.

**Test.** `a_suspended_device_may_settle_after_an_input_that_is_newer_than_its_seal`, with both violations that must remain. Both seeds pass.

**Cost.** None.
