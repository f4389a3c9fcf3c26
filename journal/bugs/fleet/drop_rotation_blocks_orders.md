# After `--drop-parameters`, no order could be signed

Found by a model tester on running agents. It is a regression of [the first fix for a high version](drop_keeps_high_version.md). A stolen daily key set the quota with version 2⁶². After the rotation, `set-parameter` and `suspend` failed for good.

## Cause

The floor rose to 2⁴³ above that version, and the clients sign at most 2⁶² plus the Unix time in milliseconds.

## Fix

Only versions up to 2⁶¹ raise the floor. The devices delete the higher ones at the switch.

## Test

`no_version_of_a_stolen_key_raises_the_floor_past_the_plausible_ones`.

## Cost

None.
