# A device stayed cut off after a fast crash loop

**Found by** a model tester, on five agents in a chain.

**Symptom.** After 40 restarts at intervals below a second, the device was `catching_up` until the cycle ended, and its stored input did not count.

**Cause.** A link's rate limit has a budget at each end. Each start refills the sender's, but not the receiver's, so the neighbor saw a flood and shut the device out for the cycle.

**Fix.** The receiver notes whether its budget may count items of an earlier session. If so, the shut-out ends once that budget has refilled, 12 s after the last item on the default radio.
Within one session and from a full budget, an honest device still cannot exceed the limit. A corrupt one that reconnects gets one burst for each refill, which is the permitted rate.

**Failed attempt.** Ending every shut-out at the refill. A flooder that is shut out sends little, so it was readmitted again and again, and the busiest honest device sent 1.0 to 1.3 MB a cycle, against a limit of 400 kB.

**Test.** `resilience::floods::a_device_settles_after_a_fast_crash_loop`, which failed before the fix.

**Cost.** One flag for each neighbor. No format changes.
