# A backward step of all clocks revived an expired input

Found by a model tester on running agents. The date of an absent device's input then lay in the future, since no round decided a backward step. One now does.
The test is `the_input_of_an_absent_device_expires_by_its_true_age_after_backward_steps`. [The entry on backward steps](undone_clock_step_extends_input.md#backward-steps) has the attempts, the cost and what is open.
