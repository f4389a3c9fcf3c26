# The agent's CPU time and memory

> Measures deleted code: the first protocol. Successor: [one-log.md](one-log.md). The build profile is still in use.

With 4,000 devices an agent was resident in 10.8 MB (target 10, goal 5), and the busiest used 348 ms of CPU a cycle (target 200,
goal 50). All figures are from a 32-core AMD EPYC virtual machine that other jobs shared, at load averages of 20 to 70, on `valley`
seed 1. The same build's busiest agent varied by 30% between runs, so the comparisons of real processes ran both builds at once.

## The simulator

I expected shortest paths and hashing to dominate a simulated cycle of 4,000 devices. They were 3% and about 3%. Link handshakes
were 28%, the allocator 12%, and the rest was flat. The Noise library used a second copy of curve25519, without precomputed tables.

| change | CPU time for one cycle, one thread |
| --- | --- |
| none | 30.5 s |
| one curve25519 in one codegen unit, hashing without allocation, no status snapshot for each frame | 21 to 25 s |
| only glibc's `tcache_count=2000`, or only `hugetlb=1` (not adopted) | 27.3 s; 28.1 s |

The three changes of the second row were measured together, and the history is the same byte for byte. The newer Ed25519 library
encodes a signature with a length byte, which the comparison of histories exposed, so the core has its own signature type. X25519 is
still a quarter of such a run. A cache that both ends of a link share would halve that, and was not built.

## CPU time of a real agent

My guess was repeated signature verification. These are the verifications in one simulated cycle of 4,000 devices:

| entries in a direct-mapped cache | none | 64 | 256 (chosen) | 1,024 | 8,192 |
| --- | --- | --- | --- | --- | --- |
| median device | 44 | 40 | 39 | 39 | 39 |
| busiest device | 365 | 222 | 212 | 209 | 208 |

The cache saves the busiest device about 150 verifications, so roughly 10 ms. Caching decompressed keys was dropped for that reason.
In the simulator, the whole state machine takes 1.8 ms at the median device and 32 ms at the busiest, without most verifications.

The rest is wake-ups. CPU time follows their number at 80 to 150 µs each, since every one starts with cold caches. The busiest agent
has about 1,000 in a mesh of 1,000, and had 2,400 in a mesh of 4,000 whose census had to be repeated. About a quarter are the radio
model's, which holds each frame for its delay, and the testbed's traffic counter adds 3 to 4%. A median agent syncs its disk six times
a cycle. The solver's factors are computed at the start, which takes about 25 ms in all, and not in the cycle.

| change | 1,000 processes, all agents | median | busiest |
| --- | --- | --- | --- |
| the event loop sleeps in `poll`, and tokio serves only the API, on its own thread | 36.2 to 29.8 s | 32.6 to 26.8 ms | 210 to 179 ms |
| thin LTO, as in the release profile, against an incremental build | 26.0 to 23.7 s | 23.1 to 21.5 ms | 144 to 131 ms |

The first also removed 15% of the wake-ups: tokio's timer wheel wakes early to move a timer between levels. The API's throughput
stayed within the noise, at 26,000 to 36,000 inputs a second for both. Registering the socket with tokio for reading only gained
nothing measurable, and needs `unsafe`.

The allocation's sketch was a quarter of the CPU time of the busiest witnesses. Sorting its terms instead of inserting them into a
map, and abandoning an encoding that is already too long, cut the related functions by 24%, with the same bytes.

**The target is not shown to be met.** The last complete run of 4,000 processes had the cache but neither later change, and gave 43 ms
at the median and 321 ms at the busiest. The next section's defect distorted it. Below that, only fewer frames at the busiest relay help.

## A lock convoy in the testbed

4,000 processes took 34 s for a round that the simulator settles in 20 s, and one run never settled. I suspected the shared disk, but
the kernel showed no I/O pressure. Each agent's first history line of the round was on time, and its second was up to 33 s late. All
agents appended to one file, whose lock passes to one sleeping waiter at a time, so on a busy machine each line cost a scheduling delay.

Agents now write to a pipe that the launcher drains, unless the run can resume. With 1,000 agents confined to 4 cores, the last seal
came 0.39 s after the round's start instead of 1.50 s. This was not measured again at 4,000. A run with `--work-directory` still has
the convoy, because its seals must survive the launcher.

## Resident memory

`nexmoor-device` after a start with the 4,000-device manifest, and one request:

| change | anonymous | mapped |
| --- | --- | --- |
| before | 3.81 MB | 5.74 MB |
| no second copy of the manifest while it is verified, and no temporary neighbor lists | -0.01 MB | |
| the API's routes are built before the manifest is read, and the manifest is hashed without a copy | -0.54 MB | |
| names and addresses inline | about -0.15 MB, and more with addresses | |
| no tokio features of the workstation's crates, which linked libm | | -0.32 MB |
| the API's own thread | about +0.13 MB | |
| `opt-level = "z"` outside the core and the processors, for 3% more CPU time in a mesh of 100 | | -0.41 MB |
| after, with the code that the protocol gained meanwhile | 3.27 MB | 5.31 MB |

The first change gained nothing alone, because the peak was elsewhere: the OpenAPI descriptions take 0.6 MB while the routes are
built, and the allocator keeps freed pages. In a cluster of 4,000, a compact index of names in the testbed also counts, and anonymous
memory at the end of a cycle fell from 5.1 to 3.6 MB at the median and from 5.2 to 4.2 MB at most.

The goal of 5 MB is out of reach for this design. Mapped are 3.6 MB of the executable and 1.6 MB of the C libraries, all clean and
shared. Anonymous are the signed manifest (0.66 MB, kept to serve neighbors), the devices (0.67 MB), and links, matrix and indexes
(0.8 MB). The next steps would be to read the manifest's chunks from the disk, and to generate the OpenAPI document at build time
(about 0.3 MB of code).

## The grid

A mean on 16 x 16 processes and 8 cores takes 0.28 to 0.37 s on the shared machine (goal 0.2 s). The simulator, which has no CPU time,
takes 0.106 s, of which 0.1 s is the grace period after the input window. The rest is about 0.5 s of CPU time over all agents, with a
flat profile: `fdatasync` is 11% and signatures 8%. Data directories in memory made no difference. A shorter grace period is the only
large gain. It was left, because an input that misses the round costs a second round and at least 2 s.
