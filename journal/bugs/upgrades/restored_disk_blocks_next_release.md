# A restored data directory never ran another release, or never started

A model tester restored a data directory with `cp -rL`, and one without file modes (`unexecutable_release_stops_agent`). The first device never switched again. The second exited at every start.

**Cause.** The link `current` had become a directory, which no link can replace. An executable was checked only by its hash, and a failed `exec` ended the process.

**Fix.** The store turns such a directory back into a link. The mode is restored, and after any failed `exec` the installed executable runs. A model reviewer also saw that any I/O error deleted a release; now only a missing or invalid one is deleted.

**Tests.** `a_copy_without_links_and_modes_runs_its_release_and_follows_the_next`, `a_failed_read_deletes_no_release`.
