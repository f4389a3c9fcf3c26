# A switch overwrites the stored former manifest

**Fixed.** A model tester found it on real agents, in the new archive files.

**Symptom.** After `rotate-key operator` and a restart of the recorder's agent, a new ledger refused every cycle before the switch: 36 m3 were delivered and none recorded.

**Cause.** The file's number was the version modulo 4. Versions that run in turn need not be consecutive: a rotation adds 100,000, and unsubmitted plans skip numbers.

**Fix.** A manifest replaces a missing or invalid file, or else the one with the lowest version.

**Test.** `a_former_manifest_outlasts_a_restart_after_skipped_versions`, on a real agent. It fails without the fix. Its first form failed with the fix too: it waited for a new cycle in a mesh with a period of an hour.

**Cost.** A switch reads and verifies up to four manifests, in the archive's thread.
