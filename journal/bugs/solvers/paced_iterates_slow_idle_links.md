# Paced iterates slowed a mesh whose frames do not collide

The script `warm_start_never_reaches_zero` stopped in its set-up after [the pacing of iterates](iteration_stops_rounds.md). `admm` on eight real agents on loopback took over 114 s, against 64 s before.

**Cause.** The pace followed the declared medium, which carries a sixth of its bit rate. The default profile declares collisions, whatever the links are.

**Wrong guess.** By the script's name, the slow round was the one that tends to 0, so a first fix let such an iteration end early. Its test passed without it. The log showed that the daytime round had timed out.

**Fix.** While its links measure no contention, a unit sends at the declared bit rate. That round now takes 73 s, on a busy machine.

**Test.** `links_without_contention_carry_iterates_at_their_bit_rate`.
