# Minutes of heavy loss made the next cycle late

A model tester found it on 12 real agents (`heavy_loss_drains_airtime_budget`). After 7 minutes with 70% loss, the next cycle took 92 to 139 s. After one minute of the same loss it took 2 s.

**Cause.** Retransmissions emptied the central devices' airtime budgets. On the medium `ideal`, a queue's delay was computed from the radio's full rate, so no congestion was reported, and repetitions used up the refill.

**Fix.** A queue's delay follows the rate that the budget allows. A binding round that does not end leaves the rest of its cycle to restore [the reserve](../../decisions/airtime-reserve.md), and a backlog expires when the next one starts. The real agents then took 8 s.

**Cost.** A drained device gives a binding round that is over a minute late only a quarter of its refill.

**Test.** `the_cycle_after_minutes_of_heavy_loss_is_on_time` needs waiting clients, without which it passes before the fix too. With them, `nexmoor simulate` of release f040e541 takes 124 s in the same scenario and seed.

**Still open.** After 85% loss on Wi-SUN, the next cycle takes 19 to 61 s, as before.
