# A half-closed connection was told that the agent is shutting down

**Status:** fixed.

A client that half-closed its connection got `503 stopping` in about 2 of 150 requests, and no reply otherwise. The expected failure for the missing reply therefore passed now and then.

The event loop drops the call of a closed client, and the handler took the dropped channel for a shutdown. Whether the server wrote that reply depended on when it read the end of the stream.
The handler now tells the two cases apart, and an abandoned request never gets a reply.
