# A replaced table admits a replayed record (open)

Found by a model's [review](protocol-review.md) of the protocol. It needs the loss of all three sites of a region, the suspension of its devices, and a replayed record that lists the reserved boot id, after a corrupt hint or an earlier replacement. An older input then comes back.

## Cause

Every replaced table has the same reserved boot id.

## Attempts

None was built, for lack of time. An id that depends on the decision would change the blank table's digest, which members compute by themselves.
The simpler way seems to be that such an entry admits only a record which names the current round, and which its device signs only once it knows the previous decision, as for [polls](bug-K-A5.md).

## Test

`crates/nexmoor-testbed/tests/simulation/resilience/collecting/limits.rs`: `known_issue_a_replaced_table_admits_a_record_for_an_earlier_replacement`.

## Cost

None.
