# Open: relays do not ration pubsub by sender

Found by a model, by reading the project's records. The state below is by reading the code, the tests and the journal; only the tests were run.

**Symptom.** A corrupt device's publications fill the spare airtime, and slow other [pubsub](../../decisions/pubsub.md#open) traffic near it. The first protocol [sent](../../decisions/flooding-attacks.md#pubsub) 1,300 to 1,660 kB a cycle under `pubsub_flood`.

**Cause.** `Item::is_rate_limited` in `crates/nexmoor-core/src/wire/envelope.rs` does not cover pubsub. The [pacing of values](pubsub_stale_backlog.md) is the publisher's own, so it binds only honest ones.

**State.** No fix was attempted for this entry. `pubsub_floods_stop_no_round` requires the rounds to settle, and `known_issue_a_pubsub_flood_exceeds_the_traffic_limit` is expected to fail. Whether pubsub's timeouts still penalize the rounds' relays was not checked.
