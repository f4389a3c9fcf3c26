# MQTT's explanation called a cycle late that every other view called on time

Found by a model tester. While the recorder's agent is cut off, the ledger has a trace of each cycle that never settles there, and no round. `explanation` then says `late`. Once the rounds were recorded, `cycle` said `on_time`, but only the latest cycle was explained again.

**Fix.** The publisher remembers the outcome of each explanation, and repeats one whose cycle it has since published with another outcome. That also covers an outcome that a late report changes.

**Option.** Explaining every published cycle needs no memory, but an explanation reads the health of the whole fleet twice, which slows a backlog.

**Test.** `a_cycle_that_was_late_at_the_cut_off_office_is_explained_again_once_it_is_recorded`.
