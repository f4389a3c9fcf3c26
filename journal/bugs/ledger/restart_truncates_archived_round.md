# A restart overwrote an archived round with a part of it

A model tester restarted all agents of a mesh with large rounds while the recorder was stopped (`restart_truncates_archived_round`). One cycle's file shrank from 45 kB to 11 kB on all 16 devices, and that cycle was never recorded.

## Cause

A boot restores only the newest 2 MiB of its log, which can begin within a cycle. When those parts expired, they replaced the complete file that an earlier boot had written.

## Fix

A write never replaces a longer file. Restoring only whole cycles would not suffice, since the log's own rotation also cuts within a cycle.

## Test

`some_parts_of_a_cycle_do_not_replace_its_file`.
