# A repeated order got a 409, and was then decided

**Fixed.** A model tester found it on running agents.

**Symptom.** An order that was signed offline got a 202 at a cut-off agent. Its repetition at another agent, which held an undecided order of the same version, got a 409. It then took force: a quota of 30 for 2.

**Cause.** `submit_order` refused for any held order of at least that version, decided or not. That contradicts rule D6.

**Fix.** Only a decided order refuses another. Any other is stored, as if it had come from a neighbor, and the decision answers it. Refusing only for a rival of a higher rank was rejected: that rival's agent may be the cut-off one.

**Test.** `an_undecided_order_refuses_no_other_that_a_round_may_still_hold`, on real agents. It fails without the fix. The tester's script passes.

**Cost.** An order below an undecided one gets its 409 with the next decision, not at once, and a 202 with `timeout_s=0`.
