# A leader asked spare signers while its request was still queued

**Symptom.** `a_healthy_mesh_repeats_no_aggregate` failed on 4 of 12 radio streams with a repeated `Reduce`, although no message was lost.

**Cause.** The proposer also led the computing site of seven regions. In one pass it queued a phase result, the `Advance` requests and seven `Reduce` requests.
The nearest signer voted 0.5 to 0.6 s later. The hedge delay of 0.76 s had counted from the pass, and the queue was short again when it ended, so the leader asked a spare member for all seven votes.

**Fix.** On the `ideal` medium, the hedge delay starts when the queue that the request has joined will have drained (`Environment::drain_end`). The test passes on 23 of 24 streams.
Where frames collide, the delay already has a factor for bursts. With the rule there too, `hidden_terminals_stop_no_round` passed on 7 of 12 streams, as it does without it, and missed its limit on the default one. The rule was not measured on Wi-SUN.

**Failed attempt.** Adding the queue from before the pass gave 10 of 12 streams, since the same pass creates most of the queue.
