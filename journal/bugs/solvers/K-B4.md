# A random 2% could double an iteration's result with a probability of 3e-4

The manual already admitted it. Two quorums of a root of 7 share 3 members. [The review](../../decisions/protocol-review.md#the-size-of-a-root) raised the size to 8, which gives 2e-5.

That changed the first configuration of every manifest of more than 16 devices, so the states and ledgers of 4e73ac9 no longer verified. A model found that while it built fixtures of that release.

## Fix

The manifest has a `placement_version`. Every new plan and rotation sets 1, which selects roots of 8 and [the search for cuts](../rounds/cut_vertex_holds_council.md). An earlier manifest has 0, and keeps its committees.

## Test

The planner's `a_random_2_percent_exceed_the_tolerance_of_a_mesh_wide_committee_with_less_than_1e_4` covers new plans, and the tests on the 40-device fixture of 4e73ac9 cover earlier ones.

## Cost

A field of manifest format 4. A mesh keeps the former risk until its next manifest.
