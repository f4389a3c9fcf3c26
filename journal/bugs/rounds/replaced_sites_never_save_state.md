# The replacement of a binding round's sites stopped all later cycles

A model tester showed it on 36 real agents (`replaced_sites_never_save_state`). The power failed before a binding round with a phase was saved, and three members of each site stayed off. The mesh replaced them, and every later round was `state_pending`.

## Cause

The phase results were only in memory, so the round had to run again. Its aggregates counted only from the sites of its own configuration, of which none could sign.

## Fix

Once a later round is decided, the phases of an unsaved binding round pass to the latest sites. A phase without an iteration is a pure function of the snapshot, so any site gets the same aggregate.
The phase result still needs a root of the round's own configuration, since the ledger verifies that certificate. So the loss of both those roots before the save still needs their return.

## Cost

None in a round without faults.

## Test

`fleet::state::recovery::later_sites_finish_a_binding_round_whose_own_sites_are_gone`.
