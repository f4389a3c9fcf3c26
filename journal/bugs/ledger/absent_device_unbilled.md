# An absent device's water was not billed

A model found two causes by comparing simulated seasons with their ledgers. `export` exited with 0 in both.

| cause | fix | test |
| --- | --- | --- |
| The recorder stopped asking absent devices 8 minutes after the cycle. One that had got its water and then failed for longer was billed only by a recorder that started later. | It asks again once the latest round has the device. | `a_device_that_was_silent_in_the_round_counts_if_it_returns_with_its_receipt_after_15_minutes` |
| A receipt did not count for the round in which its device caught up. | It counts. | `an_absent_device_counts_for_the_round_in_which_it_catches_up` |

On 12 running agents, with a device that returned after 10 minutes, 17.1 of 18 m³ were billed before the first fix, and all after it.

**Cost.** A device that returns is asked once for each retained cycle of its absence.
