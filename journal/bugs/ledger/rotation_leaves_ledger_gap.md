# A round that a key rotation left unfinished never reached the ledger

Found by a model tester on real agents (`rotation_leaves_ledger_gap`). The operator key was rotated after a round's allocation and before its heads. All valves got their water, the cycle stayed `not_recorded`, and `export` exited with 3.

**Wrong guess.** The tester and I both suspected that the holders never finalize such a round. All 11 held both of its parts. A log line in the recorder then showed that it had never asked one of them.

**Cause.** The epoch's rounds do not name that cycle, so it was only a candidate. One candidate at a time may use the radio, and before the latest round the newest went first. The two cycles of the switch had no round, and took every turn. The agent's own copy did not count, since an unfinished copy is accepted only after every holder has been asked.

**Fix.** Any copy that verifies proves that its cycle had a round, so its fetch goes on at once. Each candidate gets its first answer before any gets a second. Three unfinished copies of the certificates suffice, since the recorder goes on asking for the results that a stored cycle lacks; all 11 took minutes.

**Failed attempt.** Letting all candidates take turns broke `a_restarted_recorder_asks_the_holders_of_the_previous_manifest`, whose cycles need the last of many holders.

**Test.** `a_round_that_a_rotation_of_the_operator_key_leaves_unfinished_is_recorded` failed before the fix. My first two versions passed without it: the switch must be slow enough to skip a cycle, which takes a colliding medium.

## The cycle came late in a young mesh

On real agents with a period of 30 s, it was recorded 118 and 151 s after the switch, so the script still failed in three of three runs.

**Cause.** An epoch's list of used cycles has every cycle since 1970. So the 180 retained cycles from before the mesh's start became candidates again, each ranked above one that a holder had failed to supply, and each was reported as `delayed`.

**Fix.** The recorder remembers that the cycles before the first round had none. For one that has restarted, a cycle that leaves a gap in the file precedes those before the file's first. Such a list causes no `delayed` message. The script passes.

## `verify` exited with 3 after an epoch

A model tester saw this after most epochs that followed a power failure. The cycle in which the epoch began stayed `not_recorded`.

**Cause.** That list proves nothing, so only a quorum's `Missed` entries can. A boot made no entry before a round had confirmed it, and none about the cycle of that round.

**Fix.** At its confirmation, a boot states the whole cycles that it has run through, by the monotonic clock. An empty disk states none, so a new mesh sends no reports.

**Test.** `the_cycles_between_a_power_failure_and_an_epoch_are_known_to_have_no_result` failed before, for the messages and for the gap.

**What remains.** A cycle stays `not_recorded` if under a quorum of the devices ran through it, or a lost valve is silent about it. The lost side may then have had a round, and nothing in a ledger shows otherwise. A device that was off could state that too, but on a restored disk that statement would hide a grant.
