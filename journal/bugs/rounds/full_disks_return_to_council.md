# Members that were replaced for full disks got their seats back, and all rounds stopped

A model tester found it on 48 agents. Six council members had been replaced, three at a time. After their restart, or after one round without a quorum, the planned council returned with all six, and could never decide again.

**Cause.** Only its absence kept such a device from its planned seat. A restart makes it present, and so does [the rule for the quorum](full_disks_break_quorum.md), which lasted until the disk worked.

**Fix.**

- A device whose latest write has failed answers no probe, whether or not it is a member, and repeats a test write until one succeeds.
- A planned member returns to the council or to a site only after it has answered a probe. A return is the only change that displaces members which work.
- A device that the quorum once needed can still succeed a dead member. It withdraws again once the quorum holds without five more devices, which is the most that a deciding council can have of its kind.

**Not chosen.** A flag in the record would change the stored table. A signed statement of the fault is lost when the proposer restarts, and the round for that restart would restore the council.

**Tests.** `replaced_members_return_only_once_they_can_write`, with either trigger, and `devices_that_cannot_write_do_not_keep_the_seats_of_dead_members`. Both failed before. On 48 real agents, the restart left none of six cycles bound before the fix, and all six after it; the planned council returned once the disks worked.

**Cost.** A committee returns one round later, after one probe of each returning member. That a member has answered is the proposer's word, so a corrupt proposer can still seat present devices that cannot write.
