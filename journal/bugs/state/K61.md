# Caps on many groups failed in a large zone (K61)

Found by a model that read the manual, and reproduced with 255 groups in one quarter of 8,000 devices. The allocation ended as `processor_error`.

**Cause.** Every zone's curves had to fit 16,000 bytes, and a group takes over 100 even with the coarsest clusters. But only a region's curves are sent. One device reduces each other zone together with its parent.

**Fix.** From numerics version 3 on, the limit applies to regions only. A region with devices of over about 150 groups can still fail, and its error names `region_size`.

**The row's second half.** One device's minimum above the quota still makes the allocation `infeasible`. That is the documented result: the answer names the device, and `device_maximum` prevents it.

**Test.** `caps::a_large_zone_may_have_devices_of_all_255_groups`.
