# The chain of councils filled the state, and no device could write

A model tester found it on 20 agents with one planned council member dead. After 39 changes with a large workflow, every submission got a 507, also after a restart.
The cause, the fix, the test and the cost are those of [the chain's growth](council_chain_growth.md). The tester's script passes with and without its trigger.

## A state that is already full

An agent drops recurring councils when it starts, and neither countersigning nor fetching a proof needs a write. In one run, agents of 4e73ac9 filled their states to 1,045,718 bytes, and were then restarted with this release.
20 s later every state had at most 181 kB, and all 19 submissions got a 200. No automated test starts from such a state.
