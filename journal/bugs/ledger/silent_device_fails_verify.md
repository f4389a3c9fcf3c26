# One failed device made `export` and `verify` exit with 3 for good

Found by a model that read the [fix for each device's receipt](K-B14.md), which caused it. Among 4,000 devices, some device fails after its report in most cycles, so the exit code said nothing.

**Cause.** A failed device and a deleted or unfetched receipt looked the same.

**Fix.** The recorder already asked an unconfirmed device's neighbors until their cycle had ended. A connected set of unconfirmed devices now counts as silent, with exit code 0, if the ledger has such a receipt from each of its present neighbors in the region.
Both commands still list it. A neighbor's later receipt is kept beside its earlier one if a restart has erased what it had heard.

**Not chosen.** Exit code 0 for every unconfirmed device would let a farm delete its receipts, and would hide [an unbilled region](region_unbilled.md).

**Tests.** `a_cycle_with_failed_devices_is_complete_once_their_neighbors_have_answered_after_its_end` and `deleting_a_confirmation_does_not_make_its_device_pass_as_silent`. With one of 12 running agents killed just before its result, both commands exited with 3, and now with 0.

**Cost.** A deleted receipt passes as a silent device if no neighbor had heard of that offer when it signed after the cycle's end. A cycle in which a whole region lost its receipts still exits with 3.
