# Three dropped connections removed fields from every MQTT message for an hour

Found by a model tester, with a proxy that closed three connections after 200 bytes each (`mqtt_truncates_deliveries.py`). The broker had no size limit.
For the next hour, each `delivery` lacked `device`, `farm` and `released`, and each `result` its values. The cursor moved on, so a subscriber never got those volumes.

**Cause.** The [inference of a size limit](mqtt_oversized_message.md) cannot tell a limit from a flapping connection. A connection's first messages are all of an untried size, so the limit fell to its floor of 128 bytes. Shortening kept only `cycle` and `state`.

**Fix.** A wrong limit must cost little. The floor is 768 bytes, above a `result` or a `cycle` of the built-in workflow, and a connection that ends at a smaller message is no evidence. No limit removes a field of a `delivery`.
A wrong limit can still shorten the lists of `problems` and `health` for an hour. Those are retained states, which a later message replaces.

**Cost.** A broker whose limit is below 768 bytes blocks the publisher, which then loses nothing.

**Test.** `dropped_connections_truncate_neither_a_result_nor_any_delivery`.
