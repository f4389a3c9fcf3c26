# `suspend` at a cut-off agent undid an acknowledged suspension

Found by a model tester on the release binary of 4e73ac9. An agent with idle links did not notice that it was cut off. Two `suspend --no-wait` commands there outranked a list that had been acknowledged elsewhere meanwhile.

## Cause

Each command built on the agent's stored list and its version, so the second had a higher version than a list that its author had never seen.

## Fix

The commands and `Client::set_suspension` build on the decided list, which the status now has as `decided_suspension`, and sign the version that follows it. If any other list has been decided since, it has at least that version, and the new one is refused. That holds with `--force` too.

While the agent holds another undecided list, the command waits up to 10 s for the round, and then fails without a submission. It also waits while the [floor](quota_reverts_after_epoch.md) would lift its version over lists that the agent may have missed, that is, until the agent has a decision of that manifest.

## Test

`crates/nexmoor/tests/agent/order_history.rs`: `the_lists_of_a_cut_off_agent_undo_no_acknowledged_suspension`. Without the fix, devices 2 and 4 ended up suspended in place of device 5.

## Rejected and remaining

A signed hash of the replaced list would change the signed format, and says no more than the version does. A better test of contact cannot close the window.
A program that chooses a higher version itself still replaces any list. A corrupt agent can still show a false list; the command prints what it signed.

## Cost

Only one undecided list at a time: a second `suspend --no-wait` waits for the first one's round.
