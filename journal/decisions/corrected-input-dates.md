# A device's measurement corrects the date of its input

## Problem

[An age is an upper bound](input-ages.md), and a table dated each input once. The first time that NTP set the clocks, every acknowledged reading therefore expired, although each device knew its reading's age from its monotonic clock.
The argument for that rule, that a step looks like an outage, holds only for devices that have restarted.

## Options

They were compared by reasoning, and only the chosen one was built.

| option | result |
| --- | --- |
| The root measures a step, and all dates move. | It also covers absent devices. Release 0.4.0 did that, and most of its fixes opened another history. |
| A device submits its input again after a step. | That gives the input a new version, which would replace a later one from another disk. |
| Every record dates its input like a first one. | A record with an unchecked clock that has waited in a relay would then extend an input under correct clocks. |
| **A record dates its input anew if the date by the device's own mesh time fits the batch.** | Chosen. It needs no message, field or decision. |

That date is the device's mesh time minus the measured age. Without a step it is the same in every record, however long the record has waited, so no entry changes and no delay extends an input.
A device or an area whose clock has stepped alone states a date that does not fit the batch, and [changes nothing](../bugs/clocks/clock_step_redates_input.md).

An entry that is dated anew also takes the current round, since a reset voids dates by their round. The record rules already allow an input to enter a table again.

## What it gives up

An age can now decrease, to the one that the device has measured. A round between a step and the next full poll at first listed the inputs in `dropped`. [The first round after a step is now a full poll](timely-records.md).
