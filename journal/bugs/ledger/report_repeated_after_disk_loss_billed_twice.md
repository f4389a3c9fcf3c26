# A claim's report that is repeated as outage water on an empty disk is billed twice

A model tester repeated a report after its device's disk was replaced, got 422 `unknown_claim`, and passed `age_s` as that error suggested (`report_repeated_after_disk_loss_billed_twice`). The ledger billed 3 m³ for 1.5. Commit f040e541 billed it once.

## Cause

A grant's entry has no claim id any more, which would be 8 bytes beside a volume of 2. So the ledger cannot tell that both entries are one delivery.

## What was done

The error and the manual no longer offer `age_s` for a lost claim, and say why. The script still fails, since it passes `age_s` in any case.

| rejected | reason |
| --- | --- |
| Accept an unknown id with a `cycle` that this disk cannot know, as that cycle's grant. | It bills once, and is the best candidate. But unknown ids are refused by decision, and it does not help a client that passes `age_s`. |
| Count outage water once if a grant of its cycle has the same volume. | A valve that doses fixed portions would lose true water. |
| Put the id back into the entry. | Over three times the bytes of a backlog. |

## Test

`known_issue_a_claims_report_that_is_repeated_as_outage_water_on_an_empty_disk_is_billed_twice`.
