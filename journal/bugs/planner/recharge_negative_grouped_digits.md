# An unquoted `-1,200` was read as -1

Found by a model tester who tried to break this release's check for numbers that a comma has split.

**Cause.** The check wanted digits alone on both sides of the comma, so a sign, a fraction or a unit hid the split. The row's surplus cell was empty, which some exports produce, so the row was accepted.

**Fix.** A row that is wider than its header is refused if both cells are quantities, and joined by the comma are one too. The number parser decides that, so the check has no grammar of its own.

**Test.** `a_split_number_with_a_sign_a_fraction_or_a_unit_is_refused`.

**Cost.** None.
