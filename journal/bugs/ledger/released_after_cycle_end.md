# Water that no agent offered was billed

A model tester split 12 agents from the middle of a round until after its cycle. No client got water, and `export` said 18 m3 `released`. In 36 fleet changes, 22 cycles were billed in full although at most 3 of 8 clients got water.

## Cause

The rows followed from the certificates alone. Those prove what the mesh decided, but an agent offers a binding round only within its cycle, and only if the outcome reaches it.

## Fix

Every agent notes which stages of a binding round it has offered, for 90 minutes, and signs that as a **receipt** when an observer asks. The recorder needs one confirmation from a present device of each region, and asks its own agent first.
Denials are given after the cycle's end. If most of a sample of 12 deny, the region's devices are `partial` with the reason `round_overdue`. If the receipts differ, or the offer came in the cycle's last seconds, every device is asked.
A device that nothing decides is `absent`, and `verify` exits with 3, since it cannot tell that from deleted receipts.

At first, one confirmation or three denials always decided a region. In two seasons that billed 34 unoffered devices in one cycle, and left 24 offered ones unbilled in another. Asking more devices in turn
left 0 of 90 cycles recorded in a saturated mesh with 4 s cycles, so periods below 10 s keep the first rule. At the pace of full chunks, 48 receipts took over a minute, so they have their own pace, and a timeout.

| rejected | reason |
| --- | --- |
| Compare `duration_s` with the cycle's end | It misses the fleet change, and a region that is cut off while the computing sites finish. It includes an iteration that follows the allocation. |
| Let the holder of a region's part state its own offer | Two of three sites lie outside the region. If the collecting site's farm loses power, nobody could confirm the other farms' water. |
| An unsigned statement | Anyone who can edit the file could cancel a region's bill. |
| A receipt from every device | By estimate 8 times the bytes of a cycle. See [K-B14](K-B14.md). |

## Test

`crates/nexmoor-ledger/tests/ledger/offers.rs`: `a_round_that_reaches_no_device_within_its_cycle_releases_nothing`, `a_region_that_is_cut_off_after_it_reported_releases_nothing` and `a_round_that_a_fleet_change_keeps_from_the_devices_releases_nothing` each counted unoffered devices without the fix. `a_round_that_ends_with_its_cycle_releases_no_water_of_a_device_that_it_missed` and `a_denial_makes_the_recorder_ask_every_device_of_its_region` fail under the first rule. `forgeries.rs` has `altered_or_deleted_receipts_do_not_pass_verification`. The tester's script passes on running agents, with and without its trigger.

## Cost

One more request for each region and cycle, with a reply of under 100 bytes, and none where the recorder's own agent is in the only region. A region whose receipts differ costs one for each device. A cycle with a silent region waits over 8 minutes before it is recorded, and is [corrected](region_unbilled.md) if the region returns. Receipts belong to part format 3; cycles of earlier formats keep their rows, so their late rounds still count as released.

## Again, before the devices' statements arrive

Reports have since replaced the receipts, and a device states a missed cycle only after its next binding round. The same script exported 6 s after the late cycle, and got 18 m³ `released` with the exit code 0.
The ledger knows by `duration_s` that the round outlasted its cycle. So `export` now exits with 3 while such a cycle has released water and under three later rounds. A round with an iteration is exempt, since its allocation may have been on time.
The test is `an_export_is_incomplete_until_the_devices_have_stated_that_a_late_round_released_nothing`.
