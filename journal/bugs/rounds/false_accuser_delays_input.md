# One false accuser delayed its neighbors' inputs until the next cycle

The [fault search](../../decisions/fault-search.md) found it in seed 4018365: a stored input, for which no client waited, counted after 85 s.

**Cause.** The new input of an accused device started no round, to save the airtime that corrupt firmware would spend. One accusation sufficed, although it excludes nobody.

**Fix.** That holds only for a device that is also excluded or unreachable.

**Test.** `one_false_accuser_does_not_delay_an_input_until_the_next_cycle`, which fails without the fix. It was not run on real agents.

**Cost.** A corrupt device with one accuser and a working link can start rounds with its inputs, as one without an accuser can.
