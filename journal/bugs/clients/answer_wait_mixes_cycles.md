# `answer --wait` printed the stages of different rounds

Found by a model tester on running agents; 4e73ac9 has it too. With `--binding`, it exited with 0 and printed the allocation of a cycle that had ended, beside the current cycle's heads.

## Cause

It waited for one stage after the other, and never read the earlier ones again.

## Fix

It repeats the waits until all stages have one round. After a timeout, it reads all stages once more.

## Test

`crates/nexmoor/tests/agent/commands.rs`: `a_wait_for_all_stages_prints_one_round`.

## Cost

One more request for each stage where the round has changed.
