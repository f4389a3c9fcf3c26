# Open: recording a cycle can take over a minute

Recorded in [ledger](../../decisions/ledger.md): 41 to 54 s at 4,000 devices on `ideal`, and over 60 s on `hopping` or with a silent replica. It delays no device's answer.

**Measured** by a model on 1fa3ab6, on `calm`, from the last device's binding answer until the most remote recorder has stored the cycle:

| devices | `hopping` | `ideal` | `unlimited` radio |
| --- | --- | --- | --- |
| 400 | 74, 83 s | | |
| 600 | 149, 136 s | | |
| 1,000 | 140 s | 25 s | 15 s |

**Wait or airtime?** The time follows the medium, which fits the pacing of the fetches to a share of the airtime. No message was traced, and the silent replica was not measured again.

**Test.** `recording_takes_under_a_minute_where_frames_collide` passes since commit 460718b9, with which the recorder stopped fetching receipts. No test covers 1,000 devices.
