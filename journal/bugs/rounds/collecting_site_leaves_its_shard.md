# A collecting site was replaced 12 hops outside its shard

A model found it in the trace of `mixed` with 1,000 devices on Wi-SUN, seed 61010. A failed bridge cut off three shards in cycle 1. Their sites were replaced by the nearest live devices, 7 to 12 hops from the anchors and on the other side of that bridge.
When the bridge returned, 150 records crossed it in the next window. They took up to 38 s, and 2% of the devices were on time.

**Cause.** The selection took the nearest device that had not failed, wherever that was. A site returns to its planned members only after a full poll has heard them, which is one binding round too late.

**Fix.** A new member of a collecting site is a device of its shard. While fewer devices of the shard are present than a site has members, the site stays as it is. The selection still depends only on the manifest and on certified failures, so R1 and the collusion bound hold.

**Result.** That cycle has 100% on time, with a median of 27 s instead of 32 s, and 53 absent devices instead of 155. The four cycles flood 1.0 MB of configurations instead of 3.2 MB.

**Test.** `the_collecting_site_of_a_shard_that_is_cut_off_stays_in_that_shard`. To reproduce it, run `make_mixed.py --nodes 1000 --seed 61010 --wisun`, and simulate four cycles with that seed.

**Cost.** Up to four devices of such a shard send their signed records to the storing site.
