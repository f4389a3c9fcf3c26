# A balance of 1,234,543.89 m³ read 1,234,540

Found by a model tester in a browser.

**How it showed.** The padded zero looked exact.

**Cause.** Every number had at most six significant digits.

**Fix.** Only the fraction is rounded.

**Test.** In `figures.test.js`: "a device without an allotment is finished, and a large balance is exact".
