# Delivery: when to repeat an item, and when to escalate

> Describes deleted code: the first protocol. Successor: [overload.md](overload.md) and [pipelined-items.md](pipelined-items.md).

## Problem

A sender must get its record or aggregate to a site although relays die, drop or garble, and it cannot tell one lost item from an outage.
[routing.md](routing.md) ended with every aggregate repeated once, unasked, and five attempt thresholds. On five seeds that gave a worst `valley`
cycle of 33 s, a worst `storm` cycle of 42.5 s, and 296 kB at the busiest device.

I had planned negative acknowledgments from the sites. Traces of every message showed that the causes lay elsewhere, so they were never built.

Unless a row says otherwise, figures are for 4,000 devices with `direct`, in the first cycle, when no census has named the corrupt devices yet.
One run is chaotic by about 2 s, so differences of 0.3 s between means of 20 seeds are noise.

## Healthy meshes

Each row is on top of the one before. The busiest device is the mean over the seeds, with the worst in parentheses.

| change | seeds | time | median | busiest |
| --- | --- | --- | --- | --- |
| before | 10 | 20.7 s | 15.0 kB | 175 (256) kB |
| one witness acknowledges an aggregate's first attempt, and only an unacknowledged one is repeated | 10 | 20.5 s | 13.8 kB | 156 (202) kB |
| the same on more seeds | 20 | 21.2 s | 13.8 kB | 158 (273) kB |
| rosters packed by column ([regions.md](regions.md)) | 20 | 20.0 s | 13.6 kB | 148 (268) kB |
| two causes of silent loss removed (below) | 20 | 20.3 s | 13.7 kB | 155 (298) kB |
| no second copies on branches to a single witness, or of relayed votes | 20 | 20.0 s | 13.4 kB | 147 (268) kB |

I had blamed the lost items on corrupt relays. In the two runs that I traced, which were 5 s slower than usual, our own duplicate filter had dropped them:

- Its key held the number of failed links, not the links. A copy on its second detour then matched a sibling's copy on its first.
- While a census spreads, two neighbors avoid different devices and can each route through the other. The first then saw its own envelope again.
  The second now names that link as failed when it returns the envelope.

Neither fix moves the mean, since each case is rare and the runs are chaotic.

## Outages

`storm`, second cycle (a partition, 10% crashed, 2% paused), from the end of the last fault; ten seeds.

| policy | mean | worst |
| --- | --- | --- |
| large aggregates flood from their third attempt; everything turns to fallback sites from its second | 18.2 s | 25.6 s |
| no floods before the eighth attempt | 21.7 s | 40.1 s |
| neither floods nor fallback sites before it | 15.6 s | 19.6 s |
| **as shipped** (with other changes to restarts) | 16.1 s | 19.4 s |

I expected the floods to be the harm. Fallback sites without floods were worse still, probably because they pull records and aggregates into the center, where every
site then votes on parts of other zones. An item that waits on a dead link arrives by itself when the link returns, so during an outage the best
policy is nearly to do nothing.

A sender therefore alternates between its first two attempts, without backoff, until one of two things shows that waiting is pointless: a census with
a quorum, or twice the root timeout. That replaced three of the five thresholds and the special case for large zones. Shortening the timeout to a
quarter after one unfinished round made the healthy round after an outage escalate (40 s on seed 44; 26 s without, on a slightly later build), so it shrinks only from the second.

The price should be relays that acknowledge and drop, since they prevent a quorum. It was not, because the audits find them first. With 2% of 1,000
devices in `drop_routed`, the first cycle took 24, 23 and 50 s before and 24, 23 and 33 s after, on three seeds. A fourth waits out the absence
timeout either way.

## Sites that cannot finish

**A split site hands its zone to the parent's.** Killing the busiest relay on one seed cost 83 s. It was a region's hub, and its death after the
census left one witness with the rosters and no peers. Both later sweeps waited for the cells to step in. Now a witness whose vote is still
uncertified at its second repetition sends the vote and its inputs to the parent's site. The first version also did so when its site had certified
something else, and a test showed that this let a witness get its own refused record counted.

**A fallback site passes items on.** In `outage` seed 4, some records of a cell reached only the parent's site and the others only the cell's. Neither could improve
the census until the covered senders happened to escalate, and the cycle took 65 s. A fallback site that already holds a certificate of the zone now
forwards the item to the zone's own site, whose route from there is usually sound. Together with not postponing for a single acknowledgment once the
root is known, seeds 4 and 5 went from 65 and 39 s to 25 and 38 s (53 and 62 s before any change on this page).

## Rejected

- **Custody at the previous hop.** A relay that dies loses its queue, and the sender repeats only after a round trip. So the previous hop kept each
  upper aggregate for 3 s, pinged the relay once, and rerouted if it was gone. On the seed that prompted it, the cost of the killed relay fell from 9.0
  to 5.2 s. Over 20 seeds the mean went from 3.0 to 2.7 s, with four above 5 s against three. On eight fixed cases (chosen with custody on, so biased
  against it) the mean round was 24.2 s either way, and the busiest device sent 19 kB more. The busiest relay is mostly a bridge between farms, and
  what its death costs is a detour of 20 to 40 hops in each of five crossings.
- **Fewer second copies on a busy radio.** Raising the required gain of a copy by 2 or 5 times the radio's utilization cut the busiest device from 147
  to 138 and 130 kB with Jacobi, and raised the time from 21.1 to 21.3 and 21.7 s. Time comes first.
