# A restarted host used an older iterate than before its restart

The [fault search](../../decisions/fault-search.md) found it, as the only safety report of 23,500 seeds (1107255). It breaks promise 2. No settled value was wrong, since the iteration had ended.

**Cause.** A host trusts a value that comes straight over a link, since a link delivers in order. When a link failed, the publisher routed its later values, but the last direct one stayed in the link's queue.
If the host restarted and the link returned, it got that value, and had forgotten the later ones.

**Fix.** A link that becomes unresponsive drops its iterates, as it gives up its envelopes. The current value is routed at that moment anyway.

**Test.** `a_restarted_host_uses_no_value_that_waited_on_a_failed_link`. Without the fix, the host used sequence 67 after 573.

**Cost.** None known.
