# An input window of an hour made the clients fail

Found by a model tester on the release binary of 4e73ac9. `submit`, `set-parameter`, `suspend` and the Python client got "timeout_s is 3616.27; it must be from 0 to 3600", although no timeout was passed.

## Cause

They send the status's `acknowledgment_timeout_s`, which had no cap.

## Fix

The status caps it at the largest valid timeout.

## Test

`crates/nexmoor/tests/agent/request_limits.rs`: `the_default_timeout_is_valid_with_a_long_input_window`, which read 7,203 s without the fix.

## Cost

With such a window, a default submission can return a 202 after an hour.
