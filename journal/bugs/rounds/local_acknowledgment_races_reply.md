# Without replicas, a submission that did not wait got a 202 at random

Found by a model tester on 30 real agents on busy cores (`replicas0_full_disks.py`). With `input_replicas = 0` and `timeout_s=0`, 22 of 55 stored inputs got a 202, although the local write acknowledges them. No input was lost.

**Cause.** The driver's thread sends the outcome of the write and then the acknowledgment. The API's thread could wake between the two, and found its timeout expired.

**Fix.** Without replicas, the request makes one empty call to the driver before it reads the receipt. All 325 stored inputs of the next run got a 200.

**Test.** `a_submission_that_does_not_wait_is_acknowledged_with_its_write`. It depends on the scheduler, and passed without the fix in the one run that was tried.
