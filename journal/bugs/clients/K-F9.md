# Open: subscriptions wait after a restart

Stated in the [manual](../../../docs/reference/pubsub.md): a device that starts while cut off delivers nothing, a restarted agent may deliver a version again, and a restarted publisher is noticed after 15 s.

**Wait or airtime?** Not airtime. By reading, the first is a wait for a round that confirms the start, and the last a wait for the renewal. They were not traced.

**Measured** by a model on 1fa3ab6, three hops from the publisher on a simulated ring. Three restarts, 5 s apart in the renewal interval, delayed the first new version by 9.1, 4.1 and 0.4 s. The first two end at the same time, which confirms that wait.

**Test.** `known_issue_a_distant_subscriber_misses_a_restarted_publisher_until_its_renewal`. No fix was attempted.

**Rejected by reading.** Renewing on each new outcome does not help: the round that confirms the publisher's boot keeps its basis, so no other device gets an outcome. The publisher would have to store its subscribers and notify them with a new message, which earlier agents count as invalid.
