# What else shortens the first cycle of 4,000 devices?

Figures are for `valley` on Wi-SUN with the launcher's start, in seconds from the end of the input window. [Cold starts](cold-starts.md) has the earlier steps, and [the time table](time-table.md#the-first-cycle-at-commit-073a53fe) what stands in the way.

## Problem

At commit 13730b97, the first cycle took 27 to 46 s on seeds 90800 to 90810, and over 30 s on eight of the eleven. The traces showed four causes:

| cause | evidence |
| --- | --- |
| Several regions' flows crossed one relay. | In seed 90804, the sites of five regions lay near the root. Previews, batches and summaries crossed one link in both directions, and summaries took 10 to 12 s for 11 to 24 hops. |
| A site sent every long tag. | The collecting leader [derived](way-down-bytes.md#the-tags) only short ones, and every new boot gets a long one. So eight parts of 780 to 1,000 B left each site, and the last took up to 14 s. |
| A lost record of a new boot was not sent again. | [The bug](../bugs/rounds/new_boot_ignores_repeated_poll.md) costs seed 90812 a second round, and is only partly fixed. |
| One record arrived just after its shard's deadline of about 6.5 s. | 7.1 s in seed 90811, behind a jammed leader, and 7.8 s in 90815. In 8 of 143 runs, more devices were absent than in that seed's best run. |

**Pinned councils are not the cause.** Of the seeds 90800 to 90804, only the first has a [pinned council](pinned-committees.md), and took 31 s. The one with 46 s has none. Seed 90808 has one and took 43 s, with a root that is 42 hops from one site.
Variants that change nothing measurable move one seed by about 2 s, and rarely by over 10 s. So five seeds cannot show a regression since commit db192377, which took 29 to 34 s.

## Method

Each switch of `experiments/relay_contention` was on in a random half of the runs, and each run had a partner with the complement. A regression on the switches and the seed gives the effects, with the slowest 7% of the runs capped.
There were about 200 runs. The standard error of an effect on the last device is 0.5 to 0.8 s, so only the first two rows are more than twice that.

| switch | variant | last device | kept |
| --- | --- | --- | --- |
| `w=0.01` | The planner charges each storing anchor for the growth of the sum of the relays' squared loads. | **-1.5**; the proposal -1.3 | yes, at 0.03; 0.04 gained a further 0.4 |
| `lt=1` | The collecting leader derives long tags too. | **-1.6**; the way down -1.1 | yes |
| `pull=0.3`, `0.8` | The first site lies nearer to its shards, or to the root. | +1.9; 0.0 | no |
| `pull2=0.4`, `cpull=0.2` | The same for the second and the collecting sites | +0.4; +0.1 | no |
| `cw=1.5` | Collecting anchors avoid other shards' routes. | +0.2 | no |
| `dc=3`, `tk=1`, `ds=0` | Routes avoid collecting leaders more, avoid the tables' paths, or avoid no storing member. | +0.7; +1.3; +0.1 | no |
| `sh=2` | A route between two devices of a shard stays in it. | -0.1 | no |
| `late=1`, `pv=1` | A further batch before the window's end; a further preview at its end | +1.1; 0.0 | no |
| `ncw=1` | No part waits for the council. | +0.1 | no |
| `fc=1`, `rc=1`, `rw=3`, `fr=700` | Only the early forecast; chunks at the critical priority; a root nearer to its council; longer fragments | -0.6 to -1.2 each | no |

The last four seemed to add up to 3 s. Together, on ten further seeds, they took 29.5 s against 29.9 s. So I had selected noise.

**Wrong guesses.** I expected the routes to spread the load more cheaply than the placement, but every detour cost more than it saved. I also saw collecting leaders that relayed other shards' batches while their own waited, yet moving them gained nothing.
My first form of the long tags took an empty ancestry for a confirmed boot. A first record has one too, so the field now states the tag's length.

**Not built: time slots for hidden senders.** A slot must hold three attempts of a full frame, or the retries jam the next one. With four neighbors that is a period of 1 s, and by calculation a relay would pass 1.5 times as much, for 0.5 s at each such hop.

## What was kept

- **The placement** (`layout/relay_loads.rs`) needs no format, since the manifest lists the anchors. It applies from three regions on, where frames collide, so meshes of 1,000 devices keep their sites. On three meshes of 2,000 devices in eight regions, the busiest relay's load fell from 16 or 17 shard batches to 12 or 13.
- **Long tags** are derived as short ones are. That is a compression, and the signatures cover the restored part.
- **One silent device** gets the longer wait of several until a cycle is bound: about 9.5 s instead of 6.5 s. A shard with a dead device that no link report names closes that much later. Its own gain was not measured.
- Two bugs: one cause of the lost record above, and [a late repetition of a batch](../bugs/rounds/repetition_misses_first_cutoff.md).

## Result

The second row also has other changes of the same day. An independent checker found no violation in it.

| first cycle | seeds 90800 to 90804, used for tuning | new seeds 91900 to 91907 |
| --- | --- | --- |
| 13730b97 | 30.9, 31.0, 33.7, 29.5, 46.1 | 34.7, 30.7, 51.3, 27.8, 37.6, 26.9, 27.1, 31.6 |
| with these rules | 27.8, 25.5, 28.4, 25.7, 29.6 | 27.0, 28.0, 25.7, 25.2, 30.0, **35.3**, 28.9, 25.7 |

The 26 later cycles took 18.3 to 21.9 s. **The first cycle still misses 30 s on some seeds, and 20 s on all.** With only the first two rules, four of ten other seeds took 31 to 38 s.
In seed 91905, a preview of 2 kB took 14 s for 8 hops, from a storing leader that sent 354 kB. Seed 90812 still takes 48 s in two rounds.

`mixed` does not change measurably. These are the shares on time of one build, with the agents' new rules off and on:

| devices | seeds | off | on |
| --- | --- | --- | --- |
| 250 | 91900 to 91907 | 96.6% | 96.4% |
| 1,000 | 91900 to 91911 | 90.7% | 91.2% |

Single seeds of 1,000 devices differ by up to 35 points, and seed 91910 loses a cycle in both.
