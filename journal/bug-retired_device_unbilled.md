# A device that was retired while the recorder was down was unbilled (open)

Found by a model tester on running agents. The recorder started after five fleet changes, each of which retired a running device. For two cycles, `export` named two devices as silent after their report, counted them as absent, and exited with 0. One of those cycles released 5.58 m³ of the 6 m³ that it had allocated.

**Cause**, from reading and not traced. The recorder cannot ask a retired device for its receipt. Its neighbors note its offer from a hello after the cycle's end, and only under that cycle's manifest, so an early switch leaves no evidence.

**Test.** `known_issue_a_device_that_is_retired_while_the_recorder_is_down_is_unbilled`, on 9 simulated devices. With a period of 12 s, 1 of 12 submission times shows it. With 60 s, none of 4 did. No fix was tried.
