# `iterate_update_rule` did not survive a restart of its agent

Found by a model tester on the release binary of 4e73ac9. A restarted device never published its unchanged value again, and the rule got an age of 1.1 s for a value that was 20 s old.

## Cause

The rule compared its value with what it had published, not with what the agent holds. It repeated a delivery unchanged when the agent had none.

## Fix

A step publishes again if the agent lacks the tag. Each delivery's age includes the time since its request.

## Test

The first two tests of `python/tests/test_update_rule.py`. Both failed without the fix.

## Rejected and remaining

Publishing in every step would spend airtime on unchanged values.

## Cost

One more local request in a step whose value is unchanged.
