# The council protected a view that nobody would finish (partly fixed)

A model found it in the [traces of real agents](late_recoveries.md#traces-of-real-agents), in recoveries of 33 to 50 s on 30 to 220 devices. A view change took 7 to 30 s.

**Cause.** A council member protects its view for two local timeouts. Meanwhile it dropped the first copy of another proposer's request without a reply, also if the view's proposer was dead. The repetition came after up to 17 s. And a stand-in gave up its lock at the first refusal, when the first proposer had returned and taken three members into a later view.

**Fix.** A member protects no view of a proposer that it knows to be cut off, [against another's first three views](unprotected_views_stop_decision.md). A stand-in goes on with its commit phase while a quorum has not refused it.

**Test,** in `resilience/collecting/restarted_leaders.rs`. Without and with the fixes, `the_council_does_not_protect_the_view_of_a_proposer_that_is_cut_off` takes 16.9 and 6.9 s, and `a_stand_in_commits_its_lock_despite_one_refusal` 22.1 and 4.8 s.

**Cost.** None was measured.

**Failed attempt.** A distant member may not know of the death, and still drops the first copy. Keeping it once the view had stalled for a local timeout saved 2 s in a script, but `a_proposer_that_keeps_opening_views_does_not_stop_the_decision` then failed.
