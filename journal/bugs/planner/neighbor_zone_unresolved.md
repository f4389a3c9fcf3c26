# A device with a routable address could not reach a link-local neighbor

Found by a model tester. `plan` accepted the link, and the agent reported `neighbor_unresolved`.

**Cause.** Its own socket has no zone, so the agent looked up the neighbor's zone, which is the neighbor's name for its radio.

**Fix.** If this device has no interface of that name, it uses the one that has its own address.

**Wrong turn.** I began to refuse such links in `plan`, but they are documented and tested, and work wherever the names are equal.

**Test.** `a_device_with_a_routable_address_reaches_a_link_local_neighbor_whose_interface_has_another_name`.

**Cost.** The agent depends on `if-addrs`.
