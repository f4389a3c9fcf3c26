# A release to all devices dropped the fetches of the binding round (fixed)

A model found it in the [traces of real agents](late_recoveries.md#traces-of-real-agents), on 120 and 220 devices. Restarted devices had settled the latest round, and waited another 20 to 30 s for the binding one.

**Cause.** A restarted proposer releases the replaced binding round to all devices. The site took that for the answer to every fetch before it, and within a local timeout after it. But it states no entry, and a restarted device cannot recognize its earlier one.

**Fix.** Only a release for the fetchers answers a fetch of a replaced round.

**Test,** in `resilience/collecting/restarted_leaders.rs`. Without and with the fix, `a_fetch_of_the_binding_round_is_answered_just_after_its_release` takes 15.7 and 2.0 s, and `a_fetch_of_the_binding_round_outlasts_its_release` 19.0 and 6.6 s.

**Cost.** A fetcher that has not restarted may get the outcome twice.
