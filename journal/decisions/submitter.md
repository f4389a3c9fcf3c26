# When does a device sign and send a record?

## Problem

`log/client.rs` mixed the acknowledgment rules D4 and D5 with 12 fields of retry state, and steered the transport's timers through three calls. It had no unit test.

The [account](round-account.md) of a warm cycle of `valley` with 4,000 devices on Wi-SUN showed that its timing was also slow. The leader's poll left 3 s after the window's end, and reached 1,104 devices whose records were still in the queues.
Each signed a second record, which waited behind the first. The last one arrived 26 s after the window, 19 s after it was sent.

## Decision

`Submitter` is a state machine with three states and five fields. It takes events and a read-only context, and returns actions. `Client` keeps what a record states and what an outcome acknowledges.
The submitter has no call into the transport's timers: to wait, it stops publishing the record.

Two rules are new:

- A first poll that has crossed a reading to the same member gets no answer. Its repetition does.
- A poll of the shard's site shortly before the window's end is a reminder. A device without a reading answers with that reading, or at the window's end.

| `valley`, 1,000 devices, Wi-SUN, before shards | seed 1, s | seed 2, s | busiest device in seed 1, kB |
| --- | --- | --- | --- |
| before | 64.8, 63.0, 66.3 | 90.2, 68.0, 81.9 | 269, 243, 262 |
| both rules, with every poll near the window's end as a reminder | 63.2, 48.8, 59.3 | 78.8, 89.2, 61.8 | 243, 196, 188 |

With shards, 1,000 devices send 977 records to their sites in a warm cycle, and the last arrives 1.6 s after the window.

## What failed

- **A reminder from any leader.** A region's leader counts an idle device as present by its provisional record, even if the final one is lost. Without that record, the test `an_idle_device_is_present_and_reports_that_its_first_reading_is_lost` listed the device as absent. So only a shard's site sends reminders.
- **Critical priority for the last records.** Records and their copies for the signers got the highest priority within one timeout of the window's end. The median shard batch arrived after 4.2 s instead of 4.0 s, and the busiest device sent 137 instead of 125 kB (warm cycles of seeds 1 to 4). A shard's links are nearly idle, so a priority has nothing to overtake.

## What was not built

| idea | why not |
| --- | --- |
| A shorter record | Of its 98 B, 64 are the signature. The boot id, the date and the checksum could give 12 B, which is 4% of the 300 B that a frame occupies on Wi-SUN. A collecting site holds no table to compute them from. |
| Sending the quota only to the root | Its flood is 243 kB of the 1,250 kB of messages in the window, and 0.5 kB at the busiest devices. It starts with the cycle, and no critical path has shown it. Every device needs a pending command to label its answers. |
| Testing the neighbors outside the window | The tests are 180 kB, in the window's first seconds. They find corrupt relays before most records meet those. |

These three were judged from the account, and not measured by removing the traffic.
