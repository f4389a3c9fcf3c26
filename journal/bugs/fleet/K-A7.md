# `suspend` undid another change, and `rotate-key` retained an older value

The manual or the journal already admitted it. Model testers reproduced it by two causes that the manual did not name.

| trigger | entry with the cause, fix, test and cost |
| --- | --- |
| two operators race | [a refused order that replaced the acknowledged one](refused_suspension_wins.md) |
| an agent is out of contact, with or without `--force` | [`suspend` at a cut-off agent](suspend_at_cut_off_agent.md) |
| the agent of `rotate-key` omits a value or shows an older one | [decided values cross a rotation](rotation_loses_retained.md) |

A corrupt agent can still show `suspend` a false list, as it can give any client a false answer. The command prints the list that it signed.
