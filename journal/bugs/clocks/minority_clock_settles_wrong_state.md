# One site's wrong clocks gave a round with state its time

**Found by** a model tester, on 24 real agents with a transient aquifer. After a power failure, the five members of one computing site booted with clocks that were 10 minutes ahead (`minority_clock_settles_wrong_state`).
Every device settled on heads that included cycles which had never passed: 20.195 m in place of 20.108 m. Binding answers were right.
With those clocks 400 s behind and a second power failure, the state took the error for a permanent backward step, and no valve got water (`minority_clock_stops_state`).

**Cause.** The site's members agreed with each other, and signed their summary before a poll had corrected them. They waited for that poll only under `max_input_age`.
The root accepted a time within three periods, since that time once dated only the answer. It has also selected the cycle of the states since those have a time.

| fix, in a workflow with state | case of `a_site_that_boots_with_wrong_clocks_gives_no_round_its_time` that fails without it |
| --- | --- |
| A site member polls the clocks before it signs a summary, if its time has jumped, skips cycles or precedes the latest bound cycle. | clocks that are behind |
| The root and the council refuse a time that is over three round timeouts ahead, as under `max_input_age`. | clocks that are ahead, with lost polls |

**First form.** Every member polled once after its start. `an_epoch_ends_the_wait_for_a_log_that_cannot_go_on_and_keeps_the_state` then failed: seven wiped devices did not make the mesh switch to its next manifest.
Their clocks agreed with the log, so those polls were needless, and the rule now asks for a doubt. We did not trace why they prevented the switch. It may be a race between a wiped member's fetch of the manifest and of the unsaved decision, which other timing could show too.

**Not chosen.** The root could also refuse a time that is behind by more than a few round timeouts. A delay explains such a time, and an extra round could then no longer reuse the summaries of unchanged regions.

**What remains.** A site whose clocks are behind and whose poll fails still signs its time. That takes a sample without a quorum of replies, and then a round before the disagreement with its neighbors has corrected the site.

**Cost.** With state, the first round after a step or an outage of a whole cycle waits for one poll by each of its signers. We have not measured that in a large mesh. A workflow without state is unchanged.
