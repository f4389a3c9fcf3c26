# An intact disk lost a stored input after 60 unconfirmed boots

**Found by** a model's review of the protocol. The trigger is a crash loop while the device is cut off, with an input in each boot.

**Cause.** The disk kept about 60 boots, so it forgot the one whose input the table held, and looked like an old copy.

**Fix.** The disk keeps up to 65,536 boots, and a record lists 64. Past that, the device sees in the outcome that its input is the newer one, and sends it again. See [the options](../../decisions/stored-inputs.md#options).

**Test.** `a_stored_input_survives_a_hundred_unconfirmed_boots`.

**Cost.** About 7 bytes of state for each unconfirmed boot, and one more round after more than 64 of them.
