# Open: a period near a round's time skips cycles

Recorded in [ledger-file](ledger-file.md): 55 of 90 cycles settle at a period of 1.25 s.

**Wait or airtime?** Probably airtime, since a round hardly fits into that period. It was not traced.

No fix was attempted for this entry, and it has no test of its own.
