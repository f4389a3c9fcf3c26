# The loss of the newest slot lost a stored input

The manual or the journal already admitted it. With both records of the newest slot file destroyed, the agent used the older slot, and lost an input that had got a 202. A model tester added two leads from the code: a council member then voted at once although it might have forgotten a vote, and an `EIO` from `openat` stopped the agent although the other slot was intact.

## Cause

Writes went to the two slots in turn, so only one held the last durable state. A destroyed slot looks like a torn write, after which the older slot is right.

## Fix

Each write fills both slots, one after the other, before it is reported. After a torn write or the loss of either slot, the other holds every reported state, so the member may vote. `EIO`, `EBADMSG` and `EUCLEAN` count as damage of that slot, from `openat` as from `read`.

## Test

`crates/nexmoor/tests/agent/refused_writes.rs`: `a_stored_input_survives_the_destruction_of_either_slot`, which read the older input without the fix. The errors of `openat` were not injected; only their classification has a test.

Three unit tests in `storage/tests.rs` assumed alternating slots. The one for a lost slot expected the older state, which is this bug, and now expects the newest. The one for torn writes puts the other slot back as it is at the time of the tear. The one for failed writes compares the durable slot before the successful write, not after it.

## Rejected and remaining

Abstaining whenever a slot is unreadable would stop the council after a power cut that tears the writes of a third of its members.
If the second copy fails, the write still succeeds and the next one begins with that slot, so only a further fault loses the state.

## Cost

Twice the `fdatasync` calls and the bytes written to flash. [Storage](../../decisions/storage.md) measured 0.47 ms against 0.26 ms for this layout. The format is unchanged.
