# A later switch forgot a neighbor's former address

Found by a model tester on running agents with advanced clocks. A device was off while all addresses changed, and a second fleet change followed 95 minutes later. The device then stayed cut off until a neighbor restarted.

**Cause.** Each switch rebuilds the [former addresses](address_change_strands_device.md) from the manifests in memory, which expired after 90 minutes. Only a start reads the three files again.

**Fix.** The latest three former manifests stay in memory, as they do on disk.

**Test.** `the_latest_former_manifest_outlasts_its_rounds`, which failed before.

**Cost.** Up to 2 MB of memory at 4,000 devices.
