# One corrupt site member got honest devices suspended (fixed)

Seed 1304284 of the [fault search](../../decisions/fault-search.md) found it on a chain of 17 devices, with `witness_count = 2`, no replicas and an `absence_timeout` of 60 s. A settled round left out the inputs of reachable devices.

**Cause.** Each pair of the collecting site with a common neighbor included the corrupt device, so that site certified no batch. The roll call that must precede a suspension went to the second member of the same site.

**Fix.** If one member is needed for every certificate of the skipped leader's site, that roll call goes to another site.

**Test.** `a_member_that_its_site_needs_gets_no_honest_device_suspended`, which failed without the fix. It was not run on real agents.

**Cost.** The records of such a roll call travel farther.

## Still open

In seed 4008936, such a site's other members confirm records and requests, and can certify nothing. The outcome reached the region after 106 s, when the proposer had tried each member for a round timeout.
Other sites pass the records back to the leader, so restarted devices waited for the next cycle. No fix was tried: a leader would have to report a signer whose votes stay invalid, which one corrupt relay can also cause.
`known_issue_a_corrupt_member_that_its_site_needs_delays_a_restarted_device` is expected to fail.
