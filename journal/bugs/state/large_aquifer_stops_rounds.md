# A large transient aquifer stopped the rounds

A model tester planned 40,000 rows with storage for 144 devices (`large_aquifer_stops_rounds.py`). One cycle was bound, and no round after it. The status advised a suspension.

**Cause.** A table with two states takes about 15 bytes for each row. An item of over 256,000 bytes was dropped without a trace, and the planner measured only the summaries.

**Fix.** `plan` encodes a sample table of each region. It refuses one of over 250,000 bytes, and tables of which three for each held region exceed a member's 768 KiB. An agent that still cannot send a message reports `message_too_long`.

**Not done.** Tables are not split into several items. At 250 kB a save already takes minutes on Wi-SUN, and the stored state has 1 MiB.

**Test.** `fleet::state::aquifer::the_planner_refuses_a_state_that_exceeds_an_item_or_a_disk`.

**Later.** Those limits [refused models that run](../planner/large_model_refused.md), and have changed, with the test.
