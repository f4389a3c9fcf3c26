# The way down without its tags, and repairs in the round's shape

## Problem

At commit cc3574b1, the last of 4,000 devices on Wi-SUN settled 12 to 17 s after the endorsement, where one flood takes 5.8 s. The target is 9 to 10 s.
In `mixed` with 1,000 devices, the council's vote alone took 7 s on average, and outcomes were 44% of all bytes.

## Method

The figures come from `nexmoor simulate --trace-file`, and the variants are in `experiments/way_down/`. All times count from the endorsement's first transmission, since the way up changed throughout.
One cycle varies by about 1 s, so only the rows of one table can be compared, and a difference below 0.5 s proves little. The machine was shared, so the samples are small.

The traces showed four things:

- The signatures decide in most shards. They took 2 to 5 s from the site to the collecting leader, behind the site's own parts.
- A region's signatures left as one item for each shard, so the first hops carried 700 bytes instead of 80.
- Nearly every hop of over 1.8 s was two frames of 400 to 750 bytes from hidden senders at one receiver: two shards' trees, or a tree and a site's route.
- The proposer chose its 11 voters by planned distance. In seed 61012 of `mixed`, two of them were 35 hops away behind failed links, while nearer members were idle.

## The tags

The 32-bit tags were 250 of a part's 620 bytes.

| option | verdict |
| --- | --- |
| The site sends the tags after its batch, ahead of the proposal. | Not built. It adds 2.4 kB for each region to the way up, and the tags would need another salt than the header's hash of the inputs. |
| **The collecting leader computes them from its own batches.** | Chosen. It needs no further frame. The site names the batches by 3 bytes each, and states each tag that does not follow from them. |
| **An extra round states no tag for an entry that is unchanged since the full poll.** | Chosen. The leader's batches of that round hold only a few records, so the previous option gains nothing there. |

**Why the first is safe.** It is a compression. The signatures cover the part with all of its tags, so a device verifies what it verified before. A leader that restores a wrong tag makes the part invalid, as it always could.

**Why the second is safe.** The site certifies, for round r, that the entry's input has entered the table in the full poll's round b or earlier. The input of an entry changes only together with `EntryInput::round`.
So every table from b to r has that input, and a device that has verified its entry in an outcome of one of those rounds knows it. A device without such an outcome, and so every new boot, cannot use the field, and D5 still rests on a long tag.
An input that corrupt firmware has signed after round b has a later round, and gets a tag with all 30 bits of its hash.

My first rule tested only `record_round`. But `Table::revert_presence` lowers that for a device that a full poll has not heard, although its record counts. A device could then have settled on its previous input. I found that by reading, before any run.
The record version may still be later than the one that the device assumes. It then repeats its record, and acknowledges nothing early.

## Results

Seconds from the endorsement. `valley` has seeds 61001 to 61004, with 16 cycles at 1,000 devices and 12 at 4,000. The standard error is about 0.4 s.

| variant | 1,000: decision | median device | last device | 4,000: last device |
| --- | --- | --- | --- | --- |
| cc3574b1 | 4.6 | 7.6 | 9.4 | 14.2 in four of the cycles |
| no derivable tags, and one multicast of the signatures | 4.1 | 6.7 | 8.2 | 13.2 in the same four |
| the same on a later main, with the voters' new order | 4.9 | 7.2 | 8.7 | 12.5; 12.3 in the same four |
| and a shard with a council member waits at its collecting leader | 4.0 | 6.4 | 8.4 | no change in six cycles |
| **and a part whose route has one waits at the site for the decision** | **3.1** | **6.1** | **8.3** | **12.3**; 11.8 in the same four |
| the same, but only for 2 s | 3.2 | 6.3 | 8.5 | |
| instead, every shard waits at its collecting leader | 4.2 | 6.7 | 9.6 | 0.5 s less in six cycles |

The tags and the multicast were measured only together. **The target of 9 to 10 s at 4,000 devices is not met.** Two of the 12 cycles took over 14 s. The first cycle of seed 61004 took 18 s, and the order of the voters was [corrected](../bugs/rounds/distant_voters.md) afterwards, without a further run.

With two regions, no part used to wait for the vote. In seeds 61003 and 61004, the sites' routes cross the council, and the vote then took 5 to 8 s instead of 3. The waiting parts use up most of that gain, so only the median device is clearly earlier.
If every shard waits, the sites' routes are quiet, and the signatures cross them in 1 to 1.5 s. But the collisions between the shards' trees, and any dead relay inside a shard, then lie on the critical path. One cycle took 17 s.
On the `ideal` medium no part waits, since no frames collide.

In `mixed` with 1,000 devices (seeds 61002, 61010 and 61012, five cycles), the median device of a round followed the endorsement by 9.3 s instead of 12.0 s. That build had the tags, the voters' order and a first form of the fetches, and no waiting parts.
A round's outcomes took 0.70 MB instead of 0.92. The timely devices rose from 67 to 89%, but I had chosen those seeds for their late cycles, and two further variants had 79 and 85%. The fetches' own gain was not isolated. With the final fetches, the waiting parts and that day's work on the way up, the same seeds had 94%.
`field`, 10,000 devices and the seeds that collapse were not run.

## The council

| variant | `mixed`, 1,000: mean vote of seeds 61002, 61010, 61012 | `valley`, 1,000 | kept |
| --- | --- | --- | --- |
| cc3574b1 | 5.7, 6.9, 11.7 s | 4.6 s | |
| the smaller parts | | 4.1 s | yes |
| and voters in the order of their routes, absent ones later | 4.6, 6.8, 6.5 s | | yes |
| and the proposal to all 16, a hedge after 60% of its delay, with two more spares and no proposal in it | 4.5, 6.6, 6.3 s | | no |
| and 13 voters from the start | 5.9 s over all three, against 5.9 and 5.8 s in the two rows above | 4.4 s | no |
| no merging of votes | | 5.3 s | no |

Each `mixed` figure has about 25 rounds. I had expected the earlier hedge to gain 2 s, since a lost vote waits 3 to 5 s for it. Its requests and votes cost as much at the proposer's radio.

## Repairs

A device now fetches from its collecting site. That member answers from its own outcome if it can, which covers every device that only lacks the previous header. It sends the storing site one list of the others in each interval.
That replaces the 32 time slots by which each device staggered its fetch during congestion. While the scheduled round runs, no site serves an outcome from before it, and pending fetchers are dropped.

- The reply was at first an unverified piece, as in a release. A garbling relay between the sites would then have spoiled every reply, since no device could penalize that route. The collecting member now verifies the reply.
- The collecting member repeats nothing. With its own retries, each partial reply changed the list and drew the rest again.
- Replies still have one part for each cell, with whole entries. A part for the shard would save a quarter, since the entries are most of it. Long tags cannot replace them: a device forgets the record of a binding round once it accepts a later one.
- A repeated record still goes to the storing site with its signature, since it also repairs a record that no table holds.

## What stands in the way

- **The chain is serial.** Two ballots take 3 to 4 s, the decision 1.5 to 3 s to the site, the site's vote 0.35 s, the signatures 1.5 to 2.5 s to the collecting leader and 1 s to the devices. That is 8 to 9 s in the median region, and the slowest of 64 shards adds one or two collisions of 1.5 s.
- **Devices cannot take the council's signatures instead of the site's.** A site could sign "this outcome, if that ballot is certified" at once, which saves its vote and its detour, about 1.2 s. But an input would be acknowledged before any site has stored the decision, so an epoch after the council's loss could drop it.
- **Shards' trees overlap,** since a shortest path may leave its shard. About half of the hops of over 1 s at 4,000 devices are two such trees at one device.
  `experiments/way_down/routes_within_shards.patch` makes a relay outside the shard cost two more hops. The last device then followed the endorsement by 10.5 s instead of 11.9 at 4,000 devices (5 cycles of seeds 61001 and 61003), and by 8.3 instead of 8.7 s at 1,000 (18 cycles of six seeds).
  From the window's end, that was 23.0 against 23.1 s, and 16.8 against 17.4 s. It is not adopted, since it has had no run with faults and no test. It is the next thing to try.
- **One ballot instead of two** needs all 16 members, and the farthest is twice as far away as the eleventh.
- **A collecting leader that dies after its batch costs its shard 7 to 9 s,** and a relay on a site's route 2 s (`valley`, 1,000 devices, seed 61001, one run). The site learns of the death only from its part, and then sends the whole part to the next member. A copy for that member in every round would add a long frame at each leader.
