# `period = "5M"` was five months

**Found by** a model tester, on running agents. The planner accepted it, and after the correction the mesh had no binding round for 25 days.

**Cause.** The duration parser reads `M` as months. No cycle is ever shortened, so the corrected period starts only after the long cycle.

**Fix.** Every duration with the unit `M` is refused, with the advice to write `m` or `months`.

**Test.** `months_have_to_be_spelled_out`.

**Cost.** A workflow that meant months has to spell that out. A long period that is written on purpose still runs its cycle to the end, unless the operator renumbers.
