# Fixed: a reused summary delayed the report of a lost region

**Found by** a model that audited the tests which summary reuse had changed. Two tests of a region without sites had been given a full poll instead of a plain input.

With the plain input, the round reuses the region's summary and settles the right mean after 13 s. The allocation needs a phase that no site can compute.
On 96 simulated devices, the answers listed the missing devices 82 s after the input if the sites were dead, and after 46 s if they were wiped. The former tests allowed 60 s.

**Cause.** The proposer knew which region owed it an aggregate, and did nothing with that. It waited until another region's site asked for a new round, and then gave the silent region a whole further timeout for its summary.

| change | list of missing devices, dead sites |
| --- | --- |
| none | 82 s |
| the summary's timeout counts from the start of the stalled phase | over 60 s |
| and the proposer starts the next round itself when an unscheduled round's phase has stalled on a minority of the regions | 23 s; 26 s if wiped |

Refusing to reuse a summary whenever the round needs a phase was rejected on paper, since it adds a round trip to every such round.
Both tests have their plain input again, and `an_input_counts_or_the_region_is_missing_while_all_of_its_sites_are_lost` allows 60 s instead of 120 s.
