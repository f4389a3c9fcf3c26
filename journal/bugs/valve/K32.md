# Two refusals of a claim that stay (K32, K33)

A review of the manual listed both as lost water.

## An agent that starts after the binding round on an old or empty disk (K32)

These two histories leave the same disk, and the same messages at every other device:

1. The device was off from an earlier cycle until after this cycle's binding round.
2. It ran, got the result, granted it, and was then restored from an image of that earlier cycle.

The list of absent devices does not separate them, since an absent device can still get the result. A grant in the first history is a second grant in the other. Only a claim that other devices store before its reply could separate them. That puts 4,000 round trips between the round and the first water of every cycle, and stops a valve whose links fail after the round. The refusal costs one cycle after a boot.

## A claim after a new reading, in some custom allocations (K33)

The agent limits a grant by the latest reading. If the stage's `maximum` is unset or is an upstream value of this device, only a further round can compute that limit. Granting the round's share would deliver water that a newer reading may forbid, and a second binding round is excluded. The claim is refused with its remedy, and stays open to a client that restores the counted reading.

## Tests

`known_issue_an_agent_that_starts_after_the_binding_round_gets_no_water_in_that_cycle` and `known_issue_a_claim_fails_after_a_new_reading_if_its_limit_needs_a_round`.
