# The check for a usage column refused names and prices

**Found by** a model tester, who planned 25 further columns of caps.csv with f040e541 and with the [new check](usage_heading_ignored.md). `Consumer`, `Usage type`, `Withdrawal permit` and `Price per m3` were refused, also in the next plan of a running mesh.

**Cause.** The check read only the heading, and its stem `consum` matched `Consumer`.

**Fix.** The column must have a cell that begins with a number. A unit after `per` or `/` is no volume, and the stems are `consumed` and `consumpt`.

**What remains.** `Tank (m3)` and `Balance (EUR)` still need an empty `used_m3`. Likewise, `dry_year_head_m` in recharge.csv needs an empty `dry_head_m`. Each error names that remedy.

**Test.** `a_column_of_names_or_prices_is_not_taken_for_the_usage` failed before the fix.
