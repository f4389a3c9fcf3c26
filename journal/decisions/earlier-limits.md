# Limits and gaps in the tests that 0.3.0 had recorded

A model found these by reading the project's records. They are limits, assumptions or missing tests, so they have no `bug-K-ID.md`. The state is by reading the code, the tests and the manual; nothing was run.

| id | limit or gap | state |
| --- | --- | --- |
| K-A12 | Settings and operator actions drop acknowledged inputs: `input_replicas = 0` with a lost disk, `absence_timeout`, `max_input_age`, suspension, `--replace`, another workflow, a rollback. | Stated in [the first guarantee](../../docs/reference/guarantees.md#1-an-acknowledged-input-is-saved-and-every-later-settled-answer-reflects-it) and the [rollback's steps](../../docs/guides/keys.md#rolling-back-to-010). |
| K-B16 | A false input within the limits counts. Small meshes and chains may tolerate no corrupt member. | Stated in the README's limits. The test is `a_false_input_within_limits_changes_only_that_contribution`. |
| K-C1 | The recovery key cannot be replaced. After 0.1.0, the device keys derive from it. | Stated in [Keys](../../docs/guides/keys.md). |
| K-C2 | Each device that a stolen operator key has retired or disconnected needs a visit. | Stated in the [steps after a theft](../../docs/guides/keys.md#after-a-theft). |
| K-C3 | The API has no TLS, and without a token every local program may submit. | [Stated](../../docs/reference/api.md#access-and-limits). |
| K-C4 | The dashboard has no token. | [Stated](../../docs/guides/dashboard.md). It listens on loopback only. |
| K-C9 | Former keys work until the switch. Digests have 160 bits. The keys of a test cluster on several machines derive from its seed. | An agent that has the new manifest now [refuses a former key's values](../../docs/guides/keys.md#rotation). The rest is unchanged. |
| K-D13 | No round is decided until `nexmoor start`. | [Intended](first-start.md), since such a disk looks like a lost one. The tests are `a_plan_without_tokens_starts_only_after_init` and `a_token_in_a_read_only_directory_counts_only_once_it_is_moved`. |
| K-D15 | A stage stays partial beyond its method's range, and `gradient_descent` always. | [Iterations](../../docs/reference/iterations.md) states the sizes, and Jacobi on a stiff system is [a known issue](../bugs/solvers/K-E4.md). Rough right-hand sides, tiny shares and many cap groups were not checked again. |
| K-D17 | Rounds stop after the loss of six council members, and are partial without any site of a region. | Stated in the README. The remedies are a new epoch and a suspension. |
| K-F1 | The busiest device exceeds its traffic target. | In the [tables](../../docs/performance.md), `valley` now meets its 300 kB, and `field` still misses its 900 kB. |
| K-F2 | `valley` with `direct` misses its time targets, and a submission its goal for the p99 latency. | The tables still show those misses. |
| K-F3 | Memory, CPU time and heap are not measured at 4,000 devices. | The [targets](../../docs/performance.md#targets) mark what is not measured. |
| K-F4 | The default third stage is mostly a direct solve, not Jacobi. | [Intended](linear-auto.md). `method = "jacobi"` selects it, and [can miss the deadline](../bugs/solvers/K-E4.md). |
| K-G3 | The fault search allows 150 s on other radios, with `jacobi` and under corrupt firmware. It never selects Jacobi on `steady` or a grid, accepts `no_contributors`, and checks seeds without a quorum for safety only. | Unchanged. It now also requires the binding answers, except those of [an interrupted iteration](../bugs/solvers/binding_iteration_lost.md). |
| K-G4 | It ignores two rules of order for late binding answers, drops a suspension that no device can take, and checks tolerances only on the planned committees. | Unchanged. |
| K-G5 | CI runs 30 search seeds, one or two seeds of each firmware mode, and a short audit of 12 devices. | Unchanged. The [longer searches](fault-search.md#the-last-runs-before-040) did not reach 20,000 seeds on the last commit. |
| K-G7 | No traffic limit applies under `pubsub_flood`, nor to a flooder in the cycle after its repair. | Unchanged; see [K-C7](../bugs/clients/K-C7.md). |
| K-G11 | The test of a corrupt first proposer bounds only the mean delay of each cycle's first device. The test of a short period accepts 10 to 79 recorded cycles. The overload test has 96 devices. | The first two are unchanged, and the third was not checked. |
| K-G13 | Slow tests are ignored, so CI never runs them: the soak of 1,000 cycles, the heap at 4,000 devices, and all graphs of seven nodes. | Still ignored, as are now the endurance test of 2,000 cycles, every loss in generated meshes, and the expected failure at 40,000 devices. |
| K-G14 | The audit has no wrong clocks, new epoch, `input_replicas = 0` or loss of the council's quorum, and its author wrote fixes. | Its [entry](audit.md) still says so. |
| K-G15 | The models check no liveness and no change of committees or manifests. `check` judges one manifest of the irrigation workflow. | A [fourth model](../../docs/internals/protocol.md#model-checking) now covers successions and epochs. `check` has the same scope. |
| K-G16 | Never tested: a real power cut, a failing `fdatasync`, a suspended machine, real radios, an adaptive attacker, clock drift, and the log on separate machines or ns-3. | All figures still come from a radio model without clock drift, and [storage](storage.md) still lists the first two. The others were not checked again. |
