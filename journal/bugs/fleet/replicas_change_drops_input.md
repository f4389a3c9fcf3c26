# A change from `input_replicas = 0` dropped an acknowledged input

**Found by.** A model tester, on agent processes of 4e73ac9.

**Symptom.** A device acknowledged an input while it was cut off. After a change to the default `input_replicas`, a binding round counted its older input.

**Cause.** The succession took the old table for complete, although the old manifest had acknowledged inputs that no table held.

**Fix.** A manifest names the latest earlier version without replicas. If the checkpoint is not from a later one, every entry is unknown, and so `missing` until its device reports. That also covers a manifest that only some devices ran.

**Rejected.** A flag in the stored checkpoint. States of 0.3.0 lack it, so the members would disagree on the checkpoint.

**Test.** `a_silent_device_stays_missing_after_a_change_from_no_input_replicas`.

**Cost.** The first answer after such a change waits for every device, as all answers before it did.
