# An outage made an incomplete export exit with 0

A model tester restarted a recorder with a backlog, so that `export` exited with 3, and then cut its radio (`outage_clears_known_backlog`). Within 10 s, the same export exited with 0, and had none of the 798 m³ that 20 real agents had confirmed.

## Cause

A failed request counted as a replica that had been read to its end. That cleared the backlog, and advanced the time from which a later recorder lists reports.

## Fix

The backlog of a failed replica counts until more than half of the replicas have been read since its failure. The stored progress never passes the time from which that many have been read, so a restart during the outage clears nothing either.

Waiting for every replica was rejected: a small mesh cannot replace a dead one, and its exports would exit with 3 although the other copies have arrived.

## Test

`a_backlog_stays_known_while_the_recorder_cannot_reach_the_replicas` in `crates/nexmoor-ledger/tests/ledger/reports.rs`.

## Cost

None on the radio. If a minority that holds both copies is cut off, the backlog is still cleared. The ledger then learns of the missing report from its device's next one.
