# A corrupt holder could keep the recorder fetching health reports

Found by a model that read the code. No simulation has run the whole attack.

## Cause

The recorder asked a holder again at once while it claimed further pages, or a new generation. A corrupt holder could claim either forever, and fill each page with new reports of its own.
A page could also have 256 chunks. That caused traffic at three times the archive's rate limit, and a row in the ledger for each report.

## Fix

A page or a report of more than one chunk is refused. A poll ends after 16 pages, and the next one continues there. With three polls in a cycle, an honest holder still delivers about 350 reports (calculated).

## Tests

`crates/nexmoor-ledger/src/health/fetch.rs`: `a_holder_with_endless_pages_is_read_at_a_bounded_rate`.
`crates/nexmoor-core/src/archive/download.rs`: `a_health_report_or_page_of_several_chunks_fails_its_download`.
