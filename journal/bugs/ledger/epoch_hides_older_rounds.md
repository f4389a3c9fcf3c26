# A recorder never asked for the old rounds between an outage and an epoch

A model tester let a mesh bind some cycles between a blackout and an epoch, and started the recorder two hours later (`epoch_hides_older_rounds`). Those cycles stayed `not_recorded`, although its own agent served them.

## Cause

In a gap of old cycles, the recorder probed three at each end, and then followed the certificates backward. An epoch's rounds name no earlier one, so three cycles without a round at both ends hid everything between them.

## Fix

It also searches the inner cycles, one at a time, and asks each holder once. The order bisects the gap, and any round that it finds leads to its neighbors. A search is repeated at most once in an hour.

Moving the probed ends inward was rejected. Each passed cycle would keep its retries, and the newest of those would take the turns.

## Test

`the_old_rounds_between_an_outage_and_an_epoch_are_recorded`, which failed before.

## Cost

While a ledger has such a gap within 72 hours, one small request at the lowest share may be outstanding.
