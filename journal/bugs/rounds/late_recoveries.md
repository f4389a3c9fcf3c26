# Partly open: some recoveries of real agents take over 30 s

Found by a model tester, who loaded four meshes with 17,664 requests during 101 faults, and checked the record. No safety rule was broken. But 7 of 72 recoveries took 31 to 56 s, with periods of 45 to 60 s, on cores that were about 30% busy.
On 4e73ac9, 23 of 249 had been late, so the fixes have not shown a gain in this share.

The runs preceded the fix of [the clock polls after a gap](../clocks/clock_poll_after_gap.md), which can explain only those that skipped a cycle. The tester's other leads, each seen once:

- A returning site member stayed `catching_up` for 56 s and missed a binding round. 15 repetitions passed.
- Three dead council members kept their seats for six rounds.
- A staggered forward step of all clocks, with `max_input_age`, bound only 17 of 24 inputs.

## Four waits that were removed

Each has a test in `crates/nexmoor-testbed/tests/simulation/resilience/collecting/returns.rs`, which failed without the fixes. The tester's records are lost, so none is tied to one of the seven recoveries.

| cause | fix | simulated, before | the test's limit |
| --- | --- | --- | --- |
| A restarted proposer ran the latest round's stages again before it confirmed any boot. | A recovery does not wait for that. | 5.7 s | 5.3 s |
| A batch merged one that then expired, so its signers could not fetch it. | The leader closes a new batch. | 18.7 s | 5.3 s |
| A leader got its table after the poll, dropped a record that the table refused, and did not ask again. | It polls that device again. | 22.7 s | 10.6 s |
| A demand from just before an input window waited for the window's end. | It gets a round if one fits before the scheduled one. | 31.0 s | 20 s |

The cost is a possible extra round in a long window, and a second poll.

Two more changes were written and dropped, since their tests passed without them: keeping the fetches of a replaced binding round across a release, and sending that round's decision to a proposer that has missed it.

## Measured with these changes

Seven meshes of 12 to 60 agent processes ran side by side for 12 minutes, with 20% frame loss, 29,297 requests and 181 faults. Four had the default period, and three one of 45 or 60 s.
The build still held the two dropped changes. No safety rule was broken, and 2 of 127 recoveries were late: 30.1 and 37.0 s, both on the 60 devices.
Seeds, periods and the machine's load differ from the tester's, and there was no run without the fixes, so this does not measure their gain. Meshes of over 60 devices are not in these figures.

**Open.** In both, inputs that were stored before the recovery began missed its first round, and the last round followed the previous one by 13 to 14 s. That fits the [airtime budget's wait](../clients/waiting_client_gets_202.md).
Why the first round lacked them was not traced. One mesh also [lost its binding answers](binding_rerun_stalls.md) for the rest of a cycle.

## A simulation of that load

We ran the tester's episodes in the simulator, on 12 to 60 devices with 20% loss and up to four recoveries for each seed, and traced the messages of late ones.
Of 200 seeds, 7 had a late recovery at first, of up to 45 s. Any change reshuffles the seeds, so these counts only show a trend.

| cause | state |
| --- | --- |
| An emptied leader fetched a deleted table. | [Fixed](emptied_leader_fetches_deleted_table.md). |
| The flood of a configuration missed 24 of 60 devices. | [Fixed](missed_configuration.md). |
| The first proposer's root could not sign. | [Fixed](failover_postponed.md). |
| Two proposers opened views at once, which splits the council for 15 s or more. | [Fixed](two_sites_lost.md) where one adopts the other's endorsement. Open where a restarted proposer briefly takes itself for the first. |
| A device became overdue while its round waited for the airtime budget, and the stand-in's notices restarted that wait: 45 s. | Open. A change that counts only the notices of the batch's own leader was dropped, for lack of a test. |

## The first start of a ring

Rings of 80 to 104 agents took 81 to 98 s in three of a tester's runs. We traced one such run of 96 agents, which began 65 s before the end of a cycle.
The leader confirmed the inputs of four devices only 28 to 34 s after the start, and their summary arrived after 43 s. By then a round of the predicted length no longer fit before the scheduled one, although the first had taken 7 s from its batch to its release.

**Open.** `fits_before_scheduled_round` would have to use the measured time. Why those four records were late was not traced.

## A proposer that dies shortly before an input window

A model ran the tester's load on two meshes of 60 agents of 4f0df1f, on saturated cores. No safety rule was broken, and 3 of 34 recoveries were late: 31.4, 36.1 and 38.6 s. Three times, restarted devices also lacked their binding heads after 35 s, which was not traced.

On 71e82da, 3 of 23 took 37.4, 48.1 and 49.7 s. In each, leaders that had returned on an empty or old disk stayed `catching_up`. Those runs were not traced; [later ones](#traces-of-real-agents) with that symptom were.

In the one of 38.6 s, the first proposer died 12 s before the cycle's end. `a_proposer_that_dies_shortly_before_an_input_window_meets_the_deadline` does that in the simulator: a crash 6 to 12 s before the end took 32 to 38 s, and one 14 s before it 18 s.

**Wait or airtime?** A wait. In a trace, the next leader took over after 6 s, and its round had ended after 15 s. Two devices sent records only 9 s later, in the input window, and those waited for the scheduled round.

With the [faster failover](../../decisions/deadline-under-faults.md), all five crash times of that test take 11.4 to 13.8 s on six radio streams.

## Dead members and restarts on 60 agents

A model tester saw two more. Only the clients' history was read, so why their inputs missed a round is unknown.

| faults | recovery | history |
| --- | --- | --- |
| Five council members dead, two collectors restarted | 41 s | Three devices still waited after two rounds, which did not list the dead members as `absent`. The third, which did, counted their inputs. |
| Both root leaders dead, six members restarted 20 s before a cycle's end | 46 s | Seven devices missed the one round before the input window, and waited for the scheduled one, as above. |

## Traces of real agents

A model ran the tester's load and checker on ten meshes of 12 to 220 agents side by side, with default settings, on builds that also logged every item that they sent.
Under the default radio a round timeout is about 30 s for 60 devices, so any wait for one misses the deadline. The earlier simulations had timeouts of a third of that.

| build | recoveries | late | binding answer missing after 35 s | load average on 32 cores |
| --- | --- | --- | --- | --- |
| b722bf3 | 196 | 18 | 10 | 100 to 160 |
| most fixes below | 197 | 18 | 9 | 115 to 210 |
| all but the link tests, with a longer budget wait and a change that was dropped | 195 | 19 | 2 | 90 to 140 |
| all | 143 | 4 | 2 | 35 to 60 |

No safety rule was broken. The faults depend on timing, and the last run was shorter and had far more CPU time, so these counts do not measure the fixes' gain. The scripted tests do.
The two middle rows include three recoveries in which an outage and emptied disks had cost the council its quorum, and some in which the harness's relay lagged by up to 6 s. The last row leaves out three of one mesh, in which a stray SIGHUP had ended an agent.

| cause | state |
| --- | --- |
| A record of an earlier boot displaced the current one. | [Fixed](earlier_boot_displaces_record.md). |
| A restarted proposer forgot its endorsed round. | [Fixed](restarted_proposer_forgets_round.md). |
| The council protected a view that nobody would finish. | [Partly fixed](view_change_waits.md). |
| Signers ignored a concluded phase. | [Fixed](concluded_phase_unanswered.md). |
| A release dropped the fetches of the binding round. | [Fixed](binding_fetch_dropped.md). |
| No proposer ran the binding round again. | [Fixed](binding_rerun_without_configuration.md). |
| A boot did not fetch a configuration. | [Fixed](boot_lacks_configuration.md). |
| A dead leader with distant neighbors counted as reachable for 35 s. | [Fixed](../links/distant_links_untested.md). |
| The airtime budget's wait left no time for the round. | [Partly fixed](budget_wait_restarts.md). |

**Still late.** These share the expected failure of a proposer that dies before an input window; only the first is its own case.

| case | trace |
| --- | --- |
| The faults end up to 11 s before a cycle does: 35 to 46 s. | A record misses the running round. Its summary arrives 2 to 8 s into the window, when no predicted round fits, and it waits for the scheduled one. |
| Two or more leaders fail during a round: 31 to 57 s. | Their successor starts after 9 to 21 s and finishes that round. A roll call for `fresh=true` then takes 11 to 21 s. |
| All devices restart, while some leaders stay off or have an old disk: 31 to 58 s. | Each device must find the dead ones anew, and the root waits for the announced batches. Twice the leader closed no batch for 19 and 33 s. Probably it had stored batches of that round before the restart, and kept its last two for a pause in the records. |

**Failed attempt.** Letting every waiting proposer probe after two local timeouts, whatever its rank, changed nothing in a script with four failed proposers.

## The audit under uneven load

With the [rules for outages](../../decisions/recovery-rounds.md#fewer-bytes-and-waits-after-an-outage), eight audits of 12 to 120 agents ran side by side, at a load average of 80 to 170 on 32 cores. They used the seeds 101 to 108, and the phases `plain`, `default_schedule` and `committees`.
None of their 121 recoveries was late, and no check failed. The median took 12 s, and the slowest just under 30 s. The audit injects one fault at a time, so it does not repeat the cases above.
