# A leader in a crash loop stopped the rounds

Found by a model tester on 24 running agents. The first proposer, which also led the collecting site, was down for 2 s and up for 1 to 5 s.
At a period of 60 s no cycle was bound, and at 300 s the round was up to 96 s late. Its death cost no cycle.

## Cause

Leadership and routes followed reachability alone. A stand-in yielded at each return, and so dropped its roll call, its gathering and its timers.

## Fix

A device's link report names each neighbor that has returned twice within two `deadline`s. A device that two neighbors name is degraded (`topology/link_state.rs`).
It comes last among proposers, site leaders, signers and the recipients of an anycast, and routes avoid it. The two reports travel back along the traffic that meets it, and the device itself gets them when it connects.

No seat changes, so no leader chooses a successor. One corrupt neighbor can degrade only a leaf, which it could already cut off. A device without any good link names nobody.
Counting such a device's links as failed would be simpler, but would cut off the device and those behind it.

## Test

`a_leader_in_a_crash_loop_costs_little_more_than_a_dead_one` in `crates/nexmoor-testbed/tests/simulation/resilience/degraded_devices.rs`.
A round took up to 32.5 s without the fix, 7.2 s with it, and 4.5 s after the leader's death. The script passes on running agents.

**Open.** Detection takes two returns. A leader that begins to pause repeatedly still makes its first round take 12.9 to 15.8 s, and later ones 7 s. That file has the expected failure.

## Cost

Two reports for each device that sends through a degraded one. Each item from it is also answered with those reports over one hop, so that outdated ones are replaced.
A report without a degraded neighbor has the same bytes as before. Nothing was measured on thousands of devices.
