# `status --device` called a degraded link good

Found by a model tester on running agents (`device_status_hides_degraded_link`), with 65% loss toward the device only.

**Cause.** Each end measures the frames that it sends, and the command asked the neighbors only about a silent device.

**Fix.** It asks every neighbor whose link has not failed, and shows the worse end. That costs one request for each neighbor.

**Test.** `a_link_that_loses_only_inbound_frames_is_degraded`, for the merge. Only the script covers the requests.
