# Rounds of real agents stay slow where declared MAC retries do not take place

Open. Found by a model tester, on 56 real agents in four shards, behind a relay with 20% loss and about 30 ms of delay (`lasting_faults.py`, seed 5, case `none`).
It shows that [the second detector](../../decisions/missing-retries.md#the-second-detector) gains little for a whole round. Each row is one run without a fault, on a busy machine.

| profile | the relay retries | binding round, median device | acknowledgment in an extra round |
| --- | --- | --- | --- |
| `wisun` | yes | 4.4 s | 6.2 s |
| `wisun_fsk_150` | no | 5.2 s | 5.9 s |
| `wisun` | no | 22.4 s | 14.8 s |
| `wisun`, at commit cc3574b1 | no | 23.8 s | 23.3 s |

With ten one-way links at the leaders, the third row's last device took 26 s in one run and 33 s in another. Commit cc3574b1 had no binding answer within 36 s.
Failed links at the leaders, and a dead collecting site, each took it beyond 30 s too. A second round without a fault took 21.5 s, against 22.5 s at that commit.

**Cause.** Not established. The protocol's timeouts keep the declared radio's length. The detector may also fail to fire: a round trip is measured without the declared airtime, which this relay does not take,
so long frames would lower the shortest sample and make the others look late. No status shows the verdict, so neither was checked.

**Remedy.** Plan the mesh with a profile that declares no retries. There is no test yet.
