# A boot with a wrong clock erased the valve's checkpoint

Found by a model tester on running agents. A device lost power between the roll call and the delivery, and booted an hour behind. Its agent offered the water, and the valve delivered none.

**Cause.** Until its radio joins, an agent's mesh time is its own clock. The controller replaced the previous run's statement by one for that wrong cycle.

**Fix.** The previous statement stays in memory for the whole run. It remains true of all earlier runs, and the run knows its own deliveries.

**Test.** `test_a_reboot_with_a_wrong_mesh_time_keeps_the_checkpoint`, which failed before.

**Cost.** None.
