# The first cycle's longer cutoff let one late shard delay a small mesh

A full run of the tests found it, after two changes had met: `a_late_shard_leaves_the_other_devices_their_deadline_in_the_first_cycle` failed. With one shard's last batch lost, the other devices of a mesh of 300 took over 25 s.

**Cause.** Until a cycle is bound, a region [waited twice as long](../../decisions/cold-starts.md#the-first-inputs-get-a-longer-cutoff) for records, 17.6 s instead of 8.8 s. That was measured on 4,000 devices, where long first records cross many hops, but applied to every mesh.

**Fix.** The additional wait is twice the time to cross the mesh, but at least half of the usual cutoff and at most all of it. By that formula, 4,000 devices on Wi-SUN wait as long as before, and 1,000 about as long. Neither size was simulated again.

| additional wait, in seconds | the other devices settle after | a batch that is 10 s late still counts, on 160 devices |
| --- | --- | --- |
| 2 | 19.2 s | no |
| 3 and 4 | 20.4 and 20.3 s | yes |
| 5 and 6 | 23.9 and 23.0 s | yes |
| 7 and 8 | 25.8 and 24.9 s | yes |

The rule gives these two meshes 4.4 and 3.75 s. One crossing without the lower bound was tried first, and was too short for the smaller one.

**Tests.** The one above, and `only_the_first_cycle_waits_past_the_usual_cutoff_for_the_last_batch_of_a_shard` for the cutoff itself. The last column held only for the test's seed: a lost batch is repeated after about 7 s and then after the cutoff, so 9 of 10 seeds listed absent devices. That is [fixed](repetition_misses_first_cutoff.md) since.
