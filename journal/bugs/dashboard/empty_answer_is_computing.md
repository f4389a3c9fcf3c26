# A farm without an allotment was "Computing" for ever

Found by a model tester in a browser.

**How it showed.** So was every repeater, in every cycle of a ledger.

**Cause.** A stage that does not apply to a device settles with no element. The page took the lack of a first element for the lack of a result.

**Fix.** A stage is settled if the row has a result, of any length. The card shows "none".

**Test.** In `figures.test.js`: "a device without an allotment is finished, and a large balance is exact".
