# After a switch of the manifest, the recorder fetched no late receipt

A model tester found it on running agents, with periods of 16 and 60 s, in a mesh younger than 90 minutes. After a key rotation, an agent was paused for 35 s just after its valve's delivery. That water was still unbilled 9 minutes later.
It is a regression: be6f7eb needed no correction in that case.

**Cause.** After a switch, no decision proves that an earlier cycle had no round, so the recorder asks for each one of the last 90 minutes. Only one of them uses the radio at a time, but each counted against the 32 polls of a pass, and corrections got the rest, which was none.

**Fix.** The polls for past cycles without a known round do not count against corrections, apart from the one download. They also do not keep the recorder from being idle, which later results and periods below 10 s need.
In the tester's script, the water was billed within 20 s of the agent's return at a period of 16 s, and within 40 s at 60 s.

**Test.** `a_late_receipt_corrects_its_cycle_after_a_manifest_switch` in crates/nexmoor-ledger/tests/ledger/late_receipts.rs. Its first form paused the device a second after the offer, and that cycle needed no correction.

**Cost.** Corrections share the radio with the search for earlier cycles. That search still sends the agent about 60 local requests a second.
This cause does not explain the [backlog of missing cycles](../../decisions/ledger-seasons.md), since cycles with a known round were already polled first.

**A wrong test.** An earlier form took the time of the offer from a run without the recorder. After another change, the device was paused before it had offered anything. It now pauses on the offer of the same run, with the same assertions, and still fails without the fix.
