# The binding heads are not fetched from a site that boots late

Open. Found by a model tester on 30 real agents. After a binding iteration and one more round, all devices restart, and the collecting site boots about 70 s after the others. Its five members then have the binding heads. The other 25 still replied `no_round` 60 s later, in 2 of 2 runs. 821a470 loses these heads in any power failure.

**Cause,** from reading the code. While the site is off, the others get a binding outcome without the iterated stages. It has no running stage, so `Outcomes::advance_outcomes` treats it as complete and fetches no other.

**No fix was tried.** If such an outcome counted as lacking, every device would fetch for the rest of the cycle whenever the details are lost for good. The site that returns would have to announce its outcome instead.

**Test.** `the_binding_heads_return_with_a_collecting_site_that_boots_late` is expected to fail.

**Since then,** the leader of each other storing site now keeps a copy of the iteration's values ([jacobi-round](../../decisions/jacobi-round.md)).
