# A gap with reported water showed 0 m³ allocated

Found by a model tester in a browser.

**How it showed.** The export leaves that figure empty, and the mesh had allocated 44 m³. The gap's own page had no figure at all, and its bar said "no result known" although the ledger proved that there was no round.

**Cause.** Adding a report to a gap's line created a sum whose other fields were 0. The history and the panel never read the gaps.

**Fix.** A line says whether it has a round, and one without shows only the reported volumes. The panel shows those too, and the history asks the ledger for its proofs, once in each cycle.

**Test.** In `figures.test.js`: "shows the reported water of a gap, and no allocation".
