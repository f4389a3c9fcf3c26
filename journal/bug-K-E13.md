# Open: some seeds of the fault search are late or never settle

Found by the [fault search](fault-search.md): 10 seeds in 2,766.

**Wait or airtime?** Those seeds were not traced, and hold only for their commit. Most had regions of a few devices, where airtime is an unlikely cause.

No fix was attempted for this entry, and it has no test of its own.
