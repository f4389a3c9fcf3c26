# Two fault tests had been deleted without a successor

**Found by** a model's comparison of the test names of two releases.

Both scripted the replicated registers, which the log has replaced, so they are rewritten under their names. Both pass without a change to the system.

| test | script |
| --- | --- |
| `a_resumed_device_is_missing_while_neither_it_nor_its_former_replicas_can_be_reached` | The device is cut off, and all sites of its region are dead. The region is suspended, and that device alone resumed. It is missing until they return, and its acknowledged input then counts. |
| `a_counted_input_is_not_replaced_by_the_older_one_that_its_wiped_device_read_back` | The leader crashes and the device is wiped, at six times after a submission. A counted input stays. Otherwise either input may win, but later rounds and the device's status agree on it. |

The old second test required the new input even if only the leader had held it. The log promises that only for a decided input.
