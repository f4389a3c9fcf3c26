# Power losses in two successive boots lost the stored state

Found by a model that read slot format 2, which no release has had. Format version 1 survived this.

## Cause

A state counts only if some slot has an intact older page after its last entry. A power loss can leave a complete snapshot without that page, most easily during the conversion of format version 1.
The next boot accepted the snapshot, because the other slot had the proof, and then overwrote that slot first. If that write was torn too, or failed, the disk counted as damaged.

## Fix

Before its first write, the store adds the missing page to the slot that holds the state. It writes one sector, which cannot tear.

## Test

`crates/nexmoor-agent/src/storage/tests.rs`: `power_losses_in_two_successive_boots_lose_no_state`.
