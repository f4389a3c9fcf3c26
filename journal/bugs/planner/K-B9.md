# A misspelled group that does not resemble the capped one escapes its cap

Known from the manual.

**Why it stays.** nodes.csv has the farms `Hollow Creek` and `HC`, and caps.csv caps the first. In one district `HC` abbreviates it, and in another it is a farm without a cap. The files are the same, and the outcomes must differ.
The only rule that ends it is to require a row, with `none`, for every group. That refuses every correct caps.csv that caps only some farms, which the manual allows and 0.3.0 read correctly. Markers of a missing value
are [now refused](caps_missing_marker.md).

**Test.** `known_issue_an_unlike_misspelling_of_a_capped_group_is_accepted`, expected to fail.

**Closed.** Every group of a capped column now needs a row; see [refusing to guess](../../decisions/refusing-to-guess.md).
