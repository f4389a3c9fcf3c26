# A returning farm kept the previous configuration

**Found** while checking why `mixed` with 250 devices on Wi-SUN, scenario 90836, was late in its first cycle after the faults. With simulation seed 5, 31 devices stayed absent for over a minute after their power had returned.

**Cause.** Two configurations with the same council had been decided during the outage. A neighbor answers a hello with the next decision of its proof, and a proof includes the previous configuration. That answer also displaces the flood of the latest one from the link's slot.
The device asked again only if the decision changed the council, so the farm stayed on the previous configuration. Its former collecting leader confirmed the records, and repeated batches that no storing site accepted any more, until a third configuration was flooded.

**Fix.** A device also asks again if that neighbor's own hello has stated a later configuration. If that hello arrives after the decision, the device still waits for the next test of the link.

With this fix and [two](new_boot_ignores_repeated_poll.md) [others](lagging_relays_drop_command.md), eight simulation seeds of that scenario are at least 99.6% on time. Three of them had 50 to 96% before.

**Cost.** One more hello on such a link.

**Test.** `a_device_that_has_missed_two_configurations_of_one_council_gets_both_when_it_returns`.
