# Declared MAC retries that do not take place

## Problem

The default profile `wisun` declares MAC retries. Links then acknowledge late and repeat slowly, since the MAC is expected to repair each loss.
On a lossy network that retries nothing, every loss costs such a long timeout. With 20% loss, 12 real agents needed 24 to 34 s for a recovery.

## Options

| option | verdict |
| --- | --- |
| Make a profile without retries the default. | Not built. A Wi-SUN mesh that keeps the default would repeat frames that its MAC still holds. |
| Only warn in the status. | Not built. The mesh stays slow until somebody plans it again. |
| Each device detects it, and runs its links as without retries. | Built, removed, and [built again](#the-second-detector). |

## The first detector

A MAC that retries delays many frames for each one that it loses. So a device counted the acknowledgments that reported a loss, and subtracted two for each round trip above 1.25 times the planned one.
From three unexplained losses on, the retries counted as missing.

Five recoveries of those 12 agents then took 30, 28, 6, 3 and 9 s, the first two with a dead proposer. With the profile `wisun_fsk_150`, seven took 1 to 20 s.
On a simulated `hopping` radio without retries it hardly ever fired, since contention alone made half of the round trips late.

| rule | 30 long messages across 30 devices | two masts under real retries |
| --- | --- | --- |
| the radio is declared truthfully | 51 s | |
| no detection | 145 s | |
| late from 1.25 times | 145 s | unchanged |
| late from 4 times | 67 s | changed, so devices concluded wrongly |
| always run as without retries | 57 s | |

So the switch is worth having, but on a colliding medium delays do not tell when.

## The second detector

A model tester then timed 1,097 recoveries of real agents. Of the 121 that took over 30 s, 43 had this cause (K93), all behind a relay that loses frames and has no collisions. That is the case in which the first detector had worked.

Three things made such a link slow. Each loss cost a lazy acknowledgment and the allowance for the retries. A third of the frames timed out, which counts as an overload, so the mesh behaved as if congested. And a peer was stalled after two lost probes.

`link/mac_retries.rs` differs from the first detector in what counts against the retries: only an acknowledgment that reports a loss **and is itself punctual**. A MAC that retries loses frames in a jam, and a jam delays the acknowledgment.
Punctual is measured from the shortest of the last 15 round trips, since a jam also raises their median. Every late acknowledgment counts for the retries, so a wrong verdict ends as soon as frames queue in the MAC.

Only the sender's rules follow the verdict. The acknowledgment delays, which both ends must agree on, and the airtime budget keep to the declared radio.

At 20% loss, a critical message over one link now takes 63 to 76 ms on four seeds. It took 233 ms on the first, and takes 82 ms with a truthful profile (`declared_retries_that_do_not_take_place_cost_no_time`).
In a [replay](link-recovery.md#method) of `mixed` under real retries, 1.2% of 48,000 acknowledgments counted against them, and none of 1,000 devices concluded wrongly. The recoveries of real agents were not timed again.

On a network that is faster than the declared radio, this detector [never fired](../bugs/links/missing_retries_still_slow.md), since the shortest round trip was that of a long frame. It now takes that from short frames only.

**Still open.** The protocol's timeouts (`timing.rs`) keep the declared radio's length. A colliding medium without the declared retries is not detected, as before.
