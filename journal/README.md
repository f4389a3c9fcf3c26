# Journal

Each entry records one design decision: the problem, the options with their figures, and what failed. Figures are those of the code at the time, and an entry about deleted code says so in its first line.
The [manual](../README.md#documentation) describes the present.

## Bugs

Each `bug-NAME.md` records one bug: who found it, how it showed, its cause, the fix with its test and cost, and what failed. A name is that of the script that first showed the bug, or an id such as `K-A1` for one that
earlier entries had recorded. The testers were models. The README lists the [open ones](../README.md#known-issues), [formats-of-0.4](formats-of-0.4.md) the formats that the fixes changed, and [corrections-of-0.4](corrections-of-0.4.md) what they taught.
[earlier-limits](earlier-limits.md) has the ids that are limits or gaps in the tests.

## The protocol

| decision | entries |
| --- | --- |
| How does an input become acknowledged? | [one-log](one-log.md) |
| What keeps traffic from feeding on itself? | [overload](overload.md) |
| How does a long message cross many hops? | [pipelined-items](pipelined-items.md) |
| How does the mesh recover from an outage? | [recovery](recovery.md) |
| Which input wins after a disk is replaced? | [stored-inputs](stored-inputs.md) |
| How is a new disk told from a lost one? | [first-start](first-start.md) |
| How does a new manifest take effect? | [fleet-changes](fleet-changes.md) |
| How are cycles numbered across a change of period? | [cycle-numbers](cycle-numbers.md) |
| How is a sum computed over the whole mesh? | [mesh-wide-sums](mesh-wide-sums.md) |
| How is the mesh partitioned? | [zones](zones.md) |
| Which devices are provably 3-robust? | [robustness](robustness.md) |
| How do subscriptions work? | [pubsub](pubsub.md) |

## Links

| decision | entries |
| --- | --- |
| How are sessions, slots and dead links handled? | [link-sessions-and-slots](link-sessions-and-slots.md) |
| How is loss repaired? | [link-loss-repair](link-loss-repair.md) |
| Which messages get a second copy? | [priorities](priorities.md) |
| How is congestion detected? | [link-congestion](link-congestion.md) |
| How are timeouts and round times predicted? | [link-prediction](link-prediction.md) |

## Algorithms

| decision | entries |
| --- | --- |
| How does an allocation take one phase? | [allocation-in-one-sweep](allocation-in-one-sweep.md), [nested-caps](nested-caps.md) |
| How are error bounds proven? | [reducer-error-bounds](reducer-error-bounds.md) |
| How does an iteration get a label? | [processor-trait](processor-trait.md) |
| How are iterations tuned and predicted? | [neighbor-iterations](neighbor-iterations.md), [iteration-forecast](iteration-forecast.md) |
| How is a linear system solved? | [direct-solver](direct-solver.md), [jacobi](jacobi.md), [block-jacobi](block-jacobi.md) |
| Which solver is the default? | [linear-auto](linear-auto.md) |
| When is a matrix singular? | [singular-within-precision](singular-within-precision.md) |
| Which device holds a row? | [wells](wells.md) |

## The agent and the operator

| decision | entries |
| --- | --- |
| How is the agent structured, and how small is it? | [agent-process](agent-process.md), [footprint](footprint.md) |
| How is its state stored? | [storage](storage.md) |
| What does a client wait for, and what are its limits? | [client-contract](client-contract.md), [api-limits](api-limits.md) |
| Which keys exist? | [keys](keys.md) |
| How are spreadsheets read? | [input-files](input-files.md), [group-names](group-names.md) |
| How is a MODFLOW model imported? | [modflow-import](modflow-import.md) |
| How is each cycle recorded? | [ledger](ledger.md), [ledger-file](ledger-file.md) |
| What does the dashboard draw and claim? | [dashboard](dashboard.md), [dashboard-sources](dashboard-sources.md) |

## Testing

| decision | entries |
| --- | --- |
| How is a mesh simulated? | [simulator](simulator.md), [radio-media](radio-media.md) |
| How do real processes run? | [process-cluster](process-cluster.md), [separate-machines](separate-machines.md) |
| How is corrupt firmware injected? | [firmware-injector](firmware-injector.md) |
| How is a run judged? | [history-checker](history-checker.md), [audit](audit.md) |
| How are faults found? | [fault-search](fault-search.md), [endurance](endurance.md), [protocol-review](protocol-review.md), [library-assumptions](library-assumptions.md) |

## Replaced designs

| design | entries |
| --- | --- |
| The first protocol (0.1.0): a census up a tree of witnesses | [baseline](baseline.md), [rounds](rounds.md), [sites](sites.md), [regions](regions.md), [way-down](way-down.md), [routing](routing.md), [route-probes](route-probes.md), [delivery](delivery.md), [corrupt-devices](corrupt-devices.md), [flooding-attacks](flooding-attacks.md) |
| The second: replicated registers and a council | [replication-and-decisions](replication-and-decisions.md), [replica-placement](replica-placement.md), [defences](defences.md) |
