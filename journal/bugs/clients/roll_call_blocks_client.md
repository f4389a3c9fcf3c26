# A roll call without a round blocked waiting clients until the next cycle

The [fault search](../../decisions/fault-search.md) found it in seed 4004802: an input counted after 97 s.

**Cause.** A leader closes no batch for a waiting client while it has a roll call, since that would delay the round. A corrupt proposer had asked for a roll call and proposed nothing, so the roll call never ended.

**Fix.** A closed roll call holds back that batch only until a round timeout after its end.

**Test.** `a_roll_call_without_a_round_does_not_block_a_waiting_client`, which fails without the fix. It was not run on real agents.

**Cost.** A roll call whose round is not proposed within a round timeout can get a further batch.
