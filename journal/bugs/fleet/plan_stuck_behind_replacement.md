# A plan did not pass a replaced cut vertex

A model suspected it from [the fix for a replaced neighbor](new_key_strands_device.md), and another reproduced it on agent processes. The middle device of a chain of 7 was replaced. The devices behind it kept the former manifest.

## Cause

A replacement sent key notices only once it held the succession, so that installing it would not submit its plan. The succession needed the devices behind it.

## Fix

It also sends them once a neighbor that is not new runs its manifest. That neighbor would spread the plan over any other link, so no check of `update-manifest` is skipped.
A neighbor is new if the manifest adds it, or its hello shows a first start. New devices pass the fact on to each other, in the transfer message `Adoption`.

## Tests

`a_plan_passes_a_replaced_cut_vertex` and `a_plan_passes_two_adjacent_replaced_cut_vertices`, on agent processes. Both failed without the fix.

## Cost

One message in each session of a new device with a new neighbor, which earlier builds ignore. A corrupt neighbor of a replacement can make it spread its signed plan before the submission.
