# A refusal of a claim that stays (K32)

A review of the manual listed it as lost water.

## An agent that starts after the binding round on an old or empty disk (K32)

These two histories leave the same disk, and the same messages at every other device:

1. The device was off from an earlier cycle until after this cycle's binding round.
2. It ran, got the result, granted it, and was then restored from an image of that earlier cycle.

The list of absent devices does not separate them, since an absent device can still get the result. A grant in the first history is a second grant in the other. Only a claim that other devices store before its reply could separate them. That puts 4,000 round trips between the round and the first water of every cycle, and stops a valve whose links fail after the round. The refusal costs one cycle after a boot.

## Test

`known_issue_an_agent_that_starts_after_the_binding_round_gets_no_water_in_that_cycle`. A second refusal of that review [is fixed](K33.md).
