# The second reading of the changed tests of the state and the inputs

A model that had written neither change compared each test with its former version. The commits are f5d57a53, abb7cb72 to a80c27ca, and b7b73701. None had to be restored.

| test | verdict |
| --- | --- |
| the replay without a retired device | As strict. Its expected heads now read `upstream_scale`, which gives the same values. |
| the outage after a backward step | Stricter: it adds a pause. |
| the late commit | Stricter: it adds a blackout, and requires settled answers. The case that still fails is a known issue. |
| the region that fails before its backup | The contract has changed: the state continues only with consent, since the inputs were a guess. The values must still be exact. The check of the allocation's label is gone, but settled heads imply it. |
| `operator_histories`, whose first plan records its time | No assertion changed, but its workload is easier: clocks that are behind now precede the plan, and may be set in an outage. Accepted, since `nexmoor plan` records that time too. The other case is a listed known issue, and `an_outage_does_not_pass_for_the_correction_of_a_backward_step` requires the opposite of the former behavior. |
| the unit tests of `StateTime` | As strict. The helper states a skipped cycle as a measured step, and a new test covers a gap without one. |
| `every 240s`, `every 600s` | The same schedules. |
| the ignored reading of a wiped device | As strict for the promise, which holds from the next reading on. The former test also forbade an input that was acknowledged before the command. Its scenario remains in `a_wiped_device_replaces_an_ignored_reading_after_its_first_round`. |
| the claim through an upstream stage | Stricter: it checks the volume. |
| the newer input without a known limit | The same assertions, on a stage that still has no limit. |
| the dry cells, in Python | It drops the 40 settled steps only where the heads now stay partial, and fails if none has settled. It models the product's rule, which `heads_that_have_been_dry_stay_partial_until_the_operator_sets_them` tests. |
| the reset that may mean months | Stricter: two more refusals. |
| the two tests of `measured_ages.rs` | Unchanged bodies. |
| four tests of `expiry.rs` | They had pinned an early expiry, and now require the true lifetime. Every backward case is unchanged. |
| the early answer under clocks that are ahead (not listed by its author) | The same fault at the same time, and a second case. |
