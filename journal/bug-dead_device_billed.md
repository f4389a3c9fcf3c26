# A device that fails in the input window is billed

Open. A model tester killed 3 of 12 devices after they had submitted a reading, 6 s before the round. In 3 of 3 runs they were `settled`, `released` was 18 m3 instead of 13.5, and `verify` exited with 0. Release 0.3.0 does the same.

## Cause

A record in the input window counts as presence, and one early [receipt](bug-released_after_cycle_end.md) stands for its whole region. This is [K-B14](bug-K-B14.md), whose trigger thus spans the input window, and not only the round's seconds.

## Why it is open

It needs a receipt from every device; K-B14 has the cost. No fix was attempted, for lack of time.

## Test

`crates/nexmoor-ledger/tests/ledger/late_receipts.rs`: `known_issue_a_device_that_fails_in_the_input_window_counts_as_released` is expected to fail.
