# An idle agent received nothing after its interface was created again

A model tester restarted a relay's radio daemon, which gave its TUN interface a new index. The agent bound its socket again only after a failed send, and an idle link sends nothing, so the relay was deaf until the next cycle.

**Fix.** An agent with a zoned address compares the interface's index every 2 s. That replaces the check after a failed send. A netlink subscription would save those wakeups, at the cost of a second socket and a parser.

Two related properties of Wi-SUN were checked. A TUN queue drops silently: the result of a send only feeds a counter, and links rely on acknowledgments. A neighbor is forgotten after 2,200 idle seconds: links were tested once a cycle,
which a period of an hour exceeds, so they are now also tested every 30 minutes.

**Tests.** `link_local_neighbors_settle_also_after_their_interfaces_are_recreated` and `no_link_is_idle_for_as_long_as_wisun_remembers_a_neighbor`.
