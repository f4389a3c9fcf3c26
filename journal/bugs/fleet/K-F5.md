# Open: a device that restarts into a new manifest lacks that cycle's binding answer

Recorded in [fleet-changes](../../decisions/fleet-changes.md).

**Wait or airtime?** Not airtime, so a bug: the device cannot fetch the former manifest's answer.

[switch_drops_binding_answer](switch_drops_binding_answer.md) has the test that is expected to fail, and the fix for a switch without a restart.
