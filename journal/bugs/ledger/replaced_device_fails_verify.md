# Replacing a dead device made `verify` fail

Found by a model tester on running agents. A device died between its report and the result. `verify` and `export` exited with 0, and with 3 for good once it was replaced.

**Cause.** A regression of [the fix for retired devices](retired_device_unbilled.md). It took every device that was retired within 90 minutes for one that had run until then, although later certificates showed it absent.

**Fix.** A silent device stays silent if every later recorded cycle with its key certifies it absent, and there is at least one. The next cycle alone would not do: a device that returns had a receipt to give.

**Test.** `the_replacement_of_a_device_that_stayed_absent_keeps_its_last_cycle_complete`, which failed before. The tester's script passes.

**Cost.** For such a cycle, both commands verify the certificates up to the retirement once more. A replacement before the next binding round still gives 3, since nothing distinguishes it from the retirement of a running device.
