# A round that a key rotation left unfinished never reached the ledger

Found by a model tester on real agents (`rotation_leaves_ledger_gap`). The operator key was rotated after a round's allocation and before its heads. All valves got their water, the cycle stayed `not_recorded`, and `export` exited with 3.

**Wrong guess.** The tester and I both suspected that the holders never finalize such a round. All 11 held both of its parts. A log line in the recorder then showed that it had never asked one of them.

**Cause.** The epoch's rounds do not name that cycle, so it was only a candidate. One candidate at a time may use the radio, and before the latest round the newest went first. The two cycles of the switch had no round, and took every turn. The agent's own copy did not count, since an unfinished copy is accepted only after every holder has been asked.

**Fix.** Any copy that verifies proves that its cycle had a round, so its fetch goes on at once. Each candidate gets its first answer before any gets a second. Three unfinished copies of the certificates suffice, since the recorder goes on asking for the results that a stored cycle lacks; all 11 took minutes.

**Failed attempt.** Letting all candidates take turns broke `a_restarted_recorder_asks_the_holders_of_the_previous_manifest`, whose cycles need the last of many holders.

**Test.** `a_round_that_a_rotation_of_the_operator_key_leaves_unfinished_is_recorded` failed before the fix. My first two versions passed without it: the switch must be slow enough to skip a cycle, which takes a colliding medium.

**Open: the cycle comes late in a young mesh.** On real agents with a period of 30 s, it was recorded 118 and 151 s after the switch, so the script, which waits 110 s, still failed in three of three runs.
After the epoch, the recorder probed the 180 retained cycles from before the mesh's first start, at about four a second, and did not poll the unfinished cycle meanwhile. By the code, each candidate without an answer ranks above it. No test covers the delay.
