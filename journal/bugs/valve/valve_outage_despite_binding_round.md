# The valve controller delivered outage water beside a binding round

Found by a model tester, with a full disk at the agent, and with a wall clock an hour ahead.

**Cause.** A refused submission ended the cycle without a look at the binding round. And the controller waited for its own clock's cycle number, which the agent never reached.

**Fix.** After a refused submission it still waits for the binding round, in which its previous reading counts. The cycle comes from [the agent's time](valve_reboot_delivers_twice.md). Only cycles that it has watched from their start
count toward `--outage-after-s`, so neither a pause nor a step of the time does.

**Test.** `test_no_outage_water_is_delivered_beside_a_binding_round`.

**Cost.** None.
