# One message of 4 kB stopped all rounds for over 200 s

Found by a model tester. It combined [a route that repeats a device](../links/route_fan_out_exhausts_memory.md) with [a table that expands at each relay](table_decoding_blocks_agent.md), so two council members
each encoded 58,000 entries 2,000 times. Either fix ends it; those entries have the tests and the costs.

The tester's script requires the first relay to settle. That relay now catches the sender, so under the default `weak_nodes` it is partial with `corrupt_neighbor`. My corrected copy allows that, and also requires both targets to settle.
