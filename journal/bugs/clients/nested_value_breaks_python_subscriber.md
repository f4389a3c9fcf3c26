# A neighbor's nested value raised `RecursionError`

Found by a model tester on the release binary of 4e73ac9. A value of 2,048 nested lists was delivered as JSON, and the Python client's parser failed on it.

## Cause

The agent validates JSON without recursion, and had no limit on the depth.

## Fix

A value has at most 100 levels. A deeper one is refused at publication with `invalid_json`, and delivered as bytes if a corrupt or older publisher sends it.

## Test

`crates/nexmoor/tests/agent/request_limits.rs`: `a_deeply_nested_value_is_refused`, which got a 200 without the fix.

## Rejected and remaining

Parsing into `serde_json::Value` limits the depth too, but refuses valid numbers such as `1e999`.

## Cost

A program that publishes deeper JSON must publish it as bytes.
