# The valve controller ignored the binding rounds of an agent with a slow disk

Found by a model tester on real agents.

**How it showed.** Each `fdatasync` of the valve's agent took 6 s. The agent offered every binding round, and the controller delivered none. With `--outage-m3 3` it delivered 3 m³ in a cycle whose quota was 0.

**Cause.** The submission exceeded the client's timeout of 5 s, which ended the attempt before any request for the binding round. The controller counted every failed attempt as a cycle without a round.

**Fix.** A submission without a reply no longer ends the attempt.

**Tests.** `test_a_submission_that_times_out_does_not_hide_the_binding_round` failed before the fix. The tester's script passes on real agents.

**An undone step.** The first fix also denied outage water to a valve whose agent is dead, on a wrong recollection of the manual, and inverted `test_the_script_delivers_in_an_outage_only_if_asked_to` for that. Release 0.3.0 delivers it, and this bug does not need the change. Both are restored.

**A lead that no longer held.** By reading, one timeout skipped the rest of a cycle. The retries for a restarted agent had already corrected that. `test_one_request_timeout_skips_no_cycle` passed before this fix.

**Cost.** None.
