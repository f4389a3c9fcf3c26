# A subscription waited for its backoff after its publisher's return

Found once by a model tester on 60 real agents. After a publisher's outage of 228 s, one subscriber got a value after 68 s, and another none within 90 s. Shorter outages without other faults did not repeat it.

**Cause.** An unanswered lease request backs off to 16 timeouts. A link report usually announces the return, but a relay that has restarted no longer knows who needs that report. The tester's run had such restarts. With them, 30 real agents took 45, 21 and 37 s. The 90 s were not reproduced.

**Fix.** That backoff ends at the renewal interval of 15 s. The same three runs took 9, 9 and 21 s.

**Test.** `no_backoff_delays_a_subscription_after_a_long_outage_of_its_publisher`, which failed before.

**Cost.** Up to four subscriptions to a dead publisher each send a request every 15 to 19 s.
