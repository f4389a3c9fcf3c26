# The proposer as state machines

## Problem

`RootLeader` mixed five jobs in one struct with 12 flags: when a round starts, who leads, how long it waits for the regions, the endorsement and the council's votes. Every function took the whole `Runtime`, so none had a unit test.

## Decision

| machine | decides | states |
| --- | --- | --- |
| `Scheduler` | when a round starts | `Idle`, `Planned` |
| `Turns` | who leads | `Isolated`, `Ranked` |
| `Gathering` | how long a round waits | the times of its milestones |
| `Proposer` | the ballot and its view | `Follower`, `Preparing`, `Committing` |

Each takes the `Environment`, for the time and the named timers, and a plain context. It returns actions, and has no access to the transport or the store. `leader.rs`, `drafting.rs` and `ballots.rs` build the contexts and carry out the actions.

The scheduler sees two priorities in place of six trigger levels, and one budget with two burst sizes in place of two budgets. The second budget differed only in its cap.

## What stayed, and why

| option | verdict |
| --- | --- |
| Delete the notices. | Not tried. A record that misses its batch otherwise costs a whole second round, and a notice is the only way in which the root learns of it in time. |
| A `Proposing` state in `Proposer`. | Rejected. A new draft is endorsed while the council still votes on a stuck candidate, so the two overlap. |
| Build `Gathering` on `Aggregator`. | Rejected. `Aggregator` has one fixed deadline, while the root's follows the time at which a quorum arrived. It would have held only the set of unheard regions. |
| Delete the limit on unproductive rounds. | Rejected. It is a member's defense against a corrupt proposer, so the proposer's own budget cannot replace it. |

The aim was fewer lines. The split removed the rerun driver and one budget, but the contexts and actions cost more than that, and the unit tests came on top.

## A test that measured noise

`the_first_restart_beyond_the_airtime_budget_waits_only_for_others` took the first restart that was a second slower than the first one for the postponed one. That restart waits about one second more than the others, and they vary by as much, so the test failed on 5 of 12 streams.
It now recognizes the postponed restart by the expiry of `Timer::RoundAdmission`, with the same limit.
