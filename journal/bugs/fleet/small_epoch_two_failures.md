# An epoch with one root replaced no member

Found by a model tester on 17 running agents. Three checks took a single root for a small mesh, and now use the device count.
The test is `an_epoch_with_one_root_replaces_failed_site_members`. [The entry on such epochs](epoch_planner_panics.md#such-a-mesh-replaced-no-member) has the details.
