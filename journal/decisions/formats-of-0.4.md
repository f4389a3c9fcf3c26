# Changing signed formats without a new log

Work after 4e73ac9 had added fields to `Proposal`, `Entry` and the stored state, raised the root's size from 7 to 8, and changed the meaning of the setting `valid_ranges`, all without a version. No test noticed, since there were no
fixtures of 4e73ac9. Its states would have read as damaged, its ledgers would not have verified, and `min_head_m` in wells.csv would have been ignored.

| option | judgment |
| --- | --- |
| Freeze the old types, and start with a succession, as after 7fad743. | A second verifier for the ledger, and an upgrade that needs a quorum of the planned committees. |
| **Keep the signed bytes while new fields have their defaults.** | Chosen. The log continues, and one decoder reads both. |

Postcard has no optional fields, but an `Option` is a tag of 0 or 1, so a third variant can carry an extension (`wire/extension.rs`). An `Option` also decodes as a list of at most one. A table appends its new columns only when they change.
The first committees follow from the manifest by code, so their placement is a format too: only new plans get the root of 8. The range of a row became the setting `row_ranges`, and the three released tests of the wells' ranges,
which had been rewritten for it, are back beside the new ones.

The same work had tuned the links' redundant copies. That only saved airtime, every test passes without it, and it was dropped.
