# Open: subscriptions wait after a restart

Stated in the [manual](../docs/pubsub.md): a device that starts while cut off delivers nothing, a restarted agent may deliver a version again, and a restarted publisher is noticed after 15 s.

**Wait or airtime?** Not airtime. By reading, the first is a wait for a round that confirms the start, and the last a wait for the renewal. They were not traced.

No fix was attempted for this entry, and it has no test of its own.
