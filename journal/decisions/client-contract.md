# The client's side of acknowledgments and binding rounds

> The timings describe deleted code: the replicated registers, succeeded by [one-log.md](one-log.md).

An acknowledgment now takes a quorum's signatures and not one local write, and a cycle has one binding round. This entry records how the API,
the testbed's clients and the valve example carry that. Figures are from release builds on a 32-core AMD EPYC virtual machine that ran other work (load 10 to 17).

## How long a submission waits

| option | result |
| --- | --- |
| a round's timeout, without a cap | It grows with the mesh's radius, and clients of 0.1.0 give up after 35 s. They would report "no reply" for a stored value. |
| the same, capped at 25 s | That is about 3 s on four devices with a fast radio, and a parameter just after a manifest switch got a 202 in 3 of 5 test runs. |
| the same, from 10 to 25 s | Chosen. 10 s is also the target for an acknowledgment. |
| a separate `wait=false` beside `timeout_s` | Dropped: `timeout_s=0` already says it. That path arms no acknowledgment timer, since tokio rounds a deadline up to its 1 ms tick. |

64 clients at one agent of three, `submit_load HOST:PORT 64 4 MODE`, default radio profile:

| reply | inputs a second | p50 |
| --- | --- | --- |
| 0.1.0, after the local write | 35,000 to 45,000 | 1.3 to 1.7 ms |
| 202, after the local write | 33,000 and 34,000 with writes of 0.3 ms; 13,000 to 24,000 while the machine was busier | 1.8 to 4.3 ms |
| 200, after the quorum | 250 (57 with 16 devices) | 240 ms |

The HTTP thread is the limit in both releases, at 95% of a core. It now takes 29 µs a request and took 21. The check of query parameters and the second
channel are both new, and were not measured apart. A `fresh=true` round at another agent settled in 0.3 to 2 s during the 202 load.

One client on an idle mesh, over loopback at 150 kbit/s, with one `mean` stage:

| devices | first 200 after the start | later 200 | from that to a settled answer |
| --- | --- | --- | --- |
| 1 | 8 ms | 7 ms | 0.02 s |
| 2 | 0.3 s | 8 ms | 0.13 s |
| 3 | 0.4 s | 50 ms | 0.3 s |
| 8 | 0.9 s | 120 ms | 0.7 s |
| 16 | 1.7 s | 150 ms | 1.3 s |

## A wait that would have returned too early

A wait accepted `last_settled` whenever it changed during the call, so that a slow client does not miss a round that the next one replaces at once.
The core now also updates `last_settled` for a round that ends after a newer input. Submitting during a round and then waiting would have returned
that round, without the input. The driver therefore records the rounds in which the *current* answer was settled, and a wait accepts only those.

## Separate routes for the binding round

`binding=true` on the existing routes was the first plan. It conflicts with `fresh`, needs `min_cycle` and not `min_round`, and a new field in `WaitOptions` breaks
Rust programs that build it. An agent of 0.1.0 would also ignore the parameter on a read and return any round, where an unknown route gives a 404.

## Suspensions

The signed value is the complete list, so `suspend` reads, changes and signs. A list from an agent that has missed a change silently undoes that change, and a
warning would come too late. The command refuses an agent that is out of contact. Two operators can still race, and a corrupt agent can show a false list, since one key
cannot verify what the other signed. The command prints the list that it signed.

## Clients of a process cluster

Overlapping requests on several connections can reach a paused agent in any order, and one request at a time would pace a burst by the quorum's latency. So a client
waits only until its next row is due. A later 200 covers the earlier stored rows, exactly as the agent would have answered them had they still been waiting.

A count of the history's inputs then showed 51 for a scenario with 986 rows. Since 0.1.0 the client had skipped every row of a burst but the last, and no rule of the checker
notices that. It now submits all 986. In a resumable run, which syncs each submission, 1,970 of 2,020 rows got a 200.

## The valve's outage schedule

A valve that fails closed can kill a crop in a long outage, and one that falls back to a fixed volume delivers water outside the quota. Only the cooperative can weigh
those, so the schedule is off by default. A partial binding round, such as `infeasible`, is the mesh's answer and does not start it.
