# Four smaller faults of the page

Found by a model tester in a browser.

**How it showed.** A stopped recorder's links looked current. The list of cycles named no time zone. On a phone, the columns to bill were off the screen. Playing a ledger stopped at a change of the manifest.

**Cause.** Each was an omission. The last is the page's reload for another layout, which kept only the time.

**Fix.** Reports are dimmed while the page has no round. The list names its zone, a narrow screen has only the delivered and the unconfirmed water, and the reload keeps the playback.

**Test.** In `figures.test.js`: "shows the reported water of a gap, and no allocation", "shows the volumes to bill on a phone" and "keeps playing at its speed across a change of the manifest".
