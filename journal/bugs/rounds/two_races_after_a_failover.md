# Two races made a recovery miss the deadline

**Found by** two tests with one seed, which began to fail when the airtime reserve and the longer entry tags moved the timing. Both races are in f040e541 too: on the same seeds, the first misses the deadline in 8 of 24 runs there, and the second in 1 of 8.
For a while both tests were marked as known issues, although a second reader had objected that neither was wrong.

## A takeover at the start of a cycle

**Symptom.** The proposer, which also leads the storing site, dies after 25 s of inputs, about 6 s before a cycle starts. The mesh settled after 11 to 14 s in 19 runs of 24, and after 31 to 33 s in 5.

**Cause.** The successor takes over at 299 s, and repeated records still arrive at 300 s, when the next cycle begins. `Triggers::find_close_time` carried background records into a window only if the latest one had arrived before the cycle, so no batch closed until the scheduled round.

**Fix.** A record whose new input was stored before the cycle counts as carried over, whenever it arrives. Testing the first arrival instead would give every mesh with streaming sensors a round in each window.

**Test.** `a_takeover_at_the_start_of_a_cycle_meets_the_deadline`, with 48 runs.

## The suspension of a region whose sites have died

**Symptom.** The round that follows the replacement of the 15 dead members took 9 s on five of eight seeds, and 19 to 21 s on three.

**Cause.** That round is a full poll. It waited for the suspended region's own poll, whose new leaders hear its devices one by one, and then for each batch that they announced. No input of that region counts.

**Fix.** A round that binds no cycle carries a wholly suspended region as soon as the others have answered, and ignores its notices.

**Test.** `the_suspension_of_a_region_whose_sites_have_died_meets_the_deadline`, with 16 runs. `a_resumed_device_is_missing_while_neither_it_nor_its_former_replicas_can_be_reached` allows 30 s again, instead of 40 s.
