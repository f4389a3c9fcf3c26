# Congestion hides a failed link

**Found by** a model that traced the late cycles of `mixed` (`lasting_faults`, cause 4).

**How it showed.** In seed 11403, cycle 1, a link failed 0.8 s before the window's end, and held shard batches until 15.6 s after it.

**Cause.** Under MAC retries, a peer that sends no frame during two probes is stalled, and its envelopes take a detour. After five it is unresponsive. Both rules were switched off during congestion, since a jammed peer cannot transmit.
Only the count that random loss explains was left, which is 9 to 22 probes, and no stall at all. Congestion includes any delay that an envelope reports, so two thirds of the frames of a late round were sent in that state.

**How long a live peer is mute.** These are the silences after a data frame in the first 1,200 s of `mixed` with 1,000 devices, seed 61005.

| the sender is | all | 3 to 4 s | 4 to 5 s | 5 to 7 s | 7 to 10 s | over 10 s, which are real failures |
| --- | --- | --- | --- | --- | --- | --- |
| not congested | 147,000 | 177 | 47 | 33 | 15 | 592 |
| congested | 55,000 | 196 | 72 | 44 | 16 | 67 |

Congestion makes a long silence three to four times as likely, and that likelihood halves with every second. So it calls for about two more seconds, not for a different rule.

**Fix.** During congestion, a mute peer is stalled after four probes and unresponsive after nine. The special case for a peer that another neighbor suspects became a row of the same table, with its five probes unchanged.

**Test.** `congestion_only_postpones_the_stall_of_a_dead_link` in `link/tests/mac_retries.rs`.
