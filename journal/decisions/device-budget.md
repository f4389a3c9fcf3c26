# The device's budget

The targets are 12 MB of resident memory for `nexmoor-device`, and 10 GB of writes a year at the busiest device, which is 95 kB in a five-minute cycle.

## Flash

### Where the bytes went

I logged every state that the agents of `wisun-valley-1000` wrote in a warm cycle. An ordinary device wrote 2 kB three times, and a member of the council and of a storing site 23 kB seven times.
Each write went to two slots with two copies each, so these were 57 and 712 kB: 6 and 75 GB a year. Six of the member's seven writes changed under 400 bytes, and one brought a table of 8 kB.

| option | the member's cycle (calculated) | why not, or why |
| --- | --- | --- |
| one copy in each slot | 365 kB | too little |
| rewrite only the pages that differ | over 300 kB | the encoding has no fixed offsets, so a byte more shifts every later page |
| tables in files of their own | about 100 kB | the core's single atomic state would become several, with an order to get right |
| fewer writes | 600 kB at best | four of the seven are votes, inputs or tables that safety needs |
| **a log of deltas in each slot** | about 85 kB | chosen: the core is unchanged |

A delta is an LZ4 block with the previous state as its dictionary. LZ4 looks back 64 kB, so a larger state is written whole, though only twice. Each entry starts a page, since a page is the least that a write costs, and a torn write then harms no earlier entry.

### What the log must not do

A log with a bad block yields an older state, which is a rolled-back disk that does not know it. So unused pages are valid fillers, and a state is accepted only if some slot has an intact older page after it, and no page names a later durable write. Otherwise the disk counts as damaged, and the agent recovers from the mesh.

| fault | four whole copies | two logs | **two logs with each page twice** |
| --- | --- | --- | --- |
| a torn write, a bad block, or the loss of a slot | nothing is lost | nothing is lost | nothing is lost |
| a bad block in each slot, or any three | nothing is lost | the disk may count as damaged | nothing is lost |
| a torn write or a lost slot, and a bad block in the other slot | nothing is lost | the disk may count as damaged | nothing is lost |
| pages for a small change | 4 for each 4 kB of state | 2 | 4 |

I first chose the two plain logs, and eased the test of torn writes to fit. That was wrong: two faults could lose an input that had a 202, which the released format kept, and the budget was missed anyway.
Each page is now stored twice in each slot. A boot also repairs a page with one good copy before it writes the other slot, and a read error hides one page instead of the rest of its file.

| cheaper layout with the same tolerance | why not |
| --- | --- |
| four copies of only the input, the votes and the claims | Most writes change one of these, and a write costs four pages however little it changes. Tables could then be lost alone, which is a new kind of partly damaged disk. |
| a parity page for each entry | It equals a copy for an entry of one page, as most are. It would save about a tenth (calculated). |
| writes of one sector | The kernel's counter would fall, but not the wear of flash with pages of 4 kB or more. |

To survive three bad blocks, a new value must be in four. So 95 kB allow five writes in a cycle, with nothing left for tables or the archive, and a member with a valve needs at least seven. **The target of 10 GB cannot be met at this tolerance.**

My first rule took the highest sequence only if that slot had an intact end, and would have lost the state to one torn write of a filler.
A second reading found [a loss after two power cuts](../bugs/upgrades/two_power_losses_lose_state.md), and [three ways to an older state](../bugs/upgrades/slot_log_returns_older_state.md). All are fixed.

### Two surprises

The first run on real agents wrote 174 kB in a cycle at the median, three times as much as before. Linux had cached the 64 kB file in one large folio, and charged all of it for each changed page. The store now drops its pages from the cache after each write, which gives 30 kB.

A replica appended and synced its log for each delivery report: about 100 pages in a cycle (calculated), which is more than everything else. It now writes once in a fifth of the time over which the reports are spread.

## Memory

| `nexmoor-device`, idle, MB resident | 100 devices | 4,000 devices |
| --- | --- | --- |
| before | 11.9 | 14.3 |
| no libm, which one `powf` had linked, and `opt-level = "z"` for the core too | 10.7 | 13.2 |
| also linked statically (not adopted: it bypasses the system's name service modules) | 9.9 | 12.5 |

**The target is missed at 4,000 devices.** Of the 13.2 MB, 8.3 MB are clean pages of the executable and of libc. The code is flat: of 6.8 MB before this change, the core had 1.9 MB, instances of B-trees and of sorts 0.55 MB each, and the agent 0.5 MB.
The other 4.9 MB grow by 2.15 bytes for each byte of the manifest. The next steps are to serve the signed manifest from the disk (1.2 MB), and to generate the OpenAPI document at build time (0.3 MB of code, and 0.6 MB of heap that the allocator keeps).
I did not measure what `"z"` costs in CPU time.

I did not take these steps. They would bring an idle agent to about the target, and leave a member 1.5 MB above it. A manifest on the disk can also get a bad block just when a neighbor needs it.

## Measurements

`benchmarks/device_budget.py` gave these GB a year. The runs differ in size, so they do not isolate the cost of the copies at the busiest device.

| run | median | 99th percentile | busiest | the same three with valves |
| --- | --- | --- | --- | --- |
| two copies, 1,000 processes, whose regions are as large as at 4,000 | 3.1 | 11.5 | 16 | 5.8, 19, 34 |
| four copies, 400 processes in one region | 5.7 | 15.2 | 15.7 | 11.1, 28.1, 28.4 |

The planner's constants are fitted to the second. In the first, the busiest device wrote up to 1.8 times what the planner predicted, which is why the manual advises twice the prediction.
The run of 4,000 processes is still open: the shared machine had neither the disk space nor the idle cores.
