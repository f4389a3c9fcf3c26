# Open: recording a cycle can take over a minute

Recorded in [ledger](ledger.md): 41 to 54 s at 4,000 devices on `ideal`, and over 60 s on `hopping` or with a silent replica.

**Wait or airtime?** By that entry, the pacing is airtime, and the silent replica is a wait. It was not traced. Neither delays a device's answer.

No fix was attempted for this entry, and it has no test of its own.
