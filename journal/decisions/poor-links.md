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

- **That only the frame's own loss counts.** At 85% loss and 30 ms the link stayed below the threshold, and 2 of 9 seeds left devices without a binding answer in one cycle. With the loss of acknowledgments too, none did.
- **That loss and the median round trip describe a link where frames collide.** They describe its load. The links of masts became poor, and the detours raised the load: a faultless mesh of 53 devices on `shared` took 97 to 120 s a cycle instead of 31 to 47 s.
  Ignoring the estimates during congestion did not help, since they outlive it and an avoided link gets few new samples. Load only adds delay, so those media now use the shortest of the last 4 round trips, which one fast sample resets.
  With the last 15, detection took the whole first cycle, in which 3 of 6 seeds left devices without a binding answer.

## Open

Where frames collide, a link that loses most frames at its planned delay is not avoided. At 85% loss, that mesh took 20 to 41 s against 15 to 20 s with the link cut.
