# Open: cycles of `dusk` are late at 4,000 devices

Found by the project's own benchmark: 80% on time while 15% of the devices lose power. On b722bf3, seeds 101 to 103 have 54%, 97% and 99.6%, and seed 7403 has 84%.

**Wait or airtime?** Both. A model traced the sent items of seeds 101, 102 and 7403 on b722bf3. Times are from the end of the input window.

## Detours: airtime and latency

The dead devices lengthen the routes, as in [K-E1](K-E1.md).

| seed, cycle | detour | proposal | first phase | second phase | last device |
| --- | --- | --- | --- | --- | --- |
| 7403, 7 | Two computing leaders are 25 hops from the proposer, instead of 7. | 9.5 s | 18.3 s | 22.7 s | 33.8 s |
| 101, 7 | Some devices are 81 to 92 hops from their collecting leader, instead of 8 to 16. | 18.2 s | 29.0 s | 36.5 s | 88.2 s |

In the latter, every leader had sent its outcome after 47 s. 76 devices fetched it, most of them behind that detour. The trace has no arrivals, so it does not show whether their first copy was lost or queued.

## An unscheduled round delays the binding one: a wait

In cycle 11 of seed 7403, no device is off, and all are late: the median settles after 52 s.

The proposer admitted a round 32 s before the window's end, and held a summary of every region. It proposed that round only 15 s later, while 16 further notices were sent. By reading, that is the wait for announced batches, which does not check again that the round fits before the scheduled one.
The round then shared the radio with the roll call, and its phases ended 11 s after the window. The binding round was proposed after 15 s, and its phases took 33 s beside the release of the former and the repetitions of both.

## Connected devices take their sites for unreachable: a wait

Cycle 9 of seed 102 takes 120 s. Six devices had been cut off, and a returning neighbor connected them 156 s before that window's end. The two that we followed took every site member that they addressed for unreachable for another 271 s, while they repeated their records and fetches.
That ended 2 s after another neighbor returned, and they had their outcome 5 s later.

By reading, they hold an outdated link report, whose successor cannot pass the dead relays that brought it. A repetition takes the route with the fewest failed links, which can be one that is really dead, so it never tests the outdated report. Link reports were not traced. [That cause is fixed](../links/outdated_report_isolates_device.md).

No fix was attempted for the other two, and they have no test of their own.
