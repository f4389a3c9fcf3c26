# A device that was installed with f040e541 had no fallback from any later release

Found while writing down the limits of [the probation](release_exits_at_start.md). An upgrade over the radio never replaces the installed executable, and that one counted the starts. The installed executable of f040e541 only follows `releases/current`, so every device in the field today would have kept the bug for good.

**How it showed.** Five real agents of f040e541 under a supervisor take release 1, which is this code, then release 2, which passes its check and exits at every start. All five restarted release 2 for ever.

**Cause.** The switch moved `current` to the unproven release, so the rule had to live in the one executable that cannot be upgraded.

**Fix.** `current` moves when the probation ends. Until then it names the previous release, which starts the new one and counts its starts. That also deleted two special cases, which moved the link back when a failed release was superseded or gave up its space. The five agents now fall back after five starts, fetch release 3 and run it, in 25 s.

**Options.**

| option | why not |
| --- | --- |
| Replace the installed file. | It is usually read-only for the agent, and a failed replacement has no fallback at all. |
| The new release counts its own starts. | A release that exits before `main` never counts. |
| The switch removes `current` if the installed executable runs. | I wrote that first. A release that cannot read its own metadata for a moment also takes itself for the installed one, and would hand the next start to f040e541, which cannot read the state. |

**What no code can change.** The first release that f040e541 activates has no probation, since f040e541 moves the link itself and is frozen.

**Cost.** A start during a probation executes two files instead of one.

**Tests.** The third case of `the_previous_executable_fetches_the_correction_of_a_release_that_exits_at_its_start`, and `an_earlier_release_that_is_left_on_probation_is_not_started`.
