# A new configuration reached devices after their outcome (fixed)

A model reader found that 41a4ce1 had loosened `a_dead_site_is_replaced_although_all_other_devices_restart`. With its first assertion it failed: a settled device still listed the dead site.

**Cause.** The flood of a configuration has the lowest priority, and started after the outcome was sent.

**Fix.** It starts while the outcome is certified. That is a head start, and no guarantee of the order.

**Failed attempt.** A flood from the decision on delayed the phases on the `hopping` medium, so that a test's cycle lost its binding round.

**Cost.** The flood shares the radio with the outcome's votes. That was not measured, nor was the fix run on real agents.
