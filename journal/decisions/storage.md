# Storing the agent's state

> The slots now hold a log of deltas, with two copies of each page: [device-budget.md](device-budget.md).

## Problem

The core hands the driver one small state (about 500 bytes), and an input is acknowledged only once that state
is durable. The write is the floor of the acknowledgment's latency. It must survive a power cut at any byte, and the directory must not
grow over years. Damage must never be read as data.

The hard case is telling a torn write from damage. After a restart, one slot is intact and the other is not. If the bad slot was being
written, its content was never acknowledged and the intact slot is right. If the bad slot decayed after its fsync, the intact slot
holds an older input than the one acknowledged. The bytes look the same in both cases.

## Options

`experiments/durable_writes.py` times 2,000 writes of 300 bytes for each method, interleaved, on ext4 on a virtual disk. These are the
medians of three runs on an otherwise idle machine.

| method | fsyncs | p50 | p99 | one bad block after the acknowledgment |
| --- | --- | --- | --- | --- |
| temporary file, rename, directory fsync | 2 | 0.78 ms | 1.39 ms | the whole state is lost |
| append to a log | 1 | 0.26 ms | 0.46 ms | an older state; needs compaction too |
| two slots in turn | 1 | 0.26 ms | 0.45 ms | an older state, and it looks like a torn write |
| both slots on every write | 2 | 0.47 ms | 0.71 ms | nothing is lost |
| **two slots in turn, two copies in each** | 1 | 0.27 ms | 0.46 ms | nothing is lost |

The second copy, in its own 4 KiB block, rides on the same `pwrite` and `fdatasync` and costs under 0.01 ms. It doubles the bytes
written to flash, to 8 KiB a write. Overwriting also needs no free space: on a full tmpfs the agent kept acknowledging, where a rename
or a log needs a new block. A copy-on-write file system loses that advantage. An embedded database was not tried, as there is one value.

If both copies in a slot are bad, the ambiguity remains. Refusing the older slot would lose an acknowledged input on every torn write,
and after a mesh-wide power cut no neighbor may have a copy. So the agent uses the older slot and reports the damage. The core treats
every start as a possibly old disk and catches up from its neighbors before it signs, which restores the newer input if one exists.

## Details that the simple version gets wrong

| case | hazard | what the store does |
| --- | --- | --- |
| SIGKILL between `pwrite` and `fdatasync` | the next boot reads that slot from the page cache and overwrites the only durable one | syncs both slots when it opens them |
| failed `fdatasync` | Linux marks the pages clean, so a second call succeeds without writing them | retries rewrite every byte, always in the same slot |
| the same, and then a restart | the refused state is read from the page cache | zeroes the slot after a failure |
| directory removed under a running agent | writes to an open, unlinked file succeed | opens the slot for each write, relative to the locked directory |
| read-only disk | a lock file cannot be created | `flock` on the directory itself |
| `RLIMIT_FSIZE` | SIGXFSZ ends the process | handles the signal, so the write fails like any other |
| new slot file | its directory entry is not durable | fsyncs the directory before the acknowledgment |

The first version also put the device's identity in each record. The core's state already names its owner, so that was removed.

## Checks

Unit tests flip a bit in every byte of every record, and try all 64 subsets of a write's sectors. Process tests cover SIGKILL and empty,
old, garbled, full and unwritable directories. One run by hand used a real 256 KiB tmpfs in a mesh of 20: filled, remounted read-only,
restarted read-only, emptied while full, and freed. Each failed write gave a 507, the mesh settled on the last acknowledged input at
every step, and `strace` showed `fdatasync` before the reply. A failing `fdatasync` and a real power cut were not produced here; those
rows of the table rest on reasoning.

The wiped-disk test found a defect in the core. A wait for a fresh round was capped by round number, and a device that catches up jumps
past the cap, so the wait never started a round. The cap now counts rounds entered.
