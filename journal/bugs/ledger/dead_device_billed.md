# A device that failed in the input window was billed

A model tester killed 3 of 12 devices after they had submitted a reading, 6 s before the round. In 3 of 3 runs they were `settled`, `released` was 18 m3 instead of 13.5, and `verify` exited with 0. Release 0.3.0 does the same.
By reading, the same tester found that deleting only a cycle's denials, and adjusting its rows, would pass `verify`.

## Cause

A record in the input window counts as presence, and one early [receipt](released_after_cycle_end.md) stood for its whole region. This is [K-B14](K-B14.md), whose trigger thus spanned the input window, and not only the round's seconds.
Under that rule, a region without its denials looked like one that nobody had needed to ask.

## Fix

Each device needs evidence of its own offer; [K-B14](K-B14.md) has the design and its cost. A device whose denial is deleted has none, so it must be `absent`, and `verify` exits with 3.
Receipts are signed under a new domain, so they cannot be moved into the former layout, where one would stand for a region again.

## Test

In `crates/nexmoor-ledger/tests/ledger`, `a_device_that_fails_in_the_input_window_does_not_count_as_released` was the expected failure, and `deleting_a_denial_does_not_make_its_water_pass_verification` is new.
