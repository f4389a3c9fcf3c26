# Open: the death of the busiest relay delays a round

Found by the project's own benchmark: 31.8 s extra at 4,000 devices.

**Wait or airtime?** Not sorted, not traced, and not measured again.

No fix was attempted for this entry, and it has no test of its own.
