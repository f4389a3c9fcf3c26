# Open: a leader in a crash loop stops the rounds

Found by a model tester on 24 running agents. The first proposer, which also led the collecting site, was down for 2 s and up for 1 to 5 s.
At a period of 60 s no cycle was bound, and at 300 s the round was up to 96 s late. Its death cost no cycle.

## Cause

Leadership follows reachability alone. A stand-in yields at each return, and so drops its roll call, its gathering and its timers.

## Test

`crates/nexmoor-testbed/tests/simulation/resilience/degraded_devices.rs` has the expected failures. A round takes up to 32.5 s there, and 4.5 s after the leader's death.
