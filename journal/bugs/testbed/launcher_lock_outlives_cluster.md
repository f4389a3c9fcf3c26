# A work directory stayed locked for a moment after its cluster had ended

Found by `a_resumed_launcher_waits_for_the_agents_of_the_killed_one`, which failed with "in use by another launcher" under `cargo test`. It had always passed under a runner that gives each test its own process.

**Cause,** by reading. The lock belongs to the open file. A child that another thread has forked holds a copy until its `exec`, so closing the launcher's descriptor did not release it.

**Fix.** The launcher unlocks the file explicitly. The test is unchanged.

**Cost.** None.
