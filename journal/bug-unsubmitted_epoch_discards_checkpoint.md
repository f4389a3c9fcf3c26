# An unsubmitted epoch turns the next one into a recovery (open)

Found by a model tester on running agents. An epoch that lost 5 of 12 devices was never submitted, and a later one lost 5 others. Those were `missing`, although 7 intact members held the checkpoint.

It is a cost of [`formerly_lost`](bug-second_epoch_reverts_inputs.md), which the planner also records for an epoch that never ran.

The cause is from reading the code. No fix was tried, for lack of time, and there is no test.
