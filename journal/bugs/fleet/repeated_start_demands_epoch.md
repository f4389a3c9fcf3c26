# A repeated `start` advised an epoch

A model tester followed the guide and repeated `nexmoor start` at another agent. It exited with 1 and advised `plan --new-epoch`, although the first start was in force.

**Cause.** A signed start was repeated only while a listed disk still awaited it.

**Fix.** The command succeeds without signing if a quorum of the council can vote and every reporter has the recorded log id.

**Test.** `a_mesh_runs_only_after_its_start_and_refuses_a_second_one`. It had expected the refusal. It now expects an unchanged record, and the refusal once the disks are empty.
