# Open: a recovery of `storm` is late at 4,000 devices

Found by the project's own benchmark: 108 s after the last fault.

**Wait or airtime?** A wait, so a bug. Seed 7403 now takes 70 and 47 s. In the first case, 3,999 devices settled the binding round, half of them within 16 s, and the next round followed 54 s later. By reading, that is the airtime budget, whose wait has no limit from `deadline` where three rounds do not fit into it. In the second, 11 devices needed a round that followed at once, which is airtime. This is from the answers' times; no message was traced. An unlimited radio takes 12 and 14 s.

No fix was attempted for this entry, and it has no test of its own.
