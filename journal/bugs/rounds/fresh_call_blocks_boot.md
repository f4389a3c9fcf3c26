# A `fresh=true` call during the binding iteration delayed a restarted device

Found by a model tester. The restarted device got its allocation after 138 s, and within 3 s if the other client submitted an input instead.

**Cause.** A roll call always has a new basis, which waits for the binding iteration. Leaders [deferred](restart_with_late_input_stalls.md) only records with a new input.

**Fix.** They also defer records that ask for a roll call.

**Test.** `a_fresh_call_keeps_no_restarted_host_from_its_binding_allocation` fails without the fix. In one run of the tester's script on agent processes, the allocation took 3 s.

**Cost.** By the code, the boot's round also counts against the caller's `rounds_per_device`. If that spends its budget, as under a period of a minute, the call waits for the next round. That was not run.
A restarted device that calls `fresh=true` itself before its boot is confirmed still waits, as with its own input.
