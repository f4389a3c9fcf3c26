# Running a refused `suspend` again undid an acknowledged one

Found by a model tester on the release binary of 4e73ac9. `suspend 5` was acknowledged and `suspend 4` refused. Running the second again, as the manual says, resumed device 5.

The cause, the fix, its test and its cost are those of [a refused order that replaced the acknowledged one](refused_suspension_wins.md).
