# A UTC offset after fractional seconds was ignored

A model tester passed `--from 2027-06-01T00:00:00.000+02:00`, which was read as midnight UTC.

## Cause

After a fraction, the `humantime` parser skips an offset that begins with a plus sign.

## Fix

Every offset but `Z` and `+00:00` is refused, as it was without a fraction.

## Test

`crates/nexmoor-ledger/tests/ledger/files.rs`: `a_utc_offset_after_fractional_seconds_is_not_ignored` failed without the fix. The tester's script passes on running agents, with and without its trigger.

## Cost

None.
