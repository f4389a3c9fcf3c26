# A superseded quota returns after its range is narrowed (open)

Found by a model tester on running agents. A device went off with the quota 5, and 15 was acknowledged. A plan set the maximum 10 and the default 1. When the device returned, 5 took effect.

Narrowing a range revokes no version in `OrderRules::from_predecessor`, and `convert_values` forgets the decided version.

The cause is from reading the code. No fix was tried, for lack of time, and there is no test.
