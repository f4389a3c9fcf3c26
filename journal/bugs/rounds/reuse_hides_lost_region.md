# Open: a reused summary delays the report of a lost region

**Found by** a model that audited the tests which summary reuse had changed. Two tests of a region without sites had been given a full poll instead of a plain input.

With the plain input, the round reuses the region's summary and settles the right mean after 13 s. The allocation needs a phase that no site can compute, and stays `in_progress` until that phase has stalled.
On 96 simulated devices, the answers list the missing devices 82 s after the input if the sites are dead, and after 46 s if they are wiped. The former tests allowed 60 s.

`an_input_counts_or_the_region_is_missing_while_all_of_its_sites_are_lost` keeps the plain input, but allows 120 s for that list.

**Not tried.** The proposer could end a phase as soon as its probes show that no site of a region can answer.
