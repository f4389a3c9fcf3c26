# An allotment stayed stopped after later resets

Found by a model tester on running agents (`allotment_stays_stopped_after_resets`). Clocks that were ahead were corrected across a reset. The allocation stayed `clock_behind_state` through every later reset.

**Cause.** The stage compared only the two cycles of the step, and its state never advanced.

**Fix.** A group no longer counts once the round is in a period after both cycles. Its usage is then 0, whichever clocks were right.

**Test.** `an_allotment_resumes_at_the_first_reset_after_the_time_of_its_state`.

**Cost.** None.
