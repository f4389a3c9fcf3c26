# A binding round could not run again after its sites had changed

**Fixed in the simulator.** A model found it while looking for [the stalled rerun](binding_rerun_stalls.md).

**Symptom.** Later rounds replace site members, the whole mesh loses power, and one more member fails. In 5 of 369 simulated cases the binding answers took 96 s or more, or never returned, although the latest round had settled within 22 s.

**Cause.** Only the sites of the binding round's own configuration can certify its phases. Three rules disagreed with that, by the traces and by reading:

- A replaced member gave up its region one round later, so the former sites lacked signers.
- After a round that kept the basis, a member certified phases with its current site, and the root dropped those aggregates in silence.
- A member of both the former and the current collecting site certified the outcome with the former one, whose other members were gone.

**Fix.** A member serves the binding round's configuration too. Phases use that one, and the outcome of any earlier round prefers the current one. The slowest of 368 such cases then took 36 s.

**Test.** `replaced_members_serve_an_earlier_binding_round_after_their_restart` fails without the fix. Scripted cases for the other two rules passed without it too, and were dropped.

**Wrong guesses.** 493 power failures without earlier replacements showed no stall. One run on 40 real agents passed both with and without the fix, so processes have not shown this bug.

**Cost.** A replaced member keeps its role until the next binding round.
