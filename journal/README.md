# Journal

Each entry records one design decision: the problem, the options with their figures, and what failed. Figures are those of the code at the time, and an entry about deleted code says so in its first line.
The [manual](../README.md#documentation) describes the present.

## Bugs

[bugs/](bugs/README.md) has one entry for each bug, by component. The manual lists the [open ones](../docs/known-issues.md), [formats-of-0.4](decisions/formats-of-0.4.md) the formats that the fixes changed, and [corrections-of-0.4](decisions/corrections-of-0.4.md) what they taught.
[earlier-limits](decisions/earlier-limits.md) has the ids that are limits or gaps in the tests.

## The protocol

| decision | entries |
| --- | --- |
| How does an input become acknowledged? | [one-log](decisions/one-log.md) |
| How is the round laid out? | [round-layouts](decisions/round-layouts.md), [link-limits](decisions/link-limits.md), [late-cycles](decisions/late-cycles.md) |
| How do the records reach a region's summary? | [shards](decisions/shards.md) |
| How does a reading reach the root sooner? | [way-up](decisions/way-up.md) |
| Where does a cycle's time go? | [time-table](decisions/time-table.md) |
| Which cases still miss their targets? | [where-the-round-stands](decisions/where-the-round-stands.md) |
| Why is the first cycle slow? | [first-cycle](decisions/first-cycle.md), [cold-starts](decisions/cold-starts.md), [relay-contention](decisions/relay-contention.md), [failures-at-the-first-window](decisions/failures-at-the-first-window.md) |
| Why is one region late in the first cycle? | [stragglers](decisions/stragglers.md) |
| When does a device sign and send a record? | [submitter](decisions/submitter.md) |
| What else used the radio during the binding round? | [binding-round-airtime](decisions/binding-round-airtime.md) |
| How does the result reach the devices? | [outcomes](decisions/outcomes.md), [descent](decisions/descent.md), [way-down-bytes](decisions/way-down-bytes.md) |
| What does the center do between the summaries and the decision? | [center](decisions/center.md), [proposer-state-machines](decisions/proposer-state-machines.md) |
| How are certificates signed? | [aggregated-certificates](decisions/aggregated-certificates.md) |
| How soon is a dead leader or relay found? | [failure-detector](decisions/failure-detector.md) |
| How does a cycle keep its deadline while devices fail? | [deadline-under-faults](decisions/deadline-under-faults.md) |
| What keeps traffic from feeding on itself? | [overload](decisions/overload.md) |
| How does a long message cross many hops? | [pipelined-items](decisions/pipelined-items.md) |
| How does the mesh recover from an outage? | [recovery](decisions/recovery.md) |
| Why does a recovery take one round? | [recovery-rounds](decisions/recovery-rounds.md) |
| Which input wins after a disk is replaced? | [stored-inputs](decisions/stored-inputs.md) |
| How is a new disk told from a lost one? | [first-start](decisions/first-start.md), [late-members](decisions/late-members.md), [pinned-committees](decisions/pinned-committees.md) |
| How does a new manifest take effect? | [fleet-changes](decisions/fleet-changes.md) |
| How are cycles numbered across a change of period? | [cycle-numbers](decisions/cycle-numbers.md) |
| How is a sum computed over the whole mesh? | [mesh-wide-sums](decisions/mesh-wide-sums.md) |
| How is the mesh partitioned? | [zones](decisions/zones.md) |
| Where do shards and their sites lie? | [site-placement](decisions/site-placement.md) |
| What happens when failed links cut the center? | [relocation](decisions/relocation.md) |
| Which devices are provably 3-robust? | [robustness](decisions/robustness.md) |
| How do subscriptions work? | [pubsub](decisions/pubsub.md) |
| What happens to an input that cannot count? | [input-losses](decisions/input-losses.md) |
| How old is an input? | [input-ages](decisions/input-ages.md), [corrected-input-dates](decisions/corrected-input-dates.md), [timely-records](decisions/timely-records.md), [measured-steps](decisions/measured-steps.md) |
| How does an operator change a value? | [operator-commands](decisions/operator-commands.md) |
| How is a plan judged against the running manifest? | [plan-descent](decisions/plan-descent.md), [operator-histories](decisions/operator-histories.md) |
| Which changes need an epoch? | [epoch-by-refusal](decisions/epoch-by-refusal.md) |
| How is a format changed? | [format-versions](decisions/format-versions.md) |
| What sustains a collapse under lasting faults? | [repair-traffic](decisions/repair-traffic.md), [link-state](decisions/link-state.md), [record-traffic](decisions/record-traffic.md), [small-mesh-recovery](decisions/small-mesh-recovery.md), [outage-of-all-sites](decisions/outage-of-all-sites.md) |
| How long does a region wait for a late shard? | [cutoffs](decisions/cutoffs.md) |
| How does a round between two full polls check its quorum? | [presence-sample](decisions/presence-sample.md) |
| How does the binding round keep its airtime? | [airtime-reserve](decisions/airtime-reserve.md) |
| Why does congestion end with its cause? | [metastable-failures](decisions/metastable-failures.md) |

## Links

| decision | entries |
| --- | --- |
| How are sessions, slots and dead links handled? | [link-sessions-and-slots](decisions/link-sessions-and-slots.md) |
| How is loss repaired? | [link-loss-repair](decisions/link-loss-repair.md) |
| Which messages get a second copy? | [priorities](decisions/priorities.md) |
| How is congestion detected? | [link-congestion](decisions/link-congestion.md) |
| Where does a hop's time go? | [link-recovery](decisions/link-recovery.md) |
| How are timeouts and round times predicted? | [link-prediction](decisions/link-prediction.md) |
| When does a link acknowledge under MAC retries? | [lazy-acknowledgments](decisions/lazy-acknowledgments.md) |
| What if the declared MAC retries do not take place? | [missing-retries](decisions/missing-retries.md) |
| Who is asked to sign, and who repeats a request? | [calls-and-signers](decisions/calls-and-signers.md) |
| What does a hop cost in the sharded round? | [hop-costs](decisions/hop-costs.md) |
| What do the link's acknowledgments cost? | [link-acknowledgments](decisions/link-acknowledgments.md) |
| How are hidden terminals handled? | [hidden-terminals](decisions/hidden-terminals.md) |
| When does a route avoid a link? | [poor-links](decisions/poor-links.md) |

## Algorithms

| decision | entries |
| --- | --- |
| How does a round take no phase? | [speculation](decisions/speculation.md) |
| How does an allocation take one phase? | [allocation-in-one-sweep](decisions/allocation-in-one-sweep.md), [nested-caps](decisions/nested-caps.md) |
| How are error bounds proven? | [reducer-error-bounds](decisions/reducer-error-bounds.md) |
| How does an iteration get a label? | [processor-trait](decisions/processor-trait.md) |
| How are iterations tuned and predicted? | [neighbor-iterations](decisions/neighbor-iterations.md), [iteration-forecast](decisions/iteration-forecast.md) |
| How is a linear system solved? | [direct-solver](decisions/direct-solver.md), [jacobi](decisions/jacobi.md), [block-jacobi](decisions/block-jacobi.md), [jacobi-round](decisions/jacobi-round.md) |
| Which solver is the default? | [linear-auto](decisions/linear-auto.md) |
| When is a matrix singular? | [singular-within-precision](decisions/singular-within-precision.md) |
| Where is the state between cycles? | [state-between-cycles](decisions/state-between-cycles.md), [state-across-losses](decisions/state-across-losses.md), [state-time](decisions/state-time.md) |
| Which device holds a row? | [wells](decisions/wells.md) |

## The agent and the operator

| decision | entries |
| --- | --- |
| How is the agent structured, and how small is it? | [agent-process](decisions/agent-process.md), [footprint](decisions/footprint.md), [device-budget](decisions/device-budget.md) |
| How is its state stored? | [storage](decisions/storage.md) |
| What does a client wait for, and what are its limits? | [client-contract](decisions/client-contract.md), [api-limits](decisions/api-limits.md) |
| How is the software upgraded? | [staged-upgrades](decisions/staged-upgrades.md), [outdated-releases](decisions/outdated-releases.md) |
| Which keys exist? | [keys](decisions/keys.md) |
| How are spreadsheets read? | [input-files](decisions/input-files.md), [group-names](decisions/group-names.md) |
| How is a MODFLOW model imported? | [modflow-import](decisions/modflow-import.md) |
| How is each cycle recorded? | [ledger](decisions/ledger.md), [ledger-file](decisions/ledger-file.md) |
| What does the dashboard draw and claim? | [dashboard](decisions/dashboard.md), [dashboard-sources](decisions/dashboard-sources.md) |
| How does the office see the mesh, and explain a late cycle? | [health](decisions/health.md), [cycle-outcome](decisions/cycle-outcome.md) |
| What is a repeater, and which links does `plan` suggest? | [repeaters](decisions/repeaters.md) |
| How do results reach an MQTT broker? | [mqtt](decisions/mqtt.md) |
| How is water claimed, reported and billed? | [claims-and-reports](decisions/claims-and-reports.md), [report-batches](decisions/report-batches.md), [batch-signatures](decisions/batch-signatures.md), [billing](decisions/billing.md), [ledger-seasons](decisions/ledger-seasons.md), [standby-copies](decisions/standby-copies.md), [catch-up](decisions/catch-up.md), [full-size-billing](decisions/full-size-billing.md) |
| Which ambiguous files are refused? | [refusing-to-guess](decisions/refusing-to-guess.md) |
| Which surveyed links are kept? | [survey-pruning](decisions/survey-pruning.md) |

## Testing

| decision | entries |
| --- | --- |
| How is a mesh simulated? | [simulator](decisions/simulator.md), [radio-media](decisions/radio-media.md) |
| How do real processes run? | [process-cluster](decisions/process-cluster.md), [separate-machines](decisions/separate-machines.md) |
| How is corrupt firmware injected? | [firmware-injector](decisions/firmware-injector.md) |
| How is a run judged? | [history-checker](decisions/history-checker.md), [audit](decisions/audit.md) |
| Does the manual suffice for a deployment? | [manual-trial](decisions/manual-trial.md) |
| How are faults found? | [fault-search](decisions/fault-search.md), [endurance](decisions/endurance.md), [protocol-review](decisions/protocol-review.md), [library-assumptions](decisions/library-assumptions.md) |
| What did a late answer wait for? | [named-timers](decisions/named-timers.md) |
| How is a round's critical path traced? | [round-account](decisions/round-account.md) |
| Does a test exercise its fault, on any random stream? | [scripted-edits](decisions/scripted-edits.md), [marginal-tests](decisions/marginal-tests.md), [marginal-tests-of-the-round](decisions/marginal-tests-of-the-round.md), [restored-checks](decisions/restored-checks.md), [second-reading-of-state-and-input-tests](decisions/second-reading-of-state-and-input-tests.md) |

## Replaced designs

| design | entries |
| --- | --- |
| The first protocol (0.1.0): a census up a tree of witnesses | [baseline](decisions/baseline.md), [rounds](decisions/rounds.md), [sites](decisions/sites.md), [regions](decisions/regions.md), [way-down](decisions/way-down.md), [routing](decisions/routing.md), [route-probes](decisions/route-probes.md), [delivery](decisions/delivery.md), [corrupt-devices](decisions/corrupt-devices.md), [flooding-attacks](decisions/flooding-attacks.md) |
| The second: replicated registers and a council | [replication-and-decisions](decisions/replication-and-decisions.md), [replica-placement](decisions/replica-placement.md), [defences](decisions/defences.md) |
