# The forecasts went to a proposer that had failed

Found in the trace of `valley`, 1,000 devices on Wi-SUN, seed 61002, whose first cycle took 26.7 s against 15.9 s in the second.

**Cause.** The first proposer had turned corrupt, and the second had taken over at once. The regions' leaders are too far away to know that, and sent their forecasts, which are never repeated, to the first. The sites waited 12 s for a guess, and the round then needed a phase.

**Fix.** A forecast goes to the proposer that has last asked for the full poll.

**Test.** `the_forecasts_reach_the_successor_of_a_dead_proposer`.
