# `update-manifest --wait` returns at an agent that is cut off

A model tester found it by reading, and we repeated it on six running agents. After a rotation at an isolated agent, the command printed "the agent runs manifest version 2", while another agent acknowledged a quota from the former key.
After the reconnection, that quota stayed in force, and the key was refused.

**No change of behavior.** The option and its output speak of that agent alone, and the mesh had not switched. docs/guides/keys.md now says how to check the mesh's switch.
