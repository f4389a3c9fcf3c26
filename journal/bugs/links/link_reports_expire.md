# An hour after a device died, the mesh forgot it for good

The [endurance simulation](../../decisions/endurance.md) found it: with seed 2, 13 of 48 devices were dead, and the quiet cycle 163 had no binding round. The last death was in cycle 140.

**Cause.** A link report expires at its holders after 12 periods, in case a relay has withheld its successor. Its author never dropped it, and no device sends one version to a neighbor twice.
So a failure that lasted was forgotten everywhere but at its ends, and could not be learned again. Every route then led into the dead links and was repaired on the way. In the trace, the first proposer took all 48 devices
for reachable, a roll call heard 2 of 33, and two devices that were cut off led rounds of their own. Earlier tests missed it, since none kept a device dead for over 12 periods and looked at the routes.

**Fix.** The author of a report with failed links signs a new version after 9 periods, which travels to all holders like any other. The report of a dead author still expires.

**Tests.** `resilience::lasting_failures`, on the dead devices of that seed. Without the fix, a cut-off device reports `is_in_contact` after 12 periods, and the busiest device's traffic rises from 100 kB a cycle to 182 to 251 kB.
With it, that traffic stays at 97 to 108 kB.

**Cost.** One signed report in 9 periods from each device with a failed link, along the paths that have met that link. No format changes.
