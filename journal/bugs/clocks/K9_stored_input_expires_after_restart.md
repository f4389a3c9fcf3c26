# A stored input expired when its agent restarted (K9)

**Found by** a model's review of the manual, which stated it. With `max_input_age`, a device that had seen no round stored a reading, and its agent restarted. The first round listed the reading in `dropped`. A device that had seen a round added its earlier downtime to the age.

## A restart of the agent: fixed

**Cause.** The agent's monotonic time began with its process, so a later process had only the latest decided time on the disk. But the system's clock had run on.

**Fix.** A submission also stores the system's uptime, with a hash of the kernel's boot id (`Uptime`). A later process on the same clock measures the age exactly as the first one did, also after a crash, an upgrade or a release.

**Cost.** About 17 bytes in the stored state with a `max_input_age`. Only Linux identifies its boots.

**Test.** `an_input_from_before_any_round_counts_after_a_restart_of_its_agent`, on real agents. A boot's first record [lacked that age](first_record_lacks_measured_age.md) at first.

## A restart of the system: not detectable

| history | the reading | then | right answer |
| --- | --- | --- | --- |
| 1 | is stored at noon on Tuesday, under a right clock | The power fails for a second. | It counts. |
| 2 | is stored on Monday, under a clock that shows noon on Tuesday | The power fails for a day, and the clock continues from its saved value. | It has expired. |

The device is cut off until after the restart, and its latest round, if any, was before Monday. Its disk, its clock readings and its messages are the same in both.
The mesh [takes the higher age](../../decisions/input-ages.md), and lists the input.
