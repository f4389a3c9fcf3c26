# Open: a device that restarts into a new manifest lacks that cycle's binding answer

Recorded in [fleet-changes](fleet-changes.md).

**Wait or airtime?** Not airtime, so a bug: the device cannot fetch the former manifest's answer. This is by that entry; it was neither reproduced nor traced.

No fix was attempted for this entry, and it has no test of its own.
