# A switch charges a locked round that reached no valve

Found by seed 12489 of the [operator's histories](../../decisions/operator-histories.md), in the simulator. A balance was lower by one cycle's water, and no device had had a share of that cycle.

**Cause.** A manifest was submitted at 817 s, while crashes and a partition cut the proposer off. The proposer began to receive it at 846.4 s, and held all of it at 849.4 s.
The inputs of cycle 30000014 were fixed at 847 s, although the old log is meant to stop binding two round timeouts before a switch. The proposer asked for the commit votes at 851.4 s, and the first devices had switched by 851.9 s.
No outcome followed, and the new log's state included that round. This is [the case of an epoch](epoch_charges_locked_round.md), with an ordinary manifest.

The round counts once. With a hidden round of that cycle, the central solver matches every later share, head and balance.

**Still open.** No fix was tried. The log migration cannot tell [a locked round](late_commit_charges_state.md) from one that a valve has claimed.
Members that refuse to prepare a binding round shortly before their own switch would avoid the lock, but that changes the voting rules.

**Test.** `known_issue_a_switch_counts_a_locked_round_that_has_reached_no_valve` runs that seed.
