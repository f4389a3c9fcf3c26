# An emptied leader waited for a table that nobody held

A model tester saw a recovery of 62.6 s after both root leaders were wiped, soon after a reconfiguration. We traced the same pattern in a simulation.

## Cause

Its neighbors give an empty disk the decision that changed the configuration, and no later one. The leader took that for the latest, and fetched its table, which every member had deleted.
Each refused without naming a later round. The leader went on confirming records, so nothing happened until their devices turned to a stand-in.

## Fix

A fetch of a table also asks for any later decision. Earlier builds serve that too.

## Test

`an_emptied_leader_catches_up_past_a_reconfiguration` took 37 s without the fix, against its limit of 16 s. On 40 agents, the recovery took 83 s on 821a470 and 7 s with the fix, in one run each.

## Cost

A few bytes in each fetch.
