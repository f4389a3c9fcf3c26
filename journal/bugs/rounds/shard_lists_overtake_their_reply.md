# A shard's fetches drew the same part several times

`the_devices_of_a_shard_fetch_through_their_collecting_leader` found it, after a change had shifted its timing. It allows three lists of fetchers for each shard, and five of ten seeds exceeded that.

**Cause.** The first list named one device, and drew a reply for the whole shard. The other devices' fetches arrived meanwhile, and left in a further list in each interval. Most shards got their part twice, and one three times.

**Fix.** For two intervals after a list, a first fetch that needs no entry stays at the collecting member. That member then usually answers it from the reply.

**Cost.** If the reply is lost or serves only the listed devices, such a fetch leaves one interval later.

**Test.** The one above, unchanged. It failed before the fix.
