# Members that died two at a time were replaced by earlier dead ones

A model tester found it on 48 agents: dead seats accumulated until the rounds stopped. The cause, the fix and its cost are those of [the dead farm](dead_devices_elected.md).

`resilience::committees::repair::members_that_die_one_or_two_at_a_time_are_all_replaced` failed without the fix. The tester's script passes with and without its trigger.
