# The power method does not converge after one pause

**Fixed.** A model tester found it on real agents.

**Symptom.** One device was paused during a `power_method` stage, and the stage ended `not_converged`.

**Cause.** Three steps each threw the converged vector away when that device's unit moved to a stand-in. The new unit published an element that followed from the neighbors heard so far.
Its neighbors, which had no value from the new host yet, updated without that term. And a check that froze the new unit's initial element gave a low Rayleigh quotient (2.54 for 2.88), by which all devices then divided.

**Fix.** A device updates only with a value from every neighbor, and a new unit is silent until it has them, or until the next attempt. Devices divide by the largest quotient so far, since each is a lower bound.

**Failed attempt.** With the first two changes alone, the check's quotient still fell; a trace showed why. The first draft of the test asserted that the partial estimate never falls.
No promise says so, and it still falls for one check. The test asserts the settled value.

**Test.** `a_moved_unit_does_not_restart_the_iteration`. Of 8 seeds, none settled within 200 s of the fault before, and all do in 47 to 60 s. The fix was shown in the simulator only.

**Cost.** Two adjacent devices that restart together lose one attempt.
