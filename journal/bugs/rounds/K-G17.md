# The audit could not detect one of its planted faults

**Symptom.** In one run, `check_window_inputs` did not report the planted fault "an input misses its binding round", which failed the audit.

**Cause.** The fault added a lost write after each real one. Under load, every device's counted input can be from after the window, and then no input of the window is missing. So the fault was not always a violation.

**First attempt.** Setting every serial of every round to 0 was always detected, but so it would be by a much weaker check.

**Fix.** `drop_last_window_input` changes one device in one binding round: it counts that device's last but one input of the window. That is the smallest violation that the check must find. The audit runs it every time.

**Cost.** None.
