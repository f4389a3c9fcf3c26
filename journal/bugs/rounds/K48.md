# Two to five devices cut off a committee of a sparse mesh (partly open)

**Found by.** The project's own search for cuts, in [an earlier fix](cut_vertex_holds_council.md).

**Symptom.** Rounds stop until a repair or an epoch, although two thirds of the devices are connected. 67 of 105 generated meshes had such a loss.

**Cause.** Placement adds council members greedily and never revises one, tries only the 250 nearest devices, and does not combine cuts.

**Fix.** The planner searches for better committees, and [pins them in the manifest](../../decisions/pinned-committees.md). 29 of those meshes still have such a loss.

**Tests.** `no_five_devices_cut_off_a_committee_of_sparse_meshes_that_allow_another_placement` and `an_uneven_mesh_of_40_survives_each_farm_each_site_and_the_worst_five`.
`known_issue_five_devices_cut_six_council_members_off_a_sparse_mesh` has a mesh in which no council survives.

## Related limits

Each of these has a test that is expected to fail. [A further entry](K49_K53_K60.md) weighs the fixes. Members with full disks [are now replaced](K58.md) without replicas too.

| case | why it stays | test |
| --- | --- | --- |
| Six council members die before one is replaced. | The others cannot tell that from a partition in which those six and five corrupt members decide. | `known_issue_six_council_members_die_before_one_is_replaced` |
| The only holder of a decided table withholds it in a fleet change. | An honest holder that is cut off looks the same, and has the only copy of acknowledged inputs. | `known_issue_a_switch_waits_for_the_only_holder_of_a_decided_table` |
| A corrupt leading proposer splits the votes on an iteration. | A member signs once. A second attempt needs views and locks as for a decision, which was not tried. | `known_issue_a_corrupt_leading_proposer_splits_the_votes_on_an_iteration` |
