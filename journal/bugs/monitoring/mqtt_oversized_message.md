# One large message blocked MQTT for ever

Found by a model reviewer of the code. `problems` reaches 300 kB in a blackout of 4,000 devices. A broker with a lower limit closes the connection, and the publisher sent the same cycle again.

**Cause.** MQTT 3.1.1 tells a client no limit, and delivery was at least once without an exception.

**Fix.** A message larger than any that the connection has carried travels alone. After two working connections have ended at one, the publisher halves its limit for an hour, and truncates lists.
A fixed limit was rejected: it would cut lists that most brokers accept, and still exceed the smallest limits. Each halving costs two reconnections, in which the status is `offline`.
mosquitto's `message_size_limit` acknowledges and discards a message, which no publisher can see.

**Test.** `a_message_above_the_size_limit_of_the_broker_is_truncated_and_blocks_no_other`.
