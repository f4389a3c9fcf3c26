# A cycle that no holder kept never reached the ledger

The manual admitted it: the sites kept a round in memory for 90 minutes, so it was lost if all holders of a region restarted first, or if no recorder saw its manifest.
The ledger then said `not_recorded`. Six other causes of lost cycles were fixed earlier, beginning with [the jump of the clocks](../clocks/clock_jump_no_round.md) and [the moved sites](record_loses_moved_sites.md).

## Fix

The agent still serves its archive from memory, and hands each change to a thread of its own, which appends it to `archive.log` in the data directory. The same thread reads the files after a start, while the agent already runs.
It also keeps the last four manifests. A recorder that meets an unknown version asks its own agent for it, which costs no airtime.

| fault | effect |
| --- | --- |
| a write is slow, or never returns | One write is outstanding. Later changes wait in the bounded archive itself. |
| the directory is read-only or full | The agent warns once, and tries again every 5 s. The archive leaves 5 MiB free, so it never takes the space that the state needs. |
| an entry is torn or damaged | Entries are COBS frames with a checksum, so only that entry is lost. |
| the files are another device's | The checksum covers the device's key. |
| the clock is wrong at the start | Restored entries expire 90 minutes after the boot. No wall clock deletes anything. |

| rejected | reason |
| --- | --- |
| Put the parts into the state | It would rewrite up to 2 MiB before every vote. |
| A file for each part and receipt | With a period of 1 s, that is thousands of blocks for a few bytes each, and deletions that depend on the clock. |
| Put the manifest into the log | Every device would write it again every 90 minutes. |

**What remains.** No bounded store can outlast every absence of the recorder, and no round may depend on one, so a cycle was still lost after 90 minutes without a recorder. That is [72 hours now](K7.md). A recorder's device that joined after a manifest was
replaced does not have it. The holders of a former manifest are found only if one of them is still a holder.

## Test

`crates/nexmoor-ledger/tests/ledger/holders.rs`: `a_cycle_is_recorded_although_all_its_holders_restart_before_it_is_recorded` was the expected failure. `restarts.rs` has `a_new_recorder_gets_the_former_manifest_from_its_agent`.
`crates/nexmoor/tests/agent/archive_files.rs` kills a real agent and damages its log, and runs one whose log is a directory, or a FIFO that blocks for good.

Three tests in `recording.rs` relied on a restart erasing the archive, for a missing cycle and for a missing `duration_s`. They now disable the archive's writes, and assert the same.

## Cost

A new kind of file, with format version 1. The logs take at most about 8 MiB and the manifests four times their size. Every device makes one to three appends of about 50 bytes in a cycle, each with an fsync, and a holder also
appends its parts. A former manifest stays in memory for 90 minutes after a switch or a start. No message changes.

**Closed.** A gap no longer loses a delivered volume, since [reports](../../decisions/billing.md) are cumulative: `a_long_absence_of_the_recorder_loses_no_volume_and_a_new_ledger_bills_none_of_the_earlier_ones`.
