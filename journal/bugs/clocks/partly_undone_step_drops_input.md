# A partly undone clock step expired a recent input

Found by a model tester on running agents. The log took a forward step for wholly undone once over half of it was. It now decides the backward step with its own length.
The test is `a_partly_undone_step_expires_no_recent_input`. [The entry on backward steps](undone_clock_step_extends_input.md#backward-steps) has the attempts, the cost and what is open.
