# `suspend` fails while readers hold all connections

**Fixed.** It was a model tester's lead.

**Symptom.** With 256 open streams, `nexmoor suspend` got a 503, although `/v1/suspension` has reserved connections.

**Cause.** The command first reads `/v1/mesh`, which had none.

**Fix.** That path may use the reserve too.

**Test.** `a_device_is_suspended_at_the_connection_limit`, on real agents.

**Cost.** A reply with the mesh holds a reserved connection longer than a status does.
