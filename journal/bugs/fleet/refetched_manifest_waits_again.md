# Devices that had run a manifest waited for its switch again

**Found by** a model tester, with the script `full_disks_wait_for_switch_again`. Five of six devices had full disks, and [ran a manifest from memory](K57.md). After a blackout the mesh settled in 59 s on the default radio, instead of 3 s.

**Cause.** Each of them fetched the manifest again, and then waited for the activation delay or for two switched neighbors, like a device that had never run it.
That wait keeps the former log running until all devices are ready. A device that has left that log takes no part in it, so the wait only prolonged the outage.

**Fix.** A device whose stored state is of that manifest or a later one switches as soon as it has the manifest. The same holds after the manifest's file was damaged.

**Test.** `agents_that_have_run_an_unstored_manifest_return_to_it_without_the_activation_delay`.

**What remains.** If a further manifest is spreading at the restart, the neighbors offer only that one, and the device waits for its switch.
