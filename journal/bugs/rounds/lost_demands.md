# A stored input got no round in time (fixed)

A model developer scripted both cases while working on the results of the [fault search](../../decisions/fault-search.md). Five short steps on real agents passed with and without the fix. The second case was not run there.

| trigger | cause | fix |
| --- | --- | --- |
| All clocks step forward, and back while a roll call polls. | A record from the step ends the poll, and is of another cycle afterwards. The roll call then waits for timeouts that a finished poll never has. | A finished poll counts as repeated. |
| Several members lead a roll call of a carried region in turn. | A later leader gets no record, so its batch unites the others without their demand. | Each batch states the demands of those that it unites. |

**Cost.** No format changes. A device whose only record is from the step is absent in that round.

**Tests.** The two in `resilience/collecting/lost_demands.rs`. Both fail without the fixes.
