# A record's own time decides whether it counts

## Problem

With `max_input_age`, seven tests of input ages and clock steps were expected to fail. Four concerned devices that ran all the time and knew the exact age of their input.
Their traces had a common cause. A record with a measured age states when it was signed, and no leader compared that time with its own. Special cases stood in for that comparison:

- every device polled the clocks for every record after a step;
- a collecting site took no record with an unchecked clock;
- the storing leader dropped such a record after a while;
- the table assumed the longest wait for a date that looked too old, which extended an input that had really waited.

## The rule

An input has the date that its device states, unless that is in the future. A record is *timely* if its stated time of signature fits the reader's clock, and:

1. only a timely record corrects a date;
2. a new input needs a timely record, or a checked clock;
3. only a record of the current cycle answers a poll, and the first round after a step is a full poll.

The four special cases are gone. Only a device with a new input polls the clocks, and any device signs its pending record again when its mesh time steps.
[The bug](../bugs/clocks/first_rounds_after_a_forward_step.md#traced) has the measurements. Three of the four tests pass, and the fourth is late by 5 to 16 s instead of 28 to over 65 s.

## Options

These were compared by reasoning, and only the chosen one was built.

| option | why not |
| --- | --- |
| Always take the stated date, and refuse nothing. | A device in 1970 has its fresh reading acknowledged, and expired at once. |
| Refuse every untimely record, and delete the flag for a checked clock. | A collecting leader holds a stream for minutes, so each of its devices would sign again every minute. |
| The leader's poll states the time, and so checks the device's clock. | After a step, that poll leaves before the leader has checked its own clock. |
| Count a recent outcome as the check. | A device that has just started has none, and its clock is the likeliest to be wrong. |

## Cost

A device whose mesh time is wrong by more than the rest of the cycle is absent until that is corrected, and its new input waits until then. Before, its input counted with an assumed age.
The first round after a step is a full poll, and so is the first after an outage that the proposer has not measured.

## What stays

The three other tests concern a device that is absent, so that nobody can correct its date. We looked for a rule that moves such dates, and built none.

| idea | obstacle |
| --- | --- |
| Count ages on the root's monotonic clock, as for `absence_timeout`. | Sites date inputs before the root sees them, so they need the step as a decided value. That is [the mechanism of 0.4.0](input-ages.md#the-problem), which failed. |
| Move a date by the correction that the region's running devices show. | A device with a reading in each cycle has no old date to correct, so records would need a further field. Devices follow a step in different batches, so each entry would need to know which steps it has had. |
| Void all dates after any backward step that a device has measured. | An absent device would lose its whole input for an error of 15 s, and one corrupt device could claim a step. |

After a forward step such an input expires early, and the answer lists it. After a short backward step it counts longer by that step.
