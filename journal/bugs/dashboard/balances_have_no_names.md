# A canal that had run out appeared nowhere

Found by a model tester in a browser.

**How it showed.** Its farms showed 0 m³ of water beside balances of thousands of m³.

**Cause.** The page read only the first element of each answer. A device's balances are one element for each of its groups, the smallest group first.

**Fix.** The page maps each element to its group. The status names the groups that are used up, and the panel, the farms' table and the cards list the balances. Recomputing the round would have given the names too, but a replay and a test cluster have only the answers.

**Test.** In `figures.test.js`: "a canal that has run out is named, although each farm has water left".
