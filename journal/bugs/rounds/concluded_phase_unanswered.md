# Signers ignored a request for a phase that they had concluded (fixed)

A model found it in the [traces of real agents](late_recoveries.md#traces-of-real-agents). Nine restarted devices of 120 had no binding answer for 50 s.

**Cause.** The restarted proposer ran the stages again. The root members that had not restarted held the conclusions, and neither voted nor replied.

**Fix.** A root or site member answers such a request with the conclusions.

**Test,** in `resilience/collecting/restarted_leaders.rs`. `a_restarted_proposer_gets_the_conclusions_from_its_signers`: 21.2 s without this and [the related fixes](binding_fetch_dropped.md), and 7.2 s with them.

**Cost.** Each signer that is asked sends its own copy.

**Regression.** A model found by reading that every repeated request got all conclusions. A member now sends them to an author at most once per local timeout (`repeated_requests_for_a_concluded_phase_get_the_conclusions_once_per_timeout`: three replies before, one after; only in simulation).
