# A plan after a theft refilled the allotments (`theft_refills_allotment`)

Found by a model tester on real agents. A stolen operator key had removed the allotments. The operator rotated the key and, as the guide advises, retired a device before submitting both.
The report said "state: continues", and every balance settled at its whole allotment. Without the retirement, the stage was `state_lost`, as it should be.

## Cause

An element that the earlier tables lack is either new or lost. The log migration told the two apart by `layout_manifest`: after a change of the layout, it took every missing element as new.
That history covers only the manifest's ancestors, and a thief's manifest is none of them.

## Fix

Each report names the earlier logs whose manifest is not an ancestor, by version and digest. In an epoch, two such reports make every missing element a lost one.

Comparing versions alone needs no new field, but fails in the likeliest history: the operator notices the theft because the thief has taken the version number of an own plan.
Treating every rotation as diverged would lose the state whenever a pending plan adds an allotment.

## Cost

One byte in each report and derivation plan. If one submission both follows a thief's manifest and adds an allotment or a row, that stage is lost although the thief may not have touched it. Submitting the rotation first avoids that.
A rotation that an earlier release has planned lists no ancestors, and is judged as before.

## Test

`plan_history::a_plan_after_that_rotation_does_not_refill_the_allotment_either`.
