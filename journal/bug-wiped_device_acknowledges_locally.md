# Open: a wiped device acknowledges under its installed manifest

A model tester found it on real agents.

**Symptom.** A mesh was installed with `input_replicas = 0`, and then changed to replicas. A device lost its data directory, and replied 200 while it was cut off. The mesh settled on its older input.

**Cause.** By reading, `can_acknowledge_locally` trusts the installed manifest on an empty disk.

**Why it is open.** There was no time for an attempt. A disk without a first-start token could reply 202 until a round has confirmed its boot.

**Test.** `known_issue_a_wiped_device_acknowledges_under_its_installed_plan_without_replicas`.
