# Open: the test of interest floods fails on other seeds

A model ran `tolerates_interest_floods` and its `per_device_jacobi` variant on 5ca621d, with `NEXMOOR_TEST_SEEDS=0..16`. Seeds 5, 8 and 10 miss cycle 2, and seeds 3 and 7 fail another assertion.

It is not traced, and no fix was tried. The attempt at [slow leader links](bug-slow_leader_links_lose_cycles.md) failed in the same way, so it may only have exposed this.
