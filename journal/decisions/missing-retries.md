# Declared MAC retries that do not take place

## Problem

The default profile `wisun` declares MAC retries. Links then acknowledge late and repeat slowly, since the MAC is expected to repair each loss.
On a lossy network that retries nothing, every loss costs such a long timeout. With 20% loss, 12 real agents needed 24 to 34 s for a recovery.

## Options

| option | verdict |
| --- | --- |
| Make a profile without retries the default. | Not built. A Wi-SUN mesh that keeps the default would repeat frames that its MAC still holds. |
| Only warn in the status. | Not built. The mesh stays slow until somebody plans it again. |
| **Each device detects it, and runs its links as without retries.** | Chosen. No frame changes, and neighbors need not agree. |

A MAC that retries delays many frames for each one that it loses. So a device counts the acknowledgments that report a loss, and subtracts two for each late round trip.
From three unexplained losses on, the retries count as missing, until none is left.

The timeouts of the rounds still follow the manifest, since every device must derive the same ones.

## Results

Five recoveries of those 12 agents took 30, 28, 6, 3 and 9 s. The first two include a dead proposer. With the profile `wisun_fsk_150`, seven took 1 to 20 s.
Two simulations of 1,000 devices under real MAC retries were unchanged, so no device concluded wrongly there.
