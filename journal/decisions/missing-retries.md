# Declared MAC retries that do not take place

The detector that this entry describes is deleted, and the problem is open.

## Problem

The default profile `wisun` declares MAC retries. Links then acknowledge late and repeat slowly, since the MAC is expected to repair each loss.
On a lossy network that retries nothing, every loss costs such a long timeout. With 20% loss, 12 real agents needed 24 to 34 s for a recovery.

## Options

| option | verdict |
| --- | --- |
| Make a profile without retries the default. | Not built. A Wi-SUN mesh that keeps the default would repeat frames that its MAC still holds. |
| Only warn in the status. | Not built. The mesh stays slow until somebody plans it again. |
| Each device detects it, and runs its links as without retries. | Built and removed. |

## The detector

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

So the switch is worth having, but delays do not tell when. A further attempt needs other evidence, such as the MAC's own counters.
