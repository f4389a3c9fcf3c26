# The ledger lost every round that no recorder fetched within 90 minutes (K7)

A review of the manual found this. The water of such a cycle was billed, but its allocations and inputs were gone, and `export` exited with 3 for good.

## Cause

A site member served rounds from memory only, and that memory was the limit.

## Options

| option | verdict |
| --- | --- |
| Keep three days in memory. | 7.2 kB a cycle at 4,000 devices, so 6 MB more at each member, in every mesh and for good. |
| Recorders tell the members what they still need. | A member that joins a site during the stop knows nothing of it. |
| A longer log | Each start reads it whole. |
| A file for each cycle that leaves the memory, read on request | Chosen. The count of files is bounded, so a period of 1 s does no harm. |

## Fix

Members keep 72 hours in `archive.rounds`. A recorder fetches the old cycles after its ledger's first one, and a new ledger still starts 90 minutes back.

Hundreds of old cycles may have had no round, or be lost. So the recorder probes only three at each end of a gap, follows each certificate to the round before it, and retries a lost part every two hours.

## Tests

`a_recorder_that_stops_for_a_day_records_every_round_and_the_holders_memory_stays_flat`, and `old_rounds_are_listed_read_and_removed` for the real files. `a_long_absence_of_the_recorder_loses_no_volume_and_a_new_ledger_bills_none_of_the_earlier_ones` asserted the gap. It now asserts all 30 rounds, and checks the volumes on a copy without ten of them.

## Cost

Up to 8 MiB of disk at a site member, 6 MB at 4,000 devices, and one more file written and removed in each cycle.

## What remains

A stop of over 72 hours. Among 4,000 valves, a recorder gains only one or two old rounds in a cycle, newest first, so there the limit is about 36 hours. The first choice of 48 hours would not have covered a day. Devices keep a former manifest for 90 minutes, or if it is one of the latest three, so a stop that spans five fleet changes loses the rounds of the manifests that the ledger has not seen.
