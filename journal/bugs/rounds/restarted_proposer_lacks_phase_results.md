# A restarted proposer waited for results that its site already held

`a_restarted_proposer_confirms_boots_before_it_has_recomputed_the_latest_round` restarts the proposer and a computing leader. The mesh settled after 5.96 s, against a limit of 5.31 s.

## Cause

The proposer asked the computing leader for the aggregates of two earlier rounds. That leader's signers answered with the phase results, which ended its work, and it told the proposer nothing.
The proposer got them from another site after a phase timeout, 2.8 s later. It then released both rounds while the council voted on the new one.

It also waited for further notices until 1 s after the last summary had *arrived*. That second covers devices that connect after a batch has *closed*, and the summary had already taken 0.7 to 1.2 s.

## Fix

A leader whose phase ends while it certifies the aggregate sends the proposer the results that its request lacked (`pipeline/region/reducer.rs`).
The wait for notices starts one crossing time after the batch has closed, if that precedes the summary's arrival. A group of restarts in a mesh of several regions keeps its longer wait (`pipeline/root/drafting.rs`).

| 48 radio streams | mean | over the limit | default stream |
| --- | --- | --- | --- |
| before | 4.67 s | 7 | 5.96 s |
| results passed on | 4.41 s | 3 or 4 | 5.32 s |
| and the earlier wait | 4.24 s | 2 | 4.3 s |

Streams 26 and 37 still take 6.3 and 5.8 s, which is not traced. The test is unchanged.
