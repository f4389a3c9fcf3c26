# Open: answers are partial for long after a fleet change

[Measured](fleet-changes.md) at 4,000 simulated devices: 55 s after a switch, and 113 s after an epoch.

**Wait or airtime?** Not sorted, not traced, and not measured again.

No fix was attempted for this entry, and it has no test of its own.
