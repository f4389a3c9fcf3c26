# A replaced table took the input of a replayed record

Found by a model's [review](protocol-review.md) of the protocol. It needs the loss of all three sites of a region, the suspension of its devices, and a replayed record that lists the reserved boot id, after a corrupt hint or an earlier replacement. An older input then came back.

## Cause

Every replaced table has the same reserved boot id, so listing it proves no time.

## Fix

Such a record also names the round p after the latest decision that its device knows. A newer input is acknowledged in round p at the earliest, and its table is replaced in p + 1.
So an entry whose first record comes by round p + 1 may take the input. Otherwise it takes only the stamp and stays `missing`. The outcome tells the device, which signs again.

**Failed attempt.** The record first had to name exactly the current round. One that just missed its round then cost a round without a result, which the root rations.
`a_resumed_device_is_missing_while_neither_it_nor_its_former_replicas_can_be_reached` took 42 s, and failed.

## Test

`a_replaced_table_takes_no_input_from_a_record_for_an_earlier_replacement`, and in the model checker `stored_inputs_count_after_a_table_is_replaced`, whose hints may now name the reserved id at any time. Both fail without the fix.
The replay was not run on real agents.

## Cost

A device that is two decisions behind needs one more round to return to a replaced table. So does a device without any input after an epoch that recovers the tables.
