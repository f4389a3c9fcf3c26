# A corrupt site leader could misstate when the inputs were fixed

**Found by** a model's review of the protocol. It stayed open, since a check would have made every round depend on the signers' clocks.

**Cause.** The signers of a summary took its time from the leader, and checked it only with a `max_input_age`.

**Fix.** The [mesh time](../clocks/minority_clock_ahead_stops_rounds.md) now converges, so the check is safe. A member signs a summary only within two round timeouts of its time, and otherwise refuses with its own.
An honest leader builds an uncertified summary again after that long. Roots and the council refuse a summary that is several periods off.

**Test.** `a_site_signs_no_summary_with_a_false_time` asks for a true time and for two that are 100 s off. Before the fix, the first false one was signed. The script of a corrupt leader exists only in the simulator.

**Cost.** `inputs_fixed_unix_s` can still be off by two round timeouts, 18 s on a grid of 16 devices.
