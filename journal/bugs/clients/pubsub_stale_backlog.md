# Copies of one tag queued behind the airtime budget

**Partly open.** Found by a model tester on real agents.

**How it showed.** With `duty_cycle = 0.01` and 20% loss, one of 7 devices published 2,000 bytes four times a second for 30 s. It queued 28 to 30 kB. 180 s after version 120, the three subscribers held versions 18 to 35.

**Cause.** A value that waited for the budget timed out, and each timeout chose another route. The route was part of the link's slot key, so no newer value replaced those copies, and all shared the airtime.

**Fix.** The slot key has the targets instead of the route. The publisher signs a value or a repetition only once the budget has room for it, and counts no timeout until then. If the rounds leave no room, it waits for the guaranteed share of background data.

**Failed attempt.** An interval that was computed once from the value's airtime still queued 10.7 kB on real agents. The publisher now reads the budget in every pass.

**A second cause.** In 3 of 24 seeds the newest value took about 500 s. Each turn of the budget went to a repetition for the overdue subscribers, and one that had never been sent the value got none. A turn now serves both, and 40 seeds take 88 to 167 s. My first guess, that its lease had expired, changed nothing.

**Test.** `superseded_values_do_not_queue_behind_an_exhausted_airtime_budget`.
In three runs on real agents, at most 7 kB were queued, and after 180 s the subscribers held versions 69, 69, 69; 120, 120, 120; and 18, 120, 120.

**Still open.**

- A partly sent value and its successor may be on a link when the budget ends. The publisher then waits, so it does not replace that successor, and both arrive before the newest. For that, the tester's script failed in two of the three runs.
- With a period of 60 s, the copies still queue. Lease replies appear to take most of the guaranteed share. `known_issue_superseded_values_queue_if_the_rounds_take_most_of_the_budget` shows it.

Both need the links to tell the publisher which of its values are unsent.

**Cost.** At the budget's limit, the next value of any tag waits for room for one as large as the latest.
