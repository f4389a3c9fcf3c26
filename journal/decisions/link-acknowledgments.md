# What do the link's acknowledgments cost, and what can be had of it?

[Radio links](../../docs/reference/links.md#mac-retries) has the rules. Figures are for `valley` with 1,000 devices on Wi-SUN, in seconds until the last binding answer. The mean of ten cycles has a standard error of about 0.7 s.

## The problem

A log of every frame showed that 40% of them are bare acknowledgments. In a chain, the next relay's acknowledgment and the previous relay's data are hidden terminals, so even a single flow collides with itself.
Two oracles in the simulator bound the gain:

| seeds 1 to 5 | first cycle | warm cycle | median device |
| --- | --- | --- | --- |
| the link as it was | 21.8 | 16.1 | 16.8 kB |
| acknowledgments bypass the channel | 16.3 | 14.4 | 11.0 kB |
| no collisions between senders | 14.7 | 12.7 | 12.7 kB |

Most of that gain lies in the input window, where 4% of the hops take over a second. After it, 1% do on the way up and 0.3% on the way down. Even without collisions a hop down takes 170 ms, since a relay sends a part to each child in turn.

The slowest hops had two patterns. Two hidden senders of equally long frames lose all eight attempts each, time out together and collide again. Or an acknowledgment is lost, and its timeout starts a pause whose range earlier timeouts have widened: up to 5.6 s, while the receiver is idle.

## Options

Each is against the same seeds without it. A difference under 1 s is noise, unless the verdict gives a larger sample.

| option | change of the mean | verdict |
| --- | --- | --- |
| One acknowledgment for a train of frames | -1.3 s in 10 cycles; none in 14 first cycles | **Kept.** A separate factorial run of 144 cycles gave -0.7 ± 0.3 s. |
| An acknowledgment resets the range of the pause | -0.6 ± 0.5 s in that run | **Kept** outside congestion. |
| The pause lasts at most three collisions | +0.2 s | **Kept** for the tail: one pause of 6.7 s had cost 4,000 devices a second round. |
| No window of one frame during congestion, among few senders | 19.0 to 16.9 s in 12 cycles, mostly by one jammed bridge (36 to 22 s) | **Kept.** The window needs prompt acknowledgments, which are further frames in the jam. |
| Any frame from the peer ends the pause | none | Not kept. |
| The pause delays only the retransmission, not new data | -0.5 s | Not kept. |
| Acknowledgments of floods and announcements wait 3 s | none | Not kept. |
| A busy sender asks for acknowledgments after 1 s | +1.5 s | The mean hop in the window fell from 220 to 196 ms, but each loss took longer to repair. |
| Every acknowledgment waits 3 s, and an empty frame after each burst lets the receiver report a gap | +34 s | Failed. It was not traced; the empty frames collide as the acknowledgments did. |
| A neighbor's test joins the reply to this device's test | none | Not kept. |
| Timeouts with 60% of the retry time, and a quarter of the pauses | +7 s; 3 of 14 first cycles over 40 s | Failed. |
| Timeouts with 160% of the retry time; pauses twice as long; four times the listening pause | +0.9; +1.9; +2.2 s | Not kept. |
| Later announcements of outcomes; no probes of leaders | +0.7; -0.3 s | Neither is the cause. |

## Wrong guesses

- **That the oracle's 3.6 s were within reach.** A UDP socket shows no loss, so fewer acknowledgments always mean a later repair. The timeouts and pauses sit in a flat optimum, with a cliff on the short side.
- **That six cycles can rank two rules.** One combination gained 1.6 s on three seeds and nothing on the next fourteen. The delays of all hops have far less noise, but one jammed seed dominates their tail too.
