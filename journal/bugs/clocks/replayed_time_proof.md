# A replayed proof of the time let a minority of clocks bind a future cycle

**Found by** a model's review: the statement that the sample signs for the council held only a time. We then showed it in the simulator.

All clocks of 144 devices were a period ahead for 3 s, and the proposer had that time certified. After their correction and a further round, 56 clocks around the council stepped ahead by the same period.
A replay of the old certificate made the council skip its poll, and it bound the next cycle 16 s before that began. The valves would have had that cycle's water for earlier readings.

**Cause.** The certificate was meant as a lower bound of the sample's time, which a delay only weakens. That fails once the sample's clocks have gone back. It cannot make a device accept a stale round or set a mesh time, since it only waives the council's poll.

| option | result |
| --- | --- |
| A nonce from each council member | That is a poll by each member, which [cost 19 s at dawn](each_member_polls_at_dawn.md). |
| Refuse a certificate for a cycle that the log has used. | It misses a short error, as in the test. |
| Name the next round. | A corrupt proposer could have future rounds signed, since a device of the sample may know no round. |
| **Name the latest decision by its hash.** | Chosen. Nobody knows that hash in advance, and a member takes the certificate only while that decision is the latest. |

**What remains.** The certificate is still valid until the next decision. A replay in that time needs most clocks to be wrong, then right, and then wrong around the council in the same way.

**Cost.** About 10 bytes in each request, in link version 6. A member that gets the certificate after a further decision polls the sample itself.

**Test.** `a_replayed_time_proof_lets_no_minority_of_clocks_bind_a_future_cycle` fails without the fix.
