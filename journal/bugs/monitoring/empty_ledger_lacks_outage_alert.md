# A ledger without a cycle raised no critical alert

Found by a model tester on running agents (`empty_ledger_lacks_outage_alert`).

**Cause.** The rule compared a series that exists only with a cycle.

**Fix.** A second rule fires after 15 minutes without that series. Without the wait, each new ledger would fire it.

**Test.** `packaging/nexmoor-alerts-test.yml`.
