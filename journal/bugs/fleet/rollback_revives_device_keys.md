# The rollback to 0.1.0 made revoked device keys valid again

A model tester found it by reading. We repeated it with the planners: after two replacements of a device, the manual's rollback gave it its original key. With `--replace`, it got the revoked key of the first replacement.

**Cause.** The manual reused the original operator key and the last manifest of 0.1.0. That release derives each device key from those two.

**Fix.** The rollback plans into an empty directory, which creates new keys. It already installed every device again with an empty disk.

**Test.** None in CI, since it needs that release. Its planner gave the device a new key in an empty directory.

**Cost.** Programs that sign parameters need the new operator key.
