# A batch has the sum of its devices' own signatures

## The problem

[Batches](report-batches.md) replaced each device's signature by a certificate of its collecting site. So three corrupt members of that site could bill any volume to any of about 64 devices, which commit f040e541 did not allow. A second reader found that this had been written down as an assumption.

## The options

| option | result |
| --- | --- |
| Each device checks its batch, and corrects it under its own signature. | A corrupt site can certify a further batch at any time, which the device never sees. Not built. |
| A recorder compares each device's signed digest with the ledger once a day. | Bills are wrong until then. After a restored disk, a forged row and a lost one look alike. Not built. |
| The devices sign the finished batch, which one pairing checks. | A second round trip for each device, and a new batch whenever one does not reply. Not built. |
| Each device signs its own row with its BLS key, and the collector adds the signatures. | Chosen. A batch needs no signing round, and any one member of the site can collect. |

A collector can still omit a row. The ledger sees that as a gap or as an overdue report, and the recorder asks the device.

A mesh without BLS keys first kept the site's certificate, and its weakness, since a signed report in each cycle would make its recorder fall behind for good. Its devices now [sign several cycles at once](../bugs/ledger/small_mesh_accepts_site_batch.md#no-site-certifies-a-batch-anymore). The planner issues BLS keys to every mesh of 100 or more devices on a radio of up to 500 kbit/s, unless `aggregate_signatures` is false.

## Results

These are from `measure_billing`: `calm`, `wisun`, `cortex_a`, seed 7, one run each.

| run | the last device settles | billed after the end of its cycle | signed bytes for a delivery |
| --- | --- | --- | --- |
| 1,000 devices, 5 cycles, no valves | 13.4 to 15.7 s | | |
| the same with valves | 13.6 to 16.0 s | within one cycle | 5.3 |
| 4,000 devices, 4 cycles, with valves | 19.7 to 22.9 s | within one cycle | 5.3 |

With the site's certificate, 4,000 devices took 17.5 to 22.4 s and 5.5 bytes, on an earlier build.

## What it costs

- **A collector** checks a BLS signature for each device. By the profile `cortex_a`, that is 75 ms each, or 5 s in its cycle, after the binding round. A replica would stall for 2 s on a batch, so it stores one unverified, within its sender's share of the space.
- **`verify`** took 3 to 6 ms for a report on one core of an overloaded machine, where it took 0.5 ms. That is 12 to 25 core-seconds for a cycle of 4,000 valves, so it now checks the signatures on all cores. A recorder does the same work on one.

## Catching up is still too slow

The aim is a day of 4,000 valves within an hour. This was the count before [the present design](catch-up.md).

| what a recorder needs in that hour | today | least |
| --- | --- | --- |
| 288 cycles of deliveries | 6.1 MB | 1.7 MB, at 11.6 bits each |
| 12 new cycles of deliveries | 0.25 MB | 0.07 MB |
| 18 retained and 12 new rounds | 1.65 MB | 1.65 MB |
| sum | 8.0 MB | 3.4 MB |

It gets 3.6 MB in an hour, and part-filled chunks and health reports take some of that. So even the least bytes do not meet the aim at this pace. About 100 of a batch's 165 bytes are its signature and headers, and sums of BLS signatures can be added again, so a replica could now merge a shard's batches of an hour into one. That would save over half.
But both replicas would then list different ids for the same rows, so the index must change too. The rest needs a faster pace in the idle part of the cycle, which has to be measured against the extra rounds.

## Rounds still expire

A round that no recorder fetches within 90 minutes is lost, while its reported water is billed. Its holders could keep about a day in their 2 MiB. But a day of rounds is 16 MB at 4,000 devices, or over four hours of the recorder's whole pace, so it would multiply the time above. They [last 72 hours](../bugs/ledger/K7.md) since the old rounds come last.
