# Collisions and slow processors in the simulator

## Problem

The first radio model had no collisions, and the link layer was tuned to it. A prototype with half duplex and CSMA/CA showed that the
mesh then never settles. That prototype needed one global event order, so it ran on one thread with a lookahead of 1 us. We needed the
same physics with the simulator's determinism and threads.

## Where the medium runs

Carrier sense couples neighbors within 0.2 ms, the time from sensing to sending. Agents are coupled only through frames, which take
about 10 ms or more.

| option | verdict |
| --- | --- |
| MAC state in each device, windows of 0.2 ms | Not built. It has up to 50 times the windows, and synchronization was already the bottleneck. |
| Decide collisions from the previous window's load | Not built. Results would depend on the window boundaries, and so on the caller's step size. |
| One channel that follows the agents through each window | Chosen. |

It is exact because an agent learns nothing from its radio except by a frame's arrival, and that lies beyond the window. It would stop being
exact if a full queue were reported to the agent. The channel is serial and costs about 3 us a frame: 7% of a 46 s run in which 1,000 devices
collapse on `hopping` with 1.2 million frames. The ideal medium keeps its shortcut of deciding a frame's outcome when it is queued,
since the process cluster uses the same code with no central process.

Choices that the specification leaves open:

- A MAC acknowledgment starts 1 ms after its frame, on the same channel. It suffers the link's loss, faults and collisions, and counts
  as the receiver's bytes. The prototype lost it only to collisions, which at 20% loss gives 1.25 transmissions a frame where 1.56 are needed.
- A killed device sends no MAC acknowledgment, so each frame to it takes every retry. That is the worse case.
- The radio does not enforce a duty cycle. It would hide an agent that exceeds it.

One test failed on my own wrong expectation. On `hopping`, with frames from 0 to 1 and from 1 to 2 at once, I expected the first to be lost
always. Device 1 hears frames addressed to it and defers, so the rate is 9/16; the model gave 0.556.

## Flood time

`cargo run -p nexmoor-testbed --example flood_times`; the range over five seeds of `valley`.

| medium | 1,000 devices | 4,000 devices |
| --- | --- | --- |
| `ideal` | 1.86 to 2.44 s | 3.27 to 4.10 s |
| `hopping` | 2.26 to 2.72 s | 3.97 to 4.98 s |
| `shared` | 2.30 to 2.80 s | 4.36 to 4.98 s |
| `hopping`, 7 MAC retries, 90 bytes of overhead | 2.37 to 3.01 s | 5.12 to 5.54 s |

So the physical limit moves by only about a quarter. The collapse was the link layer's own doing.

## Charging processor time

| option | verdict |
| --- | --- |
| Scale the host's time for each call | Not built: not deterministic. |
| Global atomic counters, as in the prototype | One thread only. |
| Pass a signer object through the agent | Not built: it touches every signing call, and covers neither hashes nor arithmetic. |
| Thread-local counters behind a cargo feature | Chosen. A device runs on one thread during an event, and a device build has no counter. |

The trap is a cache that simulated devices share: whoever fills it first would pay, and that depends on the threads. The verification cache and
the direct solver's factorization therefore run unmetered, and each device gets the 256-entry signature cache that a real agent has.

Other cryptography is charged by its ratio to one Ed25519 verification on an AMD EPYC (39 us; the `crypto_ratios` example, two runs):

| primitive | ratio |
| --- | --- |
| Ed25519 signature | 0.36 to 0.37; the Cortex-M4 profile's own is 0.36 |
| X25519 agreement; public key | 1.03 to 1.07; 0.34 |
| ChaCha20-Poly1305 | 0.031 a frame and 0.00004 a byte (one run) |
| BLAKE3, with encoding | 0.00006 to 0.00008 a byte |

I first measured the cipher for each byte of a 200-byte frame, at 0.00026. That is mostly setup, and would have charged a full frame four times too much.

With the first round protocol, `valley` at 1,000 devices (seed 1, worse of two cycles) settled in 10.4 s with free computation, 11.3 s on `cortex_a`
and 19.6 s on `cortex_m4`. On the last, the median traffic rose from 12.7 to 16.2 kB.

## Flood times

`cargo run -p nexmoor-testbed --example flood_times` gives these ranges over five seeds of `valley`, in virtual time:

| medium | 1,000 devices | 4,000 devices |
| --- | --- | --- |
| `ideal` | 1.9 to 2.4 s | 3.3 to 4.1 s |
| `hopping` | 2.3 to 2.7 s | 4.0 to 5.0 s |
| `shared` | 2.3 to 2.8 s | 4.4 to 5.0 s |
| `hopping`, with 7 MAC retries and 90 bytes of overhead | 2.4 to 3.0 s | 5.1 to 5.5 s |

## Collisions between real processes

A frame's outcome depends on other devices' frames, so the cluster's launcher runs the simulator's channel in real time. Each process hands it every frame, and sends those that come back on its own socket.
A copy of the channel in each process would need shared memory and a second implementation, and a launcher that forwards the frames would hide the agents' addresses from each other.

`valley` with 120 devices on `wisun`, without a CPU profile, on a loaded machine. Seconds and the busiest device's kB in three cycles:

| seed | simulator | processes |
| --- | --- | --- |
| 1 | 26, 24, 21 s; 183, 177, 162 kB | 44, 25, 26 s; 401, 179, 163 kB |
| 2 | 30, 23, 23 s; 184, 163, 176 kB | 52, 35, 24 s; 437, 274, 157 kB |

Three of the four later cycles agree. The slower first cycles were not traced. The simulator warms up for a round timeout and the cluster for 10 s, so the cluster's first round may overlap the one that confirms the boots.
