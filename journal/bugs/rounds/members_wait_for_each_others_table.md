# Two new members waited for each other's table, and their region got no outcome

**Found by** a model tester, with the script `suspended_region_stays_behind`, on 80 real agents with shards. The operator suspended a healthy region, and a client elsewhere then got an input acknowledged.
The region's 23 devices stayed `settled` on the previous round, without that input, for over a minute in the runs that were followed to the end. That happened in 6 of 6 runs, on f040e541 too.

**Cause.** The suspension replaced the region's storing sites. The new first site had the members 35, 32, 37, 38 and 39, and another region's site had 38, 32, 35, 37 and 39.
A member that is fetching a table defers the request of a later member of its site. `TableSync::is_fetching_for` did not check that the table is of its own region, so the order in either site sufficed.
Member 32 deferred 35, and 35 deferred 32. Neither got the table until the fetch had timed out at several members, and 35 could release nothing.

The cause is not tied to suspensions: it takes any two sites that share members in different orders.

**Fix.** A member defers only a fetch of a table that this region lacks.

**Test.** `a_member_defers_no_fetch_of_another_regions_table`.
