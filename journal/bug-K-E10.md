# Open: 1,000 processes are slower than the simulator

Found by the project's own benchmark: 32.2 s.

**Wait or airtime?** Not sorted, and not traced. The [later table](../docs/performance.md#targets) has 23.1 s.

No fix was attempted for this entry, and it has no test of its own.
