# Busy clients stopped the binding rounds

A model tester found it on 24 real agents (`busy_clients_stop_binding_rounds`; also K85). With about one waiting submission a second and a period of 60 s, the proposer's airtime budget was empty after 7 to 11 minutes, and up to five cycles in a row had no water.

**Cause.** The budget only shifted the start of an extra round and never refused one. Records, receipts and chunks for the signers had no limit at the leader, and all of it could use the airtime that the binding round needed.

**Fix.** [A reserve](../../decisions/airtime-reserve.md) for the binding rounds. No extra round or batch starts without airtime beyond it, and the leader's receipts then ask the devices to hold their readings until shortly before the window ends. A further reading from after the window waits for the scheduled outcome in every mesh with replicas.

Six of 12 simulated seeds still had a cycle of 31 to 39 s. [Three further rules](../../decisions/airtime-reserve.md#extra-rounds-beside-the-binding-round) keep extra rounds away from the binding one.

**Cost.** While the budget is spent, waiting clients get their 200 only with the binding round. A corrupt leader can feign the pause, which delays a device's readings until the next window's end. A receipt is one byte longer.

**Test.** `busy_clients_delay_no_binding_round` and `saturating_traffic_leaves_the_reserve_to_the_binding_round`.

**Still open.** `rounds_per_device` still holds a client back although airtime is spare (K85).
