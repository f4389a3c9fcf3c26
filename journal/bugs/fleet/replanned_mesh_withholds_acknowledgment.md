# A mesh from a second plan gave no local acknowledgment

Found by a model tester on running agents, as a regression. With `input_replicas = 0`, every device took itself for an added one. One whose key was in version 1 is now exempt.
The test is `a_device_of_the_first_plan_acknowledges_alone_if_it_is_installed_from_a_later_one`. [The entry of the first fix](added_device_acknowledges_early.md#a-regression) has the remaining cost.
