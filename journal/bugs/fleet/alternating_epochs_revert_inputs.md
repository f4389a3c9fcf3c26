# Two epochs with opposite lost devices reverted an input

Found by a model tester on 16 running agents. An epoch declared 11 devices lost, and a second one the other 5. The 11 settled on the inputs that the 5 had before the first epoch.

The cause, the fix and the test are those of [the second epoch](second_epoch_reverts_inputs.md). No report knows the first epoch here, so only a rule in the manifest can help. The 5 are now `missing`.
