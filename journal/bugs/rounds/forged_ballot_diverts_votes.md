# A forged ballot could divert votes

Found by a model that read the code. No simulation has run the whole attack.

## Cause

A device that sees a ballot holds back the votes on its statement, and sends their sum along the ballot's trail. It verifies neither an abridged ballot nor a trail.
So any device could name any statement, receive the votes on it, and forge the next ballot before the leader's repetition. That leader would get no certificate.

## Fix

A device remembers the statements of the latest 64 repeated requests that it has seen, and holds back no vote on them. A diversion then costs one repetition.

## What is left

A repeated request of over 4,000 bytes travels in fragments, whose statement the merger does not see.

## Test

`crates/nexmoor-core/src/transport/vote_merger.rs`: `a_ballot_that_follows_a_repeated_request_diverts_no_vote_on_its_statement`.
