# How is a round's critical path traced?

## Problem

A cycle of 4,000 devices takes over 110 s on Wi-SUN. `--messages` showed bytes by kind and `--timers` the expiries, but neither showed which step took the time.

## Options

| option | for | against |
| --- | --- | --- |
| Trace points in each role | names the steps exactly | every new role needs its own, and the core grows |
| Only the outbound filter | no code in the core | sees no arrival, so it has no transit times |
| **The outbound filter, and one event for each arrival** | 15 lines in the core; a kind's name is its variant's, so new messages appear without a change | causes are inferred |

## Decision

The simulator logs each device's transmissions, arrivals and timers in order. An arrival is matched to its transmission by the item's hash, and a transmission's cause is the device's latest arrival or timer.
Relays see only fragments, so the account joins those again to name their kind.

The inference is wrong when an unrelated item arrives during a write or a computation. Passing a cause through every role would be exact, but would put the trace into each role's signature.
