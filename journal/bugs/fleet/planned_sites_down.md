# A rotation stopped all rounds after planned site members had died

**Found by.** A model tester, on agent processes of 4e73ac9.

**Symptom.** Three members each of two planned sites had died and been replaced. After a rotation no round was decided.

**Cause.** Each manifest starts from its planned committees, whatever has become of their devices.

**Fix.** An agent of a mesh that settles refuses a client's manifest whose council, roots or sites could not start without the absent, suspended and excluded devices, or that would wait for old council members among those. The message names the devices for `plan --avoid`, which keeps them out of the committees. `rotate-key` reads them from the agent, and avoids them if it must. A new operator key is never refused, since a thief could otherwise block it by suspensions.

**Wrong guess.** A round does not show whether a suspended device runs, so one that was still in a committee was taken to. The council keeps a single failed member, and the stall remained. Now only sites and roots count.

**Rejected.** Letting the succession choose repaired sites. Its council must be fixed by the manifest, so the refusal would be needed anyway.

**Test.** `a_plan_whose_sites_are_down_is_refused_until_it_avoids_their_members`, `a_rotation_avoids_the_devices_that_are_down_only_if_its_committees_need_that` and `a_change_that_needs_a_device_which_is_down_is_refused`.

**Cost.** A manifest field, a planner option and a status field. An avoided device joins no committee until the next manifest. Devices that fail after the check are [another bug](K52.md).
