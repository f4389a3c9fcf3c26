# Restored water read as a threefold overdraw

Found by a model tester in a browser.

**How it showed.** One cycle had 22 m³ allocated and 66 m³ delivered, without the export's note that the rest came from lost reports.

**Cause.** The server sent that part, and the page ignored it.

**Fix.** The row has a star, and the total and the cards have the note. Only reports of earlier releases can cause this.

**Test.** In `figures.test.js`: "marks the water of lost reports", which edits the server's reply.
