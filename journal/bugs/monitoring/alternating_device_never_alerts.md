# A device that alternated between `absent` and `partial` raised no alert

Found by a model reviewer of the code.

**Cause.** Each state is a series of its own, which restarts the rule's 11 minutes.

**Fix.** The rule sums over the states.

**Test.** `packaging/nexmoor-alerts-test.yml`.
