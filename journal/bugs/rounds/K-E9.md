# Open: the death of the busiest relay delays a round

Found by the project's own benchmark: 31.8 s extra at 4,000 devices, against a target of 5 s.

**Measured** by a model in the simulator, on `valley` with `direct`:

| commit | devices, seeds | killed device | undisturbed, s | with the crash, s |
| --- | --- | --- | --- | --- |
| 821a470 | 4,000, 101 to 105 | the busiest | 24.4, 23.0, 19.3, 22.2, 22.2 | 39.9, 37.0, 37.6, 27.2, 23.8 |
| 1fa3ab6 | 4,000, 101 and 103 | the first proposer | 24.0, 20.2 | 37.1, 37.9 |
| 1fa3ab6 | 1,000, 1 to 3 | the first proposer | 12.0, 11.9, 11.2 | 21.5, 20.7, 26.2 |
| 1fa3ab6 | 300, 1 to 3 | the first proposer | 8.4, 11.7, 8.1 | 20.5, 24.3, 15.9 |

**Wait or airtime?** A wait, by a trace of the sent items. In seeds 101 and 103, the busiest device is the first proposer. The next one takes over after 8 to 9 s of failure detection, and gathers the summaries again for 4 to 7 s.
In seed 102 it is a collecting leader whose site then cannot sign, and the root asks that site's members one after another for 12 s before another site.
At 300 devices, the detection takes 5 s, and the new proposer repeats its prepare request after 5 s more.

**Test.** `known_issue_the_death_of_the_proposer_in_a_round_adds_over_5_s`, on 300 devices. The wait of seed 102 has no test of its own. No fix was attempted.
