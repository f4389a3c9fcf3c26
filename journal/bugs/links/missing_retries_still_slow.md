# Rounds of real agents stayed slow where declared MAC retries do not take place

Found by a model tester, on 56 real agents in four shards, behind a relay with 20% loss and about 30 ms of delay (`lasting_faults.py`, seed 5, case `none`).
It shows that [the second detector](../../decisions/missing-retries.md#the-second-detector) gains little for a whole round. Each row is one run without a fault, on a busy machine.

| profile | the relay retries | binding round, median device | acknowledgment in an extra round |
| --- | --- | --- | --- |
| `wisun` | yes | 4.4 s | 6.2 s |
| `wisun_fsk_150` | no | 5.2 s | 5.9 s |
| `wisun` | no | 22.4 s | 14.8 s |
| `wisun`, at commit cc3574b1 | no | 23.8 s | 23.3 s |

With ten one-way links at the leaders, the third row's last device took 26 s in one run and 33 s in another. Commit cc3574b1 had no binding answer within 36 s.
Failed links at the leaders, and a dead collecting site, each took it beyond 30 s too. A second round without a fault took 21.5 s, against 22.5 s at that commit.

**Cause.** The detector never fired. A sample of the round trip omits the declared airtime, which this relay does not take. The sample of a long frame was therefore near zero.
The detector took the shortest sample for the punctual time, so every other acknowledgment was late, which is evidence for the retries. Its own test had frames of one size, on a radio with the declared airtime.

**Fix.** The punctual time comes only from exchanges whose declared airtime is at most that of two short attempts of the MAC.

The simulator shows the bug on a channel with only the links' loss and delay. The table has the mean time of three cycles of 56 devices, over four seeds, or six in the first and the last row.

| variant | seconds |
| --- | --- |
| before | 17.4 |
| **with the fix** | **9.2** |
| and half as much evidence again for each loss, which was not adopted | 8.8 |
| links that know from their start that the retries are missing | 7.3 |
| the profile `wisun_fsk_150` | 5.0 |

**Left.** The first cycle takes 11 to 14 s, since a device needs about five losses for its verdict. The gap between the last two rows is the declared radio's longer timeouts, acknowledgment delays and frame overhead. The real agents were not timed again.

**Test.** `declared_retries_that_do_not_take_place_are_detected_on_a_network_without_airtime`.

It first compared one mesh, and failed after unrelated changes of the timing. Eight meshes then had ratios of 1.3 to 2.6, and the same mean of 9.2 s as above. It now sums four meshes, including that one, and allows 2.3 in place of 2.5. They take 1.9, and the table's first row corresponds to 3.5.
