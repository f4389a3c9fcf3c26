# How do 500 records reach a region's summary?

[Collecting records](../../docs/internals/collection.md) describes the result. Figures are for `valley` on Wi-SUN, in seconds from the end of the input window.

## The problem

250 records of 100 B went to one leader, which copied them to its signers. At 4,000 devices the last record arrived at 26 s, the batch was certified at 32.5 s, and the last summary reached the root at 39 s.
`nexmoor simulate --trace-rounds` showed why: a chain of relays moves 500 to 700 B/s, so a delta of 2 kB took 4 to 5 s over 6 hops, and one of 4.2 kB took 11 s. Bytes that cross many hops after the window are the whole cost.

## What a collecting site certifies

| option | for | against |
| --- | --- | --- |
| A delta of its slice of the decided table | The receiver needs no record. | The site needs the round and the slice before it can sign. Hints, triggers, budgets and dates exist at two levels. A batch that misses its round is void. |
| **The records without their signatures** | It names no round. T1 to T3, A1 and every rule on triggers stay at the region, unchanged, and the storing sites check them. | It is short only against a reference that both ends hold. |

The second was built. A region's pool holds either kind of record, so the fallback for a dead site is the path that a region of one shard always takes. The model check of T3 is unchanged, since a batch and a summary prove what they did.

## The reference

| reference | result |
| --- | --- |
| none | 14 B for a record, or 7 kB into each leader and on to five members |
| the previous large batch | 270 B for 62 records. A changed site had none, and early batches split it. |
| all earlier batches, chained by hash | The same size, but a late batch or a new member made each receiver fetch 1 kB for each shard. In one first cycle of 1,000 devices, references took 194 kB and repeated batches 265 kB. |
| **the decided table, predicted by the sender** | Any storing member unpacks any batch, in any order. A wrong prediction costs one fetch in the window. |

Columns use exponential Golomb codes around the median, since one corrupt device's value would widen a column of fixed width for all. The fields that rarely differ travel as shared templates. A warm batch takes about 230 B with its certificate, and the region's delta for 500 devices went from 2.0 to 1.1 kB.

## From the first storing site to the second

| option | result |
| --- | --- |
| The delta to all 15 members | 10 kB at the leader; the offer waited 3 to 8 s behind it. |
| The delta to the second site's signers | Not built: in the first cycle it is still 3 kB after the last shard, about 5 s. |
| Both sites close on their own, and the root compares their tables | Not built. One late shard or one direct record makes the tables differ, and it saves only one signing of 0.5 s over the next option. |
| **The leader streams each shard batch to the second site's signers, and then names them** | A certificate of 91 B follows the close: 1.2 to 2.5 s from there to the summary in most regions. |

Eager votes on the summary were left out. They would save 0.4 s, and need the signers to agree on the guess and the time.

## Gains

One binary with and without shards, on 1,000 devices and seeds 1 to 3. Without them, the plan also has the earlier placement and no forecast.

| plan | first cycle | later cycles | busiest device in those |
| --- | --- | --- | --- |
| `shard_size = 0`, `region_size = 400` | 62 to 82 | 26 to 180 | 194 to 1,334 kB |
| the defaults | 21 to 26 | 19 to 22 | 109 to 128 kB |

The steps below were measured on seeds 1 to 3 as they were added. Changes to the links, the timeouts and the root came in between, so only the first is a gain by itself.

| step | devices | first cycle | later cycles |
| --- | --- | --- | --- |
| before | 1,000, seed 1 | 65 | 63 to 66 |
| shards | 1,000, seed 1 | 113 | 41 to 43 |
| followers, early batches, a repeated poll | 1,000 | 48 to 88 | 34 to 40 |
| the same | 4,000 | 61 to 135 | |
| a poll by the shard's clock, chunks for new signers | 4,000 | 46 to 201 | 27 to 35 |
| the table as the reference, waits by progress | 4,000 | 38 to 60 | 25 to 31 |

## Wrong guesses

- **Shards alone made the first cycle slower.** Its 2% of devices turn corrupt when the window begins, so leaders, signers and routes change while records arrive. Each straggler then cost a second delta of 3 kB and a second round, over 25 s. Timeouts also still scaled with the region, to 33 s.
- **Closing early does not help.** A shard or region that gives up on a live device causes a second round. So both levels now wait longer while something still arrives, and briefly for a silent source.
- **An id in the answer was too strict.** A region waited 12 s for a shard whose records it held, because the request was lost, and for shards with two leaders. A batch now lists the devices that it waives, and the region checks the union.

## What is left

- In the first cycle, single items take 3 to 10 s between the two storing sites or around a corrupt member, and the slowest region decides. Its summary is certified at 17 to 36 s, against 11 to 13 s in a warm cycle.
- A hint now takes the way through a shard batch. A device that loses its disk, stores an input and restarts before that hint has an input conflict (`nexmoor search --sharded`, seed 234).
- 3 of 300 sharded seeds were late, and none broke a safety rule. Seeds 120 and 178 passed on a later build, and were not traced.
- A region of one shard still waits half a timeout after the window, for a further reading.
- The summary's leader does not use the `Aggregator` yet.
