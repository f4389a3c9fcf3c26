# Where the time of a cycle goes

`cargo run --release -p nexmoor-testbed --example time_table SCENARIO SEED` prints the tables of simulated devices. Times are seconds from the end of the input window.
The long tail is the time from the 90% to the last. The shares are measured from the previous row's 90% to this row's, in samples of 0.1 s:
**computing / sending / on disk / holding bytes that a neighbor has not yet acknowledged**. The last contains the second, and the rest of it is waiting for the channel, for a retry or for that acknowledgment. In all other time, a device has nothing to send, and waits for another's message.

## 4,000 devices on Wi-SUN, commit cc3574b1

`valley`, seed 61003, simulated with `cortex_a`, 20% loss, stalls and 2% corrupt firmware. The table is the second cycle. Of the four seeds that were run, this one is the fastest: the others' warm cycles took 21 to 29 s.

| phase | units | half | 90% | last | long tail | all devices, % | the 1% that send most, % | why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| record at its collecting site | 3,866 devices | -8.9 | -1.1 | 2.3 | 3.4 | | | The readings' own times, and lost frames: one took 1.5 s for 2 hops. |
| shard batch at its storing site | 65 shards | 2.1 | 3.5 | 5.0 | 1.5 | 0.2 / 0.6 / 0.0 / 4.2 | 6.7 / 12 / 0.0 / 53 | Waiting for its last record, and then 16 hops in 3.1 s, since all shards send at once. |
| batch at its computing site | 8 regions | 4.6 | 6.8 | 6.8 | 0 | 0.1 / 0.2 / 0.0 / 0.7 | 3.7 / 6.6 / 0.1 / 27 | Waiting for that shard, and then 16 hops. |
| summary at the root | 8 regions | 6.2 | 8.4 | 8.4 | 0 | 0.0 / 0.1 / 0.0 / 0.2 | 2.2 / 3.8 / 0.0 / 17 | The same region. |
| proposal | 1 | | | 8.6 | | 0.0 / 0.0 / 0.0 / 0.3 | 4.7 / 3.5 / 0.0 / 7.5 | |
| the first device has settled | 1 | | | 13.7 | | 0.1 / 0.8 / 0.0 / 2.9 | 1.6 / 14 / 0.0 / 39 | Waiting for others: an endorsement and two ballots take 3.2 s. |
| all stages settled | 3,637 devices | **17.0** | **18.0** | **19.5** | **1.6** | 1.8 / 3.0 / 0.1 / 12 | 2.3 / 18 / 0.1 / 56 | More hops: 19 to its storing site, and 25 from there, with a part of 740 B. |
| **the window's end to the 90%** | | | 18.0 | | | 0.5 / 1.1 / 0.0 / 4.6 | 2.3 / 8.2 / 0.0 / 31 | |
| **the limit** | | | | **5.1** | | | | |

Its first cycle took 19.6, 21.4 and 24.7 s, with the proposal at 10.5 s. The first cycles of the three other seeds took 34 to 36 s.

**The limit.** Every answer depends on every input, so at least one frame has to cross the mesh. The simulator floods one small frame over the same links, with their loss and stalls, and without other traffic: 5.1 s in this cycle, and 5.8 s in the first.
A result that is certified in one location needs a way in and a way out, which is two half floods only if every step lies on a shortest path. The round takes **3.8 times the limit**, and a first cycle 4.3 to 6 times.
Neither the processors nor the radios' bit rate is the limit: the busiest 1% compute for 0.4 s and send for 1.5 s of those 18 s.

**What they wait for.** The average device has nothing to send for 95% of the time, and even the busiest for 69%. So the coordination decides. The slowest device's path has 104 hops in 19 steps, at 0.19 s for each hop, where a flood needs 0.07 s.
A busy device holds unacknowledged bytes nearly four times as long as it sends, so most of a hop is waiting after collisions.

## With faults

`mixed`, 1,000 devices, seed 61010, the same commit: dead devices, links that fail for minutes, and a band of rain.

| cycle | last shard batch | proposal | half of the devices | 90% | busiest 1%, up to the 90% |
| --- | --- | --- | --- | --- | --- |
| 0 | 8.3 | 11.2 | 20.4 | 22.3 | 2.5 / 12 / 0.0 / 64 |
| 1 | 5.9 | 9.1 | 18.3 | 20.3 | 2.6 / 12 / 0.0 / 44 |
| 2 | 20.3 | 21.8 | 32.1 | 42.8 | 1.5 / 25 / 0.0 / 87 |

In cycle 2, half of the shards had arrived at 2.7 s. The whole mesh then waited 17 s for the last ones, so a local fault made every device late. The busiest relays were saturated throughout, and still sent for only a quarter of the time.

## What follows

1. Most devices wait, so the coordination has to change: fewer serial steps, and no level that waits for a straggler.
2. The tail of a healthy round is short. Spreading work gains little.
3. At the few busy relays, the number of frames decides, and not their bytes.

## The same cycles at commit 5de1301b

That commit has the [cutoffs](cutoffs.md), the [smaller way down](way-down-bytes.md), and the work on [links](link-recovery.md), [replacements](link-state.md) and [starts](cold-starts.md). Its simulated submissions take 20 to 100 ms. The table's program starts the mesh early, as before.

| phase | units | half | 90% | last | long tail | all devices, % | the 1% that send most, % | why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| record at its collecting site | 3,866 devices | -8.9 | -1.1 | 3.0 | 4.0 | | | A reading that was stored 10 ms after the window, which now counts, and lost frames. |
| shard batch at its storing site | 65 shards | 2.3 | 4.0 | 8.4 | 4.3 | 0.2 / 0.6 / 0.0 / 4.0 | 4.5 / 13 / 0.0 / 52 | A fault: on the critical path, one vote took 3.5 s for one hop. |
| batch at its computing site | 8 regions | 4.9 | 7.4 | 7.4 | 0 | 0.1 / 0.2 / 0.0 / 0.9 | 2.9 / 7.0 / 0.0 / 29 | Waiting for that shard. |
| summary at the root | 8 regions | 6.9 | 9.0 | 9.0 | 0 | 0.0 / 0.1 / 0.0 / 0.3 | 2.2 / 6.2 / 0.0 / 29 | The same region. |
| proposal | 1 | | | 9.3 | | 0.0 / 0.1 / 0.0 / 0.5 | 4.2 / 7.3 / 0.0 / 43 | |
| the first device has settled | 1 | | | 14.7 | | 0.1 / 1.0 / 0.0 / 3.8 | 1.1 / 13 / 0.0 / 38 | Waiting for others: the votes take 3.2 s. |
| all stages settled | 3,637 devices | **17.1** | **18.2** | **20.1** | **2.0** | 2.1 / 2.9 / 0.1 / 12 | 2.4 / 18 / 0.1 / 56 | More hops: 22 to its storing site, and 36 from there. |
| **the window's end to the 90%** | | | 18.2 | | | 0.5 / 1.0 / 0.0 / 4.5 | 2.4 / 8.2 / 0.0 / 30 | |
| **the limit** | | | | **5.1** | | | | |

**This healthy cycle is no faster than before.** The gains are under faults, where no level waits for a straggler any longer:

| `mixed`, seed 61010 | last shard batch | proposal | half of the devices | 90% | busiest 1%, up to the 90% |
| --- | --- | --- | --- | --- | --- |
| cycle 0 | 8.8 | 11.3 | 19.0 | 21.2 | 2.9 / 13 / 0.0 / 70 |
| cycle 2 | 4.7 | 9.1 | 18.4 | 20.3 | 0.9 / 11 / 0.0 / 68 |

In cycle 1, the proposal came at 9.0 s and half had settled at 19.4 s. Over a tenth got their answers minutes later, in a cycle in which even a flood took 270 s.

## 4,000 real agents

One machine cannot answer how long a cycle of 4,000 real agents takes: they need 22 GB and about 20,000 threads, and would share a scheduler. The question for eight machines of 4 cores is whether late readings, the inference of contention and the polls of the clocks still cost what they did at f040e541, and what else makes real agents slower than simulated ones.

The runs are `valley` on the `ideal` medium with cycles of 75 s, and 500 agents on each machine. Traffic went through tunnels on those cores, and the machines' speeds vary. Neither checker found a violation, and each cycle took one round.

| commit, seed | cycle | the first device | half | 90% | last | long tail |
| --- | --- | --- | --- | --- | --- | --- |
| f47fcec8, 90001 | 0 | 7.8 | 9.4 | 10.5 | 11.8 | 1.3 |
| | 1 | 7.0 | 8.3 | 9.3 | 10.7 | 1.4 |
| | 2 | 6.8 | 8.3 | 9.5 | 11.7 | 2.2 |
| 5de1301b, 90002 | 0 | 10.2 | 11.8 | 12.7 | 13.8 | 1.1 |
| | 1 | 7.9 | 9.6 | 10.4 | 11.4 | 1.0 |
| | 2 | 6.7 | 8.3 | 9.0 | 9.9 | 0.9 |

An independent measurement of f040e541 on another seed had 29 to 44 s in warm cycles, and up to 48 s in the first. That commit was not run again on these machines.
One frame needs 2.5 s to cross the first mesh without any loss, so a warm cycle takes about 4.5 times the limit. In the first 10 s of the last cycle, the machines computed for 22%, waited for the disk for 0.3%, lost 2.7% to the hypervisor, and were idle for 75%.

## The first cycle at commit 073a53fe

`valley`, 4,000 devices, seed 90802, with [the work on relays](relay-contention.md). The table's program now starts the mesh as the launcher does. Of 13 seeds, this one has the fifth slowest first cycle. Each cell is the first cycle, and then the second.

| phase | half | 90% | last | long tail | all devices, first cycle, % | the 1% that send most, % | why the first cycle's last was last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| record at its collecting site | -8.8; -9.2 | -1.2; -1.3 | 2.4; 1.8 | 3.6; 3.1 | | | The readings' own times |
| shard batch at its storing site | 3.2; 2.2 | 5.8; 3.3 | 11.2; 4.6 | 5.3; 1.3 | 0.1 / 0.7 / 0.0 / 3.8 | 3.4 / 20 / 0.0 / 63 | One batch of 451 B took 9.7 s for 14 hops. A warm one has 200 B, and takes about 1 s. |
| batch at its computing site | 7.5; 4.4 | 12.5; 5.3 | 12.5; 5.3 | 0 | 0.0 / 0.3 / 0.0 / 1.2 | 1.2 / 13 / 0.0 / 44 | Waiting for that shard, and then for the delta |
| summary at the root | 11.3; 6.6 | 15.3; 8.4 | 15.3; 8.4 | 0 | 0.0 / 0.2 / 0.0 / 0.9 | 1.4 / 5.8 / 0.0 / 30 | The same region |
| proposal | | | 15.7; 8.7 | | 0.0 / 0.2 / 0.0 / 0.6 | 4.7 / 13 / 0.0 / 32 | |
| the first device has settled | | | 21.5; 13.3 | | 0.0 / 0.6 / 0.0 / 2.2 | 1.3 / 12 / 0.0 / 32 | Waiting for others: the votes take 4.1 s. |
| all stages settled | **24.7; 16.6** | **26.4; 18.5** | **28.5; 20.7** | **2.1; 2.1** | 1.5 / 3.1 / 0.1 / 12 | 2.0 / 20 / 0.1 / 55 | More hops: 17 to its storing site, and 43 from there |
| **the window's end to the 90%** | | 26.4; 18.5 | | | 0.3 / 1.0 / 0.0 / 3.9 | 1.7 / 11 / 0.0 / 36 | |
| **the limit** | | | **5.3** | | | | |

So a first cycle takes 5.4 times the limit, and a warm one 3.9 times. Of the 7.8 s between them, 7.0 s lie before the proposal, and 6.6 s in the slowest shard batch.

## What stands in the way

- **The healthy round is a serial chain of about 100 hops.** The slowest device's path above has 110, in 19 steps, against about 75 for one crossing of the mesh. At 0.18 s a hop that is 20 s. To reach twice the limit, a hop would have to cost 0.1 s, or the chain would have to lose the detours through the storing sites.
- **A hop's time is collisions between hidden senders.** [About 30 link rules](link-recovery.md) gained nothing in whole runs. A chain is within 1.4 times its limit, and a merge point is five times below its own.
- **The way down takes about 12 s at 4,000 devices,** and [its steps are serial for safety](way-down-bytes.md#what-stands-in-the-way).
- **A mesh's first cycle** takes 25 to 35 s at 4,000 devices, or about 48 s if a missed record needs a second round. It decides every case that is judged by its worst one. A region's first table has 7 kB, of which 43% are random boot ids, and a median 4 kB of it leave the storing leader after the window.
  Those longer frames collide. At commit 13730b97, a last batch took 1.8 s at the median, 5.1 s at the 90% and 7.1 s at the 97%, and the round waits for the slowest of 64. [No further variant](relay-contention.md#method) of the batches, routes or priorities shortened that.
- **Even a first cycle as fast as a warm one would not meet 20 s on every seed.** Of 26 warm cycles, 11 took 20.3 to 21.9 s.
- **A failover repeats the dead leader's work,** which [adds 9 to 20 s](link-state.md#what-stands-in-the-way). The death of the busiest relay in a first cycle added 11 to 37 s on five seeds.
- **Jacobi was not changed.** At 1,000 devices, five exchanges between shards take 13 s, and its check crosses the center again in 10 s. On seed 61001, the default took 39.6 and 36.3 s at cc3574b1. Overlaps of 8 and 14 took 3 to 6 s longer, and `block_jacobi` 38.4 and 38.7 s.
