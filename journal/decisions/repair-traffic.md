# Repairs that feed on themselves

## Problem

In the scenario `mixed`, a random subset of ordinary faults lasts for six cycles, and ends 40 s before two quiet ones. With 1,000 devices on Wi-SUN, seeds 11413 and 11415 bound no cycle from the sixth on, although the last two had no fault.
All figures here are single simulations. Cycles count from 0, so cycles 6 and 7 are the quiet ones.

**The rules below ended that collapse. They did not make the first quiet cycle timely on every seed, and they hardly change the share of timely answers during the faults.** [What remains](#what-remains) has the design for both.

## What a collapsed cycle sends

The table has the kB that each of the 15 busiest devices handed to its links in one cycle, at commit f040e541 (`simulate --trace-file`, and `experiments/repair_traffic/relay_bytes.py`). Repetitions are included.

| kind | sources | 11413, cycle 3 | 11413, cycle 5 | 11413, cycle 6 | 11415, cycle 3, no quorum | 11415, cycle 6 |
| --- | --- | --- | --- | --- | --- | --- |
| shard batches | collecting leaders, and a storing leader to its signers | 20 | 57 | 71 | 107 | 84 |
| link reports | the neighbors of restarting devices, and of falsely failed links | 35 | 76 | 28 | 72 | 79 |
| outcomes for fetchers | 2 to 5 storing members, and neighbors | 19 | 48 | 13 | 0 | 59 |
| fetches | 200 to 450 devices | under 2 | 12 | under 1 | 0 | 15 |
| records, and their chunks | every device, 3 to 6 times | 23 | 23 | 27 | 14 | 22 |
| confirmations, receipts, shard polls | leaders | 19 | 22 | 14 | 1 | 18 |
| delivery reports | every device | 33 | 2 | 4 | 0 | under 1 |
| outcomes of the rounds | storing leaders | 16 | 8 | 7 | 0 | 6 |
| **all** | | **197** | **264** | **175** | **202** | **295** |

A healthy cycle has 24 kB. A busy relay passes about 0.7 kB/s, which is 200 kB in a cycle, so these devices were saturated throughout, with queues of 30 s and more. Their radios sent 2 to 3 MB, since collisions multiply each byte by 10 to 20.
No kind has a majority, and the largest differs from seed to seed. Removing one loop therefore gives its airtime to the next, which is why earlier attempts with single rules measured nothing.

## The loops

1. **Receipts expire.** Each device repeated its record once in a round timeout while the round was late. Each repetition closed a shard batch, which drew a confirmation and a copy for each signer: 700 to 970 sent batches in a cycle, against 116. After any outcome, the collecting leaders forwarded the repetitions with their signatures, even for a region that the round had left out.
2. **Replies to fetches expire in the queue that they cause.** A storing leader sent 20 kB every 10 to 15 s, in parts of 650 to 1,300 B, into a path of 0.7 kB/s. About 250 devices then fetched again. In seed 509, this was 103 of 258 kB.
3. **Link reports spread without traffic.** Each holder of one report got all evidence about the same dead device, so nearly every device subscribed to nearly every report. Each restart of a device then sent several versions of each neighbor's report to all of them. Even with bit 0 below, over 80% of the messages were such versions.
4. **A returning link ended every backoff.** Links return all the time while devices restart. So the shards behind a cut repeated their batches every few seconds, and a storing leader polled its shards every 6 s.
5. **Congestion fails links.** In cycle 7 of 11415, the batches of six shards took 36 to 46 hops to a leader 5 to 12 hops away. The links around that leader kept being tested again, and the detours led back into the same queues. Its signers changed with each report, and each change sent the whole pool again. Whether tests or probes failed those links is not established. With loops 1 to 4 limited, that cycle 6 had 50 versions of reports, so this loop got no rule of its own.
6. **The last extra round overran the cycle.** One that was proposed 250 s after a window still delivered outcomes, and caused fetches, in the next.

One lost cycle had no loop. In cycle 0 of 11413, a full poll without a quorum replaced the dead sites at 120 to 150 s. It counted as the cycle's attempt, so the new sites were polled only 70 s later, or never.

## The rules

The bits are those of `experiments/repair_traffic/switches.patch`, which applies to d889f4c0 and reads the mask from `NEXMOOR_EXPERIMENT`. Mask 16367 has the adopted rules as they were measured, and bit 9. The product has [four later corrections](#corrections-after-the-measurements), and applies the rules only to a mesh with shards.

| bit | loop | rule | its own gain |
| --- | --- | --- | --- |
| 1 | 1 | Until the scheduled round has an outcome, a confirmed device keeps its receipt and asks for no stand-in. | 269 further records of 96 devices become under 24 |
| 7 | 1 | After a poll, a collecting leader closes four batches at once, and then one in a quarter of a round timeout. | 59 batches for 60 restarts become at most 28 |
| 2 | 1 | It forwards three repeated records with their signatures, and then one in half a round timeout. | not isolated |
| 11 | 2 | A site sends each part once in an interval, and serves the fetchers of four cells at a time. The interval grows with the reported queues. | 86 replies become 21; seed 509, cycle 4: 103 kB become 19, with bits 10 to 13 |
| 3 | 2 | A device waits for one to two times the reported congestion before it asks a site, and does not ask near the window's end. | too little without bit 11: see 509 below |
| 0 | 3 | Evidence of a death goes only to the neighbors that have sent to that device in this cycle. | reports of 11415, cycles 3 and 4: 12.6 and 24.6 MB become 4.2 and 7.7, with bits 1 to 7 |
| 13 | 3 | A later version follows an earlier one only if it withdraws or renews something. | those become 2.8 and 5.8 MB, with bits 8 to 12 |
| 6 | 4 | A returning link does not end the backoff of a call whose recipients are still unreachable. | the busiest radio of 11415, cycle 3: 1,468 kB become 798, with bits 0 to 7 |
| 12 | 4 | The repeated polls of the shards back off although links return. | 509, cycle 4: 206 polls become 90, with bits 10 to 13 |
| 8 | 5 | A signer gets the pool once in a round. | not isolated; with bit 9, it changed nothing before the collapse |
| 5 | 6 | After congestion, a bound cycle starts no round in its last round timeout. | not isolated |
| 10 | | A full poll without a result is repeated at once if its decision has replaced members. | cycle 0 of 11413 binds, after 215 s, with bits 11 to 13 |

Only the counts of bits 1, 7 and 11 come from a test that isolates the rule. A run of 1,000 devices takes 3 to 10 minutes of CPU time, so the other rules were measured in two groups. The second group, bits 8 to 13, was also the first to run with the airtime reserve.

### Results on the seeds that were used for tuning

Each cell has the median seconds to the binding answer in cycles 5, 6 and 7. A dash is a cycle without a binding round.

| rules | 11413 | 11415 | 509 |
| --- | --- | --- | --- |
| f040e541 | -, -, -; cycle 0 lost | -, -, - | not run |
| bits 0 to 7 | -, 31, 22; cycle 0 lost | -, -, - | cycles 4 and 5 lost; stopped |
| mask 16367, with [the airtime reserve](binding-round-airtime.md) | 134, 26, 18 | 121, 68, 18 | 132, 31, 21 |
| timely devices in those cycles | 0, 98, 100% | 0, 0, 100% | 0, 23, 100% |

The reserve alone was not run on these three seeds, so the last step includes its gain.

### Results on other seeds

Both columns are d889f4c0, which has the airtime reserve. A cycle is lost if under half of the required devices get their binding answer.

| case | without the rules | mask 16367 |
| --- | --- | --- |
| `mixed`, 250 devices, seeds 7001 to 7012: timely answers | 86.5% | 87.4% |
| lost cycles; the busiest radio's mean kB in a cycle | 2; 561 | 1; 501 |
| `mixed`, 1,000 devices, seeds 7101 to 7104, 7106 and 7107: timely answers | 67.8% | 80.1% |
| lost cycles; quiet cycles with any late device | 4; 5 | 0; 1 |
| timely devices in cycles 5 to 7 of seeds 7104 and 7107, which collapsed | 0, 0, 0% and 0, 0, 99% | 0, 100, 100% and 50, 100, 100% |
| `valley`, 1,000 devices, seeds 21 to 24 on three radio streams: mean of the first cycle; of the second | 18.4; 14.6 s | 16.6; 15.1 s |
| its seed 21, when one of four leaders dies 1 or 5 s after the window: mean; worst | 23.4; 29.9 s | 23.6; 29.1 s |

The differences at 250 devices and in `valley` are within the noise. Most of the gain at 1,000 devices is from the two seeds that collapsed. Seed 7105 lost no cycle with the rules, and its run without them did not finish.

### Corrections after the measurements

Existing tests failed with mask 16367, and each led to a narrower rule. The corrected rules were not measured again on `mixed`.

| test | correction |
| --- | --- |
| `a_poor_link_costs_little_more_than_a_dead_one` failed on 2 of 4 radio streams, against 0. | Bit 13 leaves out only the versions that add failed links. |
| That test and `an_overload_ends_with_its_cause` have no shards. The cause of the second failure is not traced. | Bits 0 and 13 apply only with shards, where they were measured. |
| Two tests in which all batches of a shard are lost | The burst of bit 2 is 16 records instead of three. |
| `stand_ins_of_the_region_take_turns_while_confirmed_records_have_no_effect` | Bit 1 applies only to a record from the window, or after a poll. |

## What failed, and wrong guesses

- **Limiting only the sources of fetches (bit 3).** A device that is far from the queue sees no congestion, and 250 devices that each ask rarely still saturate the reply path. The limit has to be at the site.
- **Refusing every late round after congestion.** The first form of bit 5 also refused the round that could still bind the cycle. It now applies only to a bound cycle.
- **Dropping queued repairs at the start of a cycle (bit 4).** The first group had it, and 11415 stayed collapsed, since the sources refill the queues within seconds. The reserve now has a similar rule.
- **That load-dependent link states cause the detours (bit 9).** Marking no link as poor or slow during congestion changed nothing in the cycles that were compared, and the traced reports had almost no poor link. It was not adopted.
- **Bits 14 and 15 are unmeasured.** They apply no route penalty and fail no neighbor's test during congestion, for loop 5. Their run was stopped once the other rules had removed that loop. Bit 30 prints each change of a neighbor's state with its cause.
- **That `valley` had become 1 to 2 s slower.** The first four seeds all said so, and eight further radio streams showed no difference.

## What remains

In the order in which to build it. Step 1 and most of step 2 [are built since](way-down-bytes.md#repairs).

1. **Sites serve no fetcher during the scheduled round.** In cycle 6 of 11415, replies for the previous cycle's round were the largest kind on the bridge that delayed the polls by 30 s: 3 of 9 to 12 kB in each 30 s. In `Release::advance_release` and `handle_fetch`, skip the fetchers of a round that does not bind the current cycle while `Transport::poll_binding_round` holds. Drop the pending fetchers when the window starts, since the next outcome replaces theirs.
2. **A fetch takes the round's shape.** A reply for one cell repeats the whole header, so a shard costs five replies of 700 to 1,300 B. Let a device ask its collecting leader, which sends the site one list of fetchers. The site replies with one part for the shard, with long tags for those devices, through `OutcomePiece::relayed_zone`. That also replaces the forwarding of repeated records and its budget. It needs a new item, and so a link version.
3. **One boot does not cost one batch.** A shard still sends about 25 batches in a cycle of restarts, and the storing leader copies each to two or three signers: 52 of 235 kB in cycle 4 of 509, and 23 kB more of confirmations. Let every shard close its unpolled batches at the same few times of a cycle while it is congested, as `flush_time` does for streams. The storing leader then passes on only the batches that its next draft selects.
4. **Fewer extra rounds.** [A plain limit has failed](cold-starts.md) since. Each costs about 5 kB at the busiest relays, and 0.7 MB more in the mesh if it floods a configuration. The proposer's budget measures its own airtime, and the bottleneck is usually elsewhere. Let each summary carry its region's queueing delay, and admit a round only while all of those are short.
5. **Withdrawals once in a cycle.** They are now half of the reports, at about 80 messages each. An author should withdraw at once only the first time in a cycle, and otherwise once after the binding round and once a round timeout before the window. [A rule of that kind](link-state.md#rejected) saved 6% of the reports, and was not adopted.
6. **Replacements that know the links.** In 11413, a dead site was replaced by devices 40 hops from the other sites, since the selection sees only who is absent. No budget makes such a cycle timely. The proposer's [survey](relocation.md) has the failed links, and should constrain `select_site`. [Since then](link-state.md#adopted), a collecting site stays in its shard, and one wave of probes covers an island. Reported links still steer no selection.
7. **The late cycles without congestion** wait for notices and late regions. Final cutoffs gained under 3 points in an earlier experiment, and left the devices of a dead collecting leader absent, so they were not repeated.

To measure, use seeds 11413, 11415 and 509 for the collapse, and at least 12 others for the shares. Meshes of 250 and 300 devices did not stay collapsed on any of about 30 seeds, although seed 7008 at 250 devices loses cycles during its faults. Not run: 4,000 devices, `field`, `dusk`, `storm`, `blackout`, `canal`, the search for metastable failures, and real processes.

## The landed code against f040e541

Commit 9ae869b7 has these limits, the airtime reserve, the longer entry tags and the batches of deliveries. Both builds ran the same five unused seeds on Wi-SUN, without a wrong answer.

| case | f040e541 | 9ae869b7 |
| --- | --- | --- |
| `mixed`, 1,000 devices, on time | 85.9% (88.7, 77.9, 87.6, 73.9, 99.2) | 79.0% (81.8, 70.9, 74.6, 65.2, 100) |
| `valley`, 4,000 devices, the worst cycle | 24.3, 27.3, 24.9, 30.5, 23.2 s | 27.8, 24.8, 29.9, 29.0, 24.3 s |

None of those seeds collapses on f040e541, so they show only the costs: **four of five lose 7 to 13 points.** The loss is in cycles with faults, whose median device moved from 23 to 30 s to just over the deadline, and in two that became much later.
Which change causes it is not measured. The tags cost about 0.7 s at this size, and the limits here make some repairs wait.

The two collapsing seeds, with the landed code and the wider margin of an iteration: 11413 and 11415 each still lose one cycle during the faults. The first cycle after the faults is on time at 997 of 1,000 devices in 11413, and takes 276 s in 11415. The second is on time in both.
