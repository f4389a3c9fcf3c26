# Deliveries travel as certified batches, and stay at their devices

## The problem

With a valve at each of 4,000 devices, the ledger [got 30% of the deliveries](../bugs/ledger/ledger_falls_behind_valves.md), and the rest expired. On Wi-SUN, a recorder requests one chunk of 900 bytes in 0.75 s, or about 300 kB in a cycle, and the rounds and indexes take a third of that.
A faster recorder would take the binding round's airtime, so the reports had to shrink.

## The least bytes

| a cycle's 4,000 deliveries | kB |
| --- | --- |
| volumes of 0 to 3 m³ in liters, 11.6 bits each | 5.8 |
| volumes with all 53 bits, as when a valve reports its grant | 27 |
| one certificate and header for each of 64 shards, about 100 bytes each | 6 |
| signed reports, as they were sent, with several cycles in each | 280 |
| batches, measured with volumes in liters | 22 |

The device, the cycle and the kind of entry follow from the position in a batch. Of a former report's 134 bytes, 64 were the signature, and 54 the ids, the total and the grant's volume.

## The options

All times are from the simulator: `calm`, 4,000 devices, the profiles `wisun` and `cortex_a`, seed 7. That is one seed, and single cycles scatter by 2 s.

| design | the last device settles, mean of the warm cycles | result |
| --- | --- | --- |
| no valves, no recorder | 19.0 s, 5 cycles | |
| the running total in each record, in liters | 19.7 s, and 5.3 s more in the first cycle | rejected |
| the same with all 53 bits | 20.8 s | rejected |
| no valves, a recorder | 20.2 s, 9 cycles | |
| a certified batch of each shard, a recorder | 19.3 s, 9 cycles | chosen |

The running total was a prototype: `experiments/running_total.rs` adds it as an input field, which takes the real path and encodings. The guess was that it would cost 4 s, since 6 more bytes in a record had once cost 9 s. That was wrong, and with meters it would have met the limit of 2 s.
It lost on what it cannot carry. A total in a table lives for the 90 minutes of its round, so a longer stop of the recorder lumps the water, and so does each cycle in which a device is absent. Outage water, open claims and missed cycles would have needed the signed reports beside it.
Batches carry all of those, and are off the round's path.

The site's certificate has since been replaced by [the devices' own signatures](batch-signatures.md). At the time, two further designs were not built. An aggregate of the devices' own BLS signatures needs no trust in a site, but `verify` would compute 4,000 pairings for each cycle. One signature in an hour over a hash chain leaves that hour unverified.

## Choices within the design

- **The planned site signs, and not the current one.** The manifest alone then verifies a batch, also of a cycle whose round is lost. A shard whose planned site is dead sends signed reports, which is 8 kB in a cycle.
- **Small meshes keep each device's signature,** since they have the airtime.
- **Sequence numbers replace the totals.** A total restored lost water in the wrong cycle, and a boot's id, index and total would have cost 16 bytes in each row. A number that starts from the cycle is equal across a shard, so it costs nothing, and still shows each gap.
- **The collector rotates.** One that acknowledges and drops then leaves gaps, and does not just make its shard silent.
- **Two batches in a cycle.** One would save about 6 kB, and a valve that closes late would wait half a cycle longer.
- **An open claim waits for its delivery.** At first it traveled with the previous cycle's late report, with 8 bytes for its volume. Holding it back took a cycle from 30 to 22 kB.

## Results

These are from the example `measure_billing`, with the real recorder at the device that is farthest from the root. Each valve reports liters at a random time in its cycle. The runs precede the present shares of the recorder's requests, which were equal then.

| run | result |
| --- | --- |
| 1,000 devices, 10 cycles | Each delivery was billed within one cycle of its own cycle's end. |
| 4,000 devices, 10 cycles | 99.4% within one cycle, and all within 1.33. |
| 4,000 devices, 62 cycles, with open claims held back | All 246,171 deliveries that were due were billed within one cycle. The rounds took 17.5 to 22.4 s. |
| 4,000 devices, a farm of 94 cut off for an hour | Its outage water was billed within two cycles of its return. |
| 4,000 devices, the recorder stopped for two hours | All 98,000 deliveries were billed in their own cycles, 70 minutes after its return. |
| 1,000 devices, the recorder stopped for a day | All 288,000 deliveries were billed in their own cycles, 70 minutes after its return. |
| 1,000 real agents, a period of 75 s, exact volumes | Each delivery of eight cycles was billed within its own cycle. |

## What it costs

- **The binding round:** nothing that these runs can show, while the recorder keeps up. While it caught up, most rounds took 19 to 27 s, and one took 50 s, which is untraced. The round of the farm's return took 67 s, and 51 s without valves after a shorter outage.
- **Airtime:** a device sends 38 kB in a cycle instead of 27 kB, and the busiest 0.8 MB instead of 0.74 MB.
- **Flash,** by count and not measured on a disk: a device appends one page of under 400 bytes in 16 cycles, beside the 200 flash pages of its claims and reports in that time. Its history takes up to 2 MiB. A replica gets about three batches in a cycle, where it wrote up to 15 times, and its log takes up to 2 MiB.
- **Memory:** up to 340 kB of history at the default period. A replica grows by 2.4 kB in a cycle, up to its former limit of 1 MiB.
- **The ledger** grows by 1.7 MB in a cycle instead of 0.7 MB without valves, and `verify` takes about 2 s for it on a loaded machine.

## What is missed

The aim was to catch up on a day within an hour. At 4,000 valves, a day is 1.7 MB of volumes, and 6.3 MB as batches. A recorder gets 3.6 MB in an hour, of which the new and the 18 retained rounds take half.
It gained 14,000 deliveries in a cycle once those rounds were done, so a day takes about seven hours. Nothing expires meanwhile, and `export` exits with 3. Meeting the aim needs both one batch for many cycles and a faster recorder in the idle part of the cycle.

## Earlier releases

The stored mesh of commit f040e541 in the test fixtures ran under the new agents and recorder. Its ledger exported the same bytes as before, and its recorded, unrecorded and unsent reports were each billed once.
