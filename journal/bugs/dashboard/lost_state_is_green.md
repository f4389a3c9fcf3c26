# A lost state was a finished, on-time cycle

Found by a model tester in a browser.

**How it showed.** With a lost balance no valve got water, and the page said "This cycle is finished" with a green bar. With lost heads, every valve was "Held back" although it could deliver.

**Cause.** The list of the reasons that concern a whole stage predated the state between cycles, and nothing forced a new reason into it.

**Fix.** The list is an exhaustive match, so a new reason does not compile until it is classified. `state_lost`, `state_pending`, `clock_behind_state` and `unknown_values` are failures of the stage.

**Test.** In `figures.test.js`: "a lost balance is a failed cycle" and "lost heads hold no valve back".
