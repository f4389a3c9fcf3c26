# A rotation put a refused quota in force

Found by a model tester on the release binary of 4e73ac9. A quota of 2 m3 was acknowledged and one of 100 m3 refused. Every status showed 100, and after `rotate-key daily` the mesh settled on it.

The cause, the fix, its test and its cost are those of [a refused order that replaced the acknowledged one](refused_suspension_wins.md).
