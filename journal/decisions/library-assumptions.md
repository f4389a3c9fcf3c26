# What the code assumes about its libraries and the operating system

The simulator cannot show a wrong assumption about a system call or a crate, so each one was compared with the manual page or with the
source of the locked version: snow 0.10.3, ed25519-dalek 2.2.0, tokio 1.55.1 and tempfile 3.27.0.

## One was wrong: the monotonic clock

The driver took its time from `tokio::time::Instant`, which is `CLOCK_MONOTONIC` on Linux and stops while the system is suspended. A
solar device that slept through the night would have woken with its last answer still `settled`, since `round_overdue` had not come
due, and with a pubsub `age_s` that was no upper bound. The driver now reads `CLOCK_BOOTTIME`. Tokio's timers still stop during
a suspension, so the driver also handles an expired timeout before it serves a request. No test suspends a machine.

## The others hold

| assumption | source | where it matters |
| --- | --- | --- |
| `fdatasync` also flushes a changed file size | fsync(2) | a slot file grows with the state |
| a new file or a rename needs `fsync` on its directory | fsync(2) | done for slot files, the data directory, the operator's key and both places that replace a manifest |
| tempfile's `persist` syncs nothing | its documentation | the operator's key is synced around it. New device keys are synced before the plan commits |
| a failed write is never retried by `fsync` alone | the code rewrites every byte, so it needs no assumption about dirty pages | `storage/mod.rs` |
| a datagram larger than the buffer is truncated | udp(7) | the buffer has 65,535 bytes |
| a send or receive error does not end the socket | udp(7) | every error counts as a lost frame. The socket is not connected, so one neighbor's errors cannot block another's frames |
| `try_send_to` fails until the runtime has seen the socket writable | tokio's `try_io` | `bind` waits for that |
| a source address proves nothing | tokio's `recv_from` | it only selects the session that must decrypt the frame |
| the default receive buffer is enough | 212,992 bytes on the test machine | that is seconds of a neighbor's traffic at 150 kbit/s; an overflow is a lost frame |
| the stateless transport checks neither reuse nor replay of a nonce | snow's `stateless_transportstate.rs` | `link/session.rs` counts frames in 64 bits and keeps a window of 128, which moves only after authentication. An older frame gets a wrong nonce and fails |
| a handshake survives a garbled response | snow's `read_message` restores its checkpoint, cipher key included | the initiator keeps its state. `Cargo.toml` requires at least 0.10.3 |
| the first Noise KK message can be replayed | it holds nothing from the responder | it creates only a candidate session |
| ephemeral keys never repeat | they derive from a `getrandom` seed of each boot and a counter | a restored disk holds no session state |
| signatures under weak keys are refused | `verify_strict` rejects a key or an R of small order | all verification goes through `SoftwareVerifier`, and none is batched, so all devices agree on what is garbage |

## Limits that are ours

Digests have 160 bits, so a collision costs about 2^80 hashes. The 4-byte prefix by which a record names the previous census is not
collision resistant. It bears only on the proof that a round is fresh, never on a value.
