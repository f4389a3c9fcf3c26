# An epoch could not be planned if few devices remained

Found by two model testers. With at most 8 remaining devices of over 16, `plan --new-epoch --lost` panicked. With a few more, it and later plans were refused because "no two committee members have a common neighbor", although the remaining devices were adjacent.

**Cause.** The two roots share no member. The first took 8 devices, and left the second empty or unable to certify.

**Fix.** If devices are lost or avoided, a second root that cannot certify is omitted, as in a small mesh. Every manifest that could be planned before keeps its committees.

**Test.** `an_epoch_settles_with_too_few_remaining_devices_for_two_roots`, which panicked before. The tester's script passes. Of 240 random sets of lost devices, 123 that have a pair with a common neighbor failed before, and none does now.

**Cost.** Such a mesh has one root until a later plan has more eligible devices.

## Such a mesh replaced no member

A model tester found on 17 running agents that two site members which died 30 s apart made every device `missing`, although three eligible devices were free.

**Cause.** The probes, the sites' reports of suspects and the handling of failed disks each took a single root for a mesh of at most 16 devices, which replaces no member.

**Fix.** They use the device count, as the replacement does.

**Test.** `an_epoch_with_one_root_replaces_failed_site_members`, which failed before. The tester's script passes.
