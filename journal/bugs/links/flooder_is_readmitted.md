# A flooder was readmitted for every binding round

**Found by** a model tester, with the script `flooder_is_readmitted`. One of 20 devices flooded fetches on the default radio, and each binding round took 45 to 130 s.

**Cause.** The penalty ended with its cycle and refilled the budget. Each link then passed 24 fetches during the round, whose replies congested the radio until the flood arrived below the limit's rate.

**Fix.** The penalty now ends only after a challenge at the start of the next cycle. An honest device sends no first copy over a link that it knows to have failed, so one such item keeps the neighbor out for that cycle too.

These are the simulated seconds until 15 devices have the allocation, in the five cycles after the flood's first, on seeds 18 and 19:

| flood | before | now |
| --- | --- | --- |
| 10 fetches for each message | 25 to 218 | 8 to 12 |
| 3 fetches | 39 to 106 | 8 to 11 |
| 3 signed items | 11 to 50 | 12 to 26 |

| option | why not |
| --- | --- |
| Double the penalty with each flood. | A repaired device would miss many binding rounds, and the floods at the start of each doubling would remain. |
| Test three timeouts before the cycle ends. | Built. A device whose flood stopped with the cycle missed the next one, which failed three tests. |

**Test.** `a_flooder_stays_shut_out_in_each_cycle_until_its_flood_ends`.

**Cost.** A former flooder returns a few seconds into the input window, at most half of it.

**What remains.** The cycle in which a flood begins is as late as before. So is each cycle of a device that floods only while it is admitted, or that sends only repetitions.
