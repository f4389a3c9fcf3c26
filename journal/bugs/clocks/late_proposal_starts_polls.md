# A late proposal made the whole council poll the clocks

`a_slow_radio_recovers_under_a_short_period` failed on seeds 31 and 49, after unrelated changes of timing. Seed 31 bound none of seven cycles.

**Cause.** A proposal waited in a queue until its cycle had ended. Each member that refused it suspected its own clock, and asked 16 devices for signed readings. On 50 kbit/s, those polls made the next proposal late too.

**Fix.** Within a round timeout after the proposal's cycle, a member only replies with its time, unless its clocks have jumped. The proposer still polls.

**Cost.** A member whose clock is ahead by just that much polls up to a round timeout later.

**Test.** That one, unchanged. Seed 49 also needed the [fix of the stand-ins](../rounds/stand_ins_repeat_summaries.md). A proposal that is later still starts the polls, as at four members in that seed.
