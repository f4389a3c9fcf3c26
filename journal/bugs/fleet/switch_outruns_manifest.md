# The mesh switched before a manifest had spread

A model tester found it on 1,000 real agents with `duty_cycle = 0.1`, and on 4,000 with a recorder (`switch_outruns_manifest`). Devices switched up to 461 s after the others, and their valves lost cycles.

**Cause.** The switch came a fixed delay after the header, which ignored the airtime budget and all other traffic. A request for a chunk also timed out while that chunk waited for the budget, and each repetition counted against the three copies that a neighbor is served in an hour.

**Fix.** A device that still downloads floods a serial every 10 s or two phase timeouts, and each new serial moves the switch two such intervals ahead, by 15 minutes at most. Nothing postpones a switch for which the log has stopped binding: a new epoch, or one whose hold time has begun.
Near the limit of background data, chunks travel as normal data while the budget has room for an extra round. A request's timeout follows its neighbor's latency. The 1,000 real agents then switched from 295 to 300 s after the update, instead of the announced 148 s, and no valve lost a cycle.

**Failed attempt.** Leaving the chunks as background data, and making other background data yield to them. An update of 40 kB at a duty cycle of 2% then took 720 s instead of 65 s.

**Cost.** One short flood in each interval of a transfer. A corrupt device, or one that never finishes its download, delays a switch by 15 minutes, also that of a key rotation.

**Test.** `a_switch_waits_for_a_transfer_that_the_airtime_budget_slows` and `a_corrupt_device_postpones_a_switch_by_at_most_15_minutes`.

**A second cause.** With 60 kB at that duty cycle, the devices still switched over 48 s, and after other changes of the timing so did those of the first test. The guess was that the floods wait for the budget too. Letting them precede the chunks changed nothing, and a trace showed every serial on time.
The budget stalled the last chunks for 36 s. Each downloading device took that for an outage of the holder, and restarted its activation delay. The holder downloads nothing, so it switched alone, two intervals after the last serial.
Now a stall that serials have covered restarts no delay. The test is `a_switch_waits_for_a_transfer_that_empties_the_airtime_budget`.
