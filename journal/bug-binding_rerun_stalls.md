# Open: the binding allocation did not return after a power failure

Seen once by a model, in the [127 recoveries](bug-late_recoveries.md) of real agents. All 40 devices lost power for 2.4 s, after later rounds had replaced the binding one. Two seconds after their start, one device stopped receiving frames.

The other 39 settled the latest round in 16 s. Their binding heads stayed `waiting_for_upstream` for the 100 s until the cycle's end, and the binding allocation was `in_progress`. The binding mean was settled.

**Cause.** Not traced. The binding round has to run again after such a failure, and it stopped after the first stage.

No fix was attempted, and there is no test.
