# Open: cycles of `dusk` are late at 4,000 devices

Found by the project's own benchmark: 80% on time while 15% of the devices lose power.

**Wait or airtime?** Not sorted, and not traced. Seed 7403 now has 88%. Its binding round takes twice as long while most of those devices are off. The control with an unlimited radio did not finish.

No fix was attempted for this entry, and it has no test of its own.
