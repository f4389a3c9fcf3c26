# Open: answers are partial for long after a fleet change

[First measured](../../decisions/fleet-changes.md) at 4,000 simulated devices: 55 s after a switch, and 113 s after an epoch.

**Measured** by a model on 1fa3ab6, on `calm` with `direct`. Seconds from the last device's switch until all have settled:

| change | 300 devices | 1,000 devices | 4,000 devices |
| --- | --- | --- | --- |
| A device moves to another farm. | not measured | 24.5, 24.3, 23.5 | 47.0 |
| An epoch follows the loss of every council disk. | 24.5, 25.8, 24.3 | 45.0, 43.8 | not measured |

**Wait or airtime?** Airtime. In a trace of the epoch on 1,000 devices, the members' reports are sent for 16 s, the succession's decision takes 10 s, the roll call 10 s, and the round 11 s. The same run takes 16 s on the `unlimited` radio.
The devices repeat about 3,500 records before the succession is decided. What those repetitions cost was not measured.

**Test.** With shards and [aggregated certificates](../../decisions/aggregated-certificates.md), the epoch of 1,000 devices settles within 30 s on five of five radio streams: `a_new_epoch_of_1000_devices_meets_the_deadline`. The switch of 4,000 was not measured again.
