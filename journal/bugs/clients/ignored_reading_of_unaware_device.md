# A device that did not know the command had its ignored reading counted

**Found by** a developer, as the rest of [`ignored_input_counts_after_restart`](ignored_input_counts_after_restart.md). The other two cases showed while writing its test.

| device | effect |
| --- | --- |
| It has lost its disk, and gets a reading before its first round. | That round counted the stuck reading. |
| It was cut off while the command was decided. | Its first reading after the cut counted until the next one. |
| It is weak, under `weak_nodes = "always_partial"`. | It never settles a mean, so the command had no effect at all. |

Two model testers found three more triggers on real agents: a device that was off during the command (`ignored_reading_counts_after_outage`), a replaced device, and a disk of f040e541, which has no stored mean (`ignored_input_across_switch`). All three pass with the fix.

**Cause.** Only the device enforced the command, from a list and a mean that it may lack.

| option | verdict |
| --- | --- |
| A new disk withholds its input until its first round. | Every wiped device would miss a round, and the cut-off device is not covered. |
| The leader's hint to a wiped device says that it is ignored. | One corrupt leader decides that, and a restored or cut-off device gets no hint. |
| The sites substitute the mean. | A table would depend on the previous round's result, which its signers need not have, and a ledger would have to recompute that. |
| **A record states the fields that its device has replaced, and a table admits no new input that lacks an ignored one.** | Chosen. Every signer has the previous round's list. The mask shares an integer with `accused`, so no other record grows. |

**Fix.** The table still admits such a record, which confirms the boot, and lists the device as `absent` on its earlier input. The outcome gives the device the list and the mean. It then submits the input again with its age, also one that an earlier boot has stored.
Without replicas an absent device leaves the round without a result, and so without a mean. The device then takes the field from its acknowledged input. A weak device takes the certified mean, although its own answer is partial.

**Wrong guess.** The expected failure required that no answer after the wipe counts a level of 0. But its device's last acknowledged input preceded the command, and had that level too. That input counts for an absent device, as promised, so the new test begins with a replaced input.

**Cost.** Such a device is absent for one round. If that is the binding one, its share follows its earlier input.

**What remains.** If `--undo` is decided while the device is off, its first round still counts the mean. Holding that input back would only count an older mean.

**Tests.** `no_round_counts_the_ignored_reading_of_a_wiped_device`, `no_round_counts_an_ignored_reading_from_a_device_that_was_cut_off_during_the_command` and `a_weak_device_that_never_settles_replaces_an_ignored_reading` failed before the fix.
