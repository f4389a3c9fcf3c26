# Open: `steady` is late at 4,000 devices

Found by the project's own benchmark: 43.9 s with `direct` and no outage.

**Wait or airtime?** Not sorted, and not traced. One cycle of seed 7402 took 22.7 s, and 7.1 s with an unlimited radio. The benchmark's seeds were not run again.

No fix was attempted for this entry, and it has no test of its own.
