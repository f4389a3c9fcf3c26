# Open: neighbor iterations miss the deadline

Measured on code that has been deleted: 47 to 107 s for `admm`, and 100 to 180 s for `power_method`.

**Wait or airtime?** Not sorted, not traced, and not measured again.

No fix was attempted for this entry, and it has no test of its own.
