# The root moves the dates that it has followed

## Problem

With `max_input_age`, [a running device corrects its input's date](corrected-input-dates.md) after a step of the clocks. An absent device cannot. A forward step of two hours expired its acknowledged input at once, and a backward step of 15 s extended it by that much.
In both tests every root member had run across the step, and knew its length.

## Options

They were compared by reasoning, and only the chosen one was built.

| option | verdict |
| --- | --- |
| Void the dates after every backward step of over 3 s. | It needs no length, but turns 15 s too many into the loss of the whole lifetime, and does nothing for a forward step. |
| Infer the step from the running devices' corrected dates. | A device with a reading in every cycle states no step, since its input follows it. One corrupt device could also move a region's dates. |
| Move all dates by the proposer's measurement, as release 0.4.0 did. | [That failed](input-ages.md#the-problem), since a forward step may correct an outage that the proposer has not seen. |
| **Move only the dates that a root's quorum has followed on its monotonic clocks.** | Chosen. Every other date keeps its upper bound. |

The difference from 0.4.0 is that a step is optional. If a member has restarted, a poll fails or a round has already shown the new time, no step is decided, and the earlier rule applies. So a failure of this mechanism extends no input that the earlier rule did not.
Four conditions keep it so:

- A forward step moves only dates from after the start of each endorser's measurement, and after the log's time at that start. An input from before an outage with saved clocks is therefore not moved (`a_correction_of_saved_clocks_adds_the_outage_only_to_the_ages_from_before_it`).
- A poll confirms the mesh time before and after the step, so wrong clocks around the root move nothing (`a_forward_step_around_the_root_extends_no_input`).
- No round may have shown a time after the step, since its inputs already have the new dates.
- The log's time moves with a forward step. Undoing the step therefore voids the dates, also if the root has restarted since.

A larger backward step still voids the dates. Moving them would also have to move the dates on the disks of restarted devices.

## What failed first

- Each root member polled the clocks from its start, until a poll succeeded. With lost polls, their backoff delayed the poll that a round waited for by over 30 s (`wrong_clocks_at_the_leaders_expire_no_input`). A member now asks once after each decision.
- A step was dropped once the log's time had passed it by `max_input_age`. A second forward step advances that time too, so the first was dropped early (`two_short_forward_steps_add_nothing_to_the_age`).

## Cost

Only with `max_input_age`: one clock poll by each root member after its start, and one round without summaries for each step. A step takes about 20 bytes in each proposal until its inputs have expired, and at most eight apply at a time.
A moved date is off by up to about 2 s, the difference that an endorser accepts.

## What remains

A site that steps long before the root dates its inputs by the new time. The root refuses its summaries unless the step is within the tolerance, so such an input gains at most the time by which the root lags.
