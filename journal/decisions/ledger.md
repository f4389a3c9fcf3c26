# Recording 4,000 devices through one radio

The office needs every device's input and values within 60 s of a round, through any agent. One device moves about 10 kB/s on the ideal medium
and 2.7 kB/s on `hopping`, and 4,000 signed records are 400 kB.

## What is fetched

| option | bytes at 4,000 devices | verdict |
| --- | --- | --- |
| Signed records | 400 kB (computed) | The signatures add nothing, since the decided basis holds each table's hash. |
| Unsigned records | 144 kB (computed) | |
| Differences from the previous cycle | about 56 kB (estimated) | Both ends need the same base, which a restart or a gap breaks. Not built. |
| Unsigned records of equal length, transposed and bit-packed (chosen) | 70 kB, certificates included | It has no state, and does not know the record's fields. I had guessed 54 kB. |

Values are not fetched. The recorder recomputes them with the committees' own functions, so recording and `verify` are one code path, and a
corrupt replica or relay only costs a retry. The archive is in memory: several replicas hold each part, and a disk copy would add a write to every round.

## Latency

Time from the last device's settling until the cycle is stored, in `valley`, through the most remote device. The protocol changed between
rows, so small differences are noise.

| change | 1,000 devices | 4,000 devices |
| --- | --- | --- |
| Fetch the first chunk, which states the count, and then the others | 27, 37 s | |
| Request an estimated number of chunks at once | 17, 18 s | 41, 48, 48, 50, 178 s |
| 96 outstanding requests instead of 48, a third of the airtime instead of a quarter, and another replica after one silent timeout instead of two | | 37, 39, 40, 41 s |

I had planned for bandwidth, but round trips dominate: at the lowest priority and 20% loss one takes about 10 s at 1,000 devices. The 178 s case was
not traced; two timeouts at one replica fit it, and the three changes of the last row were not measured separately. One silent replica can still push a cycle past 60 s.
Fetching the regions while the certificates are under way would save up to 10 s, and was not built.

Fetching pauses from the start of a cycle until its binding round is complete. With and without a recorder, 4,000 devices settled in 27.7 and 27.7 s,
and in the next cycle in 25.8 and 25.6 s. In `field` with 1,000 devices, a recorder that started an hour late had all 12 missed cycles after 11 minutes, and the
rounds meanwhile took 24.9 and 23.4 s, against 24.9 and 24.1 s without it.

## What the tests found

- The agent served requests in key order, so questions about cycles before the mesh existed starved the one that mattered. The newest cycle now goes first.
- A crashed device was recorded as `settled`. A flooded change of committee arrived before the outcome, and made every device sign a record for the next
  round, which counted as presence there. That was a fault of the protocol, which also cost a record for each device.

## Ledgers of earlier protocols

The log of tables changed every certified type and the first committees, so the parts of format 1 no longer decode as live types.

| option | verdict |
| --- | --- |
| keep the old protocol's modules beside the new | thousands of lines in the device binary |
| convert old parts to new ones | impossible, since signatures cover the old encoding |
| only export old cycles | a season's record could no longer be proved |
| a frozen reader in `nexmoor-ledger` (chosen) | about 500 lines, none in the core |

A reader turns a format's parts into a `CertifiedRound` and each region's inputs. One recomputation, which knows no format, follows. It reduces the zone tree in one pass, where the
committees reduce it region by region, so it is also a second implementation of that order. The frozen reader takes the certified membership as it is, and the live one recomputes it.
Both rest on the processors' payloads, the link costs and the rule for regions, which the stored ledgers in `crates/nexmoor/tests/fixtures/7fad743` pin. The frozen placement gave the
old committees on six topologies from 5 to 200 devices, and on three of them up to 2,500.

The archive's and the manifest's downloaders share the state of their requests (`chunks.rs`), but not their policy. One routes unverified chunks from one holder at a paced rate; the other verifies each chunk by its hash, and picks a neighbor for each.

## A saturated radio

With rounds that follow each other without a pause, the recorder stored almost nothing. It asked every holder for each of the 32 newest cycles, most of which had no round, and each new cycle displaced the fetches under way.
Cycles recorded, of those settled in 1,500 s of `calm` with `duty_cycle = 1`, through a device outside the sites where there is one:

| change | 12 devices, 1.25 s | 40 devices, 2 s | 40 devices, 3 s |
| --- | --- | --- | --- |
| none | 0 of 286 | 3 of 303 | 32 of 204 |
| the agent halves its requests and doubles their timeout; its own archive is asked first, once | 34 of 286 | 17 of 301 | 120 of 204 |
| also: its own archive at every poll, and only one cycle at a time that no certificate names | 274 of 275 | 258 of 288 | 198 of 201 |
| the same without the agent's backoff (chosen) | 274 of 275 | 260 of 283 | 189 of 202 |

We expected a congestion collapse of the requests, but the airtime went to questions without an answer. Each certificate names the previous binding cycle, so one hit leads to all earlier rounds.
On real agents, the last round before the airtime budget ran out was still lost behind 700 cycles without one, so the agent now names the latest binding cycle that it knows.

## The duration after a restart

A member that restarts within a cycle recomputes its result, and stated that later time. Storing the time would add a write to every round. Such a member now states none, the recorder prefers another copy, and `duration_s` is NULL if there is none.
