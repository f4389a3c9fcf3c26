# Open: a period below a round's time skips cycles

Recorded in [ledger-file](../../decisions/ledger-file.md): 55 of 90 cycles settle at a period of 1.25 s.

**Measured** by a model on 1fa3ab6, on 12 simulated devices with 20% loss and an input window of 1 s. The cycles of 90 whose binding heads settle:

| radio, seeds | a round at a period of 10 s | period 1.25 s | 1.5 s | 2 s | 3 s | 10 s |
| --- | --- | --- | --- | --- | --- | --- |
| 150 kbit/s, 1 to 3 | 3.8 to 4.3 s | 5 to 21 | 21 to 34 | 36 to 48 | 57 to 74 | 90 |
| 1,200 kbit/s, 1 | 1.9 s | 35 | 59 | 90 | 90 | 90 |
| `unlimited`, 1 | 1.7 s | 45 | 60 | 90 | 90 | 90 |

**Wait or airtime?** Airtime on the default radio, where the busiest device sends 101 to 137 kbit/s at periods of up to 3 s. Without a bit rate, cycles are skipped only while the period is below a round's time.
This is from the byte counts and the comparison of the radios. No message was traced.

**Test.** `known_issue_a_period_below_the_time_of_a_round_skips_cycles`. No fix was attempted.
