# A backward step of the clock discarded the later of two inputs

**Found by** a model tester, on real agents with a stepped clock (`backward_step_discards_later_input.py`). It was a regression of [K40](K40_overtaken_submission.md).

**How it showed.** The agent is paused. Input A arrives, the clock steps back by a second or an hour, and input B arrives. Both get a 202, and the mesh settles on A.

**Cause.** A request counted as earlier if both the kernel's timestamp and the monotonic time said so. But the monotonic time was the time of the read minus the timestamp's age. A step between A's arrival and its read falsifies that time, and the same step lies between the two timestamps.

**Fix.** Linux also states how long ago a connection received data, in ticks of the monotonic clock (`tcpi_last_data_recv`). That bounds the timestamp's age within 10 ms. Arrivals that are over a second apart by that time are ordered by it alone.

| rejected option | why |
| --- | --- |
| Ignore a timestamp that lies in the future. | It misses a step that is shorter than the pause, and leaves the order to the reads. |
| Order by the ticks alone. | They are 1 to 10 ms apart and can be late, so a fast client's later input could be discarded without any step. |

**What remains.** If the step lies between two arrivals that are less than a second apart, the order of the reads decides. So it does on other systems than Linux, where a backward step can also still discard the later input.

**Cost.** One `getsockopt` for each read, which `nix` defines through its macro for further socket options.

**Test.** `a_clock_step_between_two_unread_requests_keeps_their_order` in `arrival.rs`.
