# Aggregated certificates

A certificate had 66 B for each signer: 199 B for a site, and 727 B for the council. A chain of relays on Wi-SUN moves about 600 B/s, and a round sends about ten certificates in series.
The [round model](round-layouts.md) predicted that BLS signatures take a round of 4,000 devices from 34 s to 26 s. [The manual](../../docs/internals/certificates.md) describes the result.

All times are simulated, for `valley`: the slowest device's time to settle, as the mean of the two warm cycles of seeds 1 to 8 unless stated. The round's layout changed between the tables, so compare only within one.

## The cost of a check

The `crypto_ratios` example measures `blst` 0.3.17 against one Ed25519 verification (38 us on an AMD EPYC). The simulator charges a little more.

| operation | measured | charged |
| --- | --- | --- |
| verification, without its keys | 23.0 | 25 |
| decompressing and adding one key | 0.61 | 0.7 |
| signature | 3.3 | 3.6 |
| adding two compressed signatures | 0.68 | 0.8 |

The ratios were not measured on an ARM processor. `blst` has assembly for 64-bit ARM and none for 32-bit, where they may be worse.

## Which committees aggregate

I expected BLS to pay only for the council. A site's certificate shrinks by 143 B and travels few hops, and its collector and its receivers each spend 72 ms more. So votes can mix both schemes, and I gave keys to one committee after another.
That guess was wrong: the sites gain more than the council and the roots together. Wi-SUN, 1,000 devices, with shards and before speculation:

| BLS keys for | warm cycles, s | first cycle, s | busiest device, kB |
| --- | --- | --- | --- |
| nobody | 37.5 | 61.8 | 189 |
| the council and the roots | 35.4 | 53.3 | 150 |
| also the storing sites | 32.4 | 55.2 | 140 |
| **every device** | **31.9** | 54.3 | 133 |

With speculation and lazy link acknowledgments, each row changes one thing:

| variant | warm cycles, s | first cycle, s | busiest device, kB |
| --- | --- | --- | --- |
| Ed25519 | 24.8 | 51.6 | 166 |
| **BLS** | **20.8** | 44.0 | 151 |
| no keys for the shards' sites | 20.8 | 42.1 | 153 |
| a relay checks before it transmits | 21.9 | 41.0 | 147 |
| checks take no time, apart from their keys | 19.5 | 45.9 | 142 |

At 4,000 devices (seeds 1 to 4), the median warm cycle took 35.2 s with Ed25519, 31.4 s with BLS, and 30.1 s without keys for the shards' sites. The mean first cycle took 94, 66 and 87 s.
Those runs are noisy: free checks gave 37.9 s, with two congested cycles above 130 s.

Keys for only the planned council, roots and storing sites would save most of the manifest's growth, at about the same speed. Every device has one all the same: a repair can elect any device, and a certificate with one member that lacks a key has both the BLS check and 66 B more.

## Which meshes aggregate

| radio and processor | devices | Ed25519, s | BLS, s |
| --- | --- | --- | --- |
| Wi-SUN, `cortex_a` | 120; 300 | 20.8; 24.2 | 18.2; 20.4 |
| 150 kbit/s without collisions, free computation | 40; 120; 300 | 5.8; 8.1; 8.8 | 4.8; 6.8; 7.2 |
| 1,200 kbit/s, `hopping`, `cortex_a` | 300 | 8.6 | 11.1 |
| 150 kbit/s, `hopping`, `cortex_m4` | 40; 300 | 18.1; 25.6 | 36.6; 54.2 |

I expected small meshes to lose, and they gain too. Below 100 devices the planner still keeps Ed25519: such a mesh meets its deadline, and a forged aggregate costs its victim 27 times as much.
[Later](small-mesh-recovery.md), that proved false where frames collide, and the limit there is now 7 devices.
That also keeps the test suite's time. One seed in six of the fault search aggregates anyway. The limit of 500 kbit/s lies between the two measured rates, and was not tuned.
A manifest names no processor, so the operator turns aggregation off for a slow one, and the testbed does so for `cortex_m4`.

## Keys

A later plan has only the devices' public keys, since the manual tells operators to keep `device.key` on the device alone.

| option | verdict |
| --- | --- |
| Derive the BLS secret from the device's seed | It serves new meshes only. The planner cannot compute the key of an installed device. |
| Each device exports its key with a proof of possession | The operator would have to collect 4,000 files, or the mesh would need a protocol for that. Checking 40,000 proofs takes about 40 s. |
| Derive every secret from the operator key | Whoever steals that key could forge certificates under the running manifest. |
| **An X25519 agreement between a one-time key of the planner and the device's link key** | New and installed devices share one path, and no key file changes. |

No proof of possession is stored or checked. Such a proof stops a device from registering a key whose secret nobody knows, and here the planner computes every public key from its secret.
A feature that lets devices generate their own BLS keys would need the proofs.
The price is that the planner's computer sees the secrets once more, at the plan that issues them. A rotation of the operator key replaces them all for that reason.

At 4,000 devices, the manifest grows from 724 to 1,131 kB, and an agent's anonymous memory by 0.4 to 0.9 MB. Its start takes 0.2 s of CPU time either way, since keys stay compressed until a check.

## Encoding

Stored states, archives and ledgers hold a certificate as a list with a length byte. No committee has 64 members, so adding 64 to that byte announces an aggregate, and earlier certificates keep their bytes.
The signers are plain ids. A bitmap over the committee would save about 20 B for the council, and the verifier would need to know the committee before it can tell who signed.

## Not built

- **Batch verification**, and sending a certificate before its collector has checked it. All checks together cost 1.3 s at 1,000 devices, and either would save only a part of that.
- **A cache of decompressed keys.** It would save 6 ms of a site's 81 ms.
- **A stand-in for the simulator.** Simulated devices share one cache, so each aggregate is really checked about once, in 1 ms. The tests and the search run the real library.
- **A limit on forged aggregates.** The source of a routed item is not authenticated. A limit by source, by arrival link or by the relays on the trail would let a corrupt device spend an honest sender's allowance with a few items, which is cheaper than the flood.
  It needs either relays that check above some rate, or Ed25519 votes after repeated failures. It is a [known issue](../../docs/known-issues.md#corrupt-devices).
