# Open: cycles of `field` are late at 4,000 devices

Found by the project's own benchmark: 87% on time, and 61% in the worst seed.

**Wait or airtime?** Not sorted, and not traced. Seed 7403 had 91% on 4e73ac9, and now has 99.99% over 12 cycles. The benchmark's seeds were not run again.

No fix was attempted for this entry, and it has no test of its own.
