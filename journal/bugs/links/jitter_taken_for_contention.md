# Scheduling jitter is taken for contention

**Found by** a model tester, on 4,000 real agents on the `ideal` medium (`scale/TIME.md`, runs F and G).

**How it showed.** 73% of the agents inferred contention, although no frame collided. They then sent no redundant copies, delayed their acknowledgments and backed off. The binding round took 16.0 s, against 12.4 s without the inference.

**Cause.** The only evidence was the share of round trips of 1.2 to 2 times the median. A busy scheduler delays 4% of them by that much, which is enough. Its delays are as long as those of carrier sense, and also grow with the load, so no threshold separates the two.

**Fix.** Every reaction to contention is a remedy for collisions, and collisions lose frames. So a medium that was declared ideal now needs a second likelihood test to pass: that a quarter of the frames are lost beyond the planned loss.
The opposite error had the same cause: on loopback under a declared radio, the round trip without that radio's airtime is zero, which was no evidence at all. Such a round trip now counts strongly against contention, and three end it.

**What it costs.** Bare links on a colliding medium that was declared ideal detect that later. They stay within the limit of `links_deliver_on_a_medium_that_was_declared_ideal`. Jitter together with a lasting loss far above the plan still counts as contention.

**Tests.** `scheduling_jitter_is_contention_only_together_with_unplanned_loss` and `a_link_that_is_faster_than_its_declared_radio_has_no_contention` in `link/tests/contention.rs`.
Frequent stalls had the same effect on a publisher, so `frequent_stalls_do_not_delay_the_newest_value` is no longer a known issue. The run on 4,000 real agents was not repeated.
