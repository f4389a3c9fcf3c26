# A report from before an upgrade never showed its second copy

A model tester upgraded a mesh from commit f040e541 under load, and repeated the earlier reports (`fault_load`). The ledger had billed them all, and their replies had `is_replicated` false. By the code, a request with `timeout_s` would get a 202 for ever.

## Cause and fix

The conversion of the stored state left the flag false, and only a new acknowledgment sets it. It now takes the flag from the earlier format's count of replicated entries.

## Test

`a_converted_receipt_is_replicated_if_the_replicas_hold_its_delivery`.
