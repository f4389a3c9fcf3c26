# Partly open: a refused suspension list took effect

Found by a model tester on running agents, as a regression. A device that had stored the list returned during a later switch, and every succession took an outdated list. One with a checkpoint no longer does.
The test is `a_refused_list_does_not_return_with_a_device_at_a_later_switch`. [The entry of the first fix](suspension_undone_across_floor.md#a-regression-the-refused-list-returned) has the case that stays open.
