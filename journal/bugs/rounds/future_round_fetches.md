# A request for a round that does not exist drew a fetch every second

Found by `per_device_jacobi::tolerates_huge_rounds`, in which an honest device sent 418 kB in a cycle, against a limit of 400 kB. It had passed until another fix shifted the simulator's random streams.

**Cause.** A member that gets a request for a later round fetches the decision that it lacks from the request's source. Equal fetches shared one message, but only for one timeout, so a corrupt source kept them at that rate.

**Fix.** An equal fetch backs off exponentially, up to a round's timeout, like every other request. A new decision changes the fetch, which ends the backoff.

**Test.** That test, unchanged. The device now sends 391 kB.

**What remains.** The margin is small, and the fetches were only a part of the traffic. On seeds 2 to 6, which the test does not run, the busiest device, corrupt ones included, sent 340, 587, 775, 311 and 260 kB. Whether an honest one exceeds the limit there was not checked.

**Cost.** If its fetches are lost repeatedly, a lagging member asks that source again up to a round's timeout later.

**Later.** Honest devices exceed the limit in half of the runs, so that test had passed by its seed. `fetches_of_a_round_that_does_not_exist_back_off` now guards the fix; see [marginal-tests](../../decisions/marginal-tests.md).
