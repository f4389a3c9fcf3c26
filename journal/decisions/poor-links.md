# Routing around a poor link

## Problem

On 60 real agents, one link that went from 20% loss and 30 ms to 70% and 500 ms cost 27 to 95 s a cycle. Cutting it cost almost nothing. Routes knew only failed links, and devices that two neighbors name as degraded.

## Options

| option | verdict |
| --- | --- |
| Report the link as failed. | Not built. A poor bridge would cut off the devices behind it. |
| Let one report degrade a device. | Not built. One corrupt neighbor could then remove any leader. |
| Report measured costs for all links. | Not built. Routes would follow the load. |
| **One more bit for each link in the existing report, worth 48 hops.** | Chosen. One end's word worsens only its own link, and a report without such a link keeps its bytes. |

Simulated on `ideal`, cycles 1 to 3 of two seeds took 11 to 38 s before, 6 to 8 s after, and 5 to 7 s with the link cut. On the real agents they take 19 to 20 s, against 19 to 21 s with the link cut.

## Wrong guesses

- **That loss and the median round trip describe a link where frames collide.** They describe its load. The links of masts became poor, and the detours raised the load: a faultless mesh of 53 devices on `shared` took 97 to 120 s a cycle instead of 31 to 47 s.
  Ignoring the estimates during congestion did not help, since they outlive it and an avoided link gets few new samples. Load only adds delay, so links are now judged by the shortest of the last 4 round trips, which one fast sample resets.
  With the last 15, detection took the whole first cycle, in which 3 of 6 seeds left devices without a binding answer.
- **That loss can count at least on `ideal`.** It fixed a link with 85% loss at its planned delay, on which 2 of 9 seeds had left devices without a binding answer. But when half of all frames were lost, each device's worst links crossed the threshold, and `overload` at 1,000 devices went from 147 to 1,095 MB in a cycle.
  Requiring another link that works as planned left 228 MB, and the cycle after the overload still took 113 s instead of 11 s. Loss now only scales a long round trip.

## Open

A link that loses most frames at its planned delay is not avoided. At 85% loss, that mesh takes up to 34 s on `ideal` and 49 s on Wi-SUN, and a cycle can leave devices without a binding answer.
It needs a loss estimate that excludes load and expires on an idle link.

Where frames collide the estimate is two round trips, or four times the planned delay. The threshold first allowed only about twice that delay plus the excess, so a faultless link of 600 ms on a chain was reported as poor. It now allows for both round trips.

## A test on the idle radio

This attempt was deleted. A link whose estimated loss was high got a test a round's time after the cycle's result: 8 probes a second apart, or 32 if some were lost. It counted as poor at 75% loss before the MAC's retries, which is 10% after seven.

On a ring of 24, a link with 85% loss then cost 8.7 s a cycle on `ideal` and 8.9 s on `hopping` with MAC retries, as much as a dead one. On later code the second case took 20.1 s, and we did not trace why.

The radio is not idle enough for that threshold. In three cycles of `valley`, 1,000 devices ran 1,018 tests, and 10 found a healthy link lossy. Requiring two such tests in a row still made healthy links poor in `dusk`, where probes, reports and tables fill the rest of the cycle.
With MAC retries, 32 frames cannot tell 27% loss from the 12% to 25% that collisions caused. The radio's own count of attempts would, but a UDP socket does not show it.
