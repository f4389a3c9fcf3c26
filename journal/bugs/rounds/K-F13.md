# One corrupt device can delay or stop rounds (partly open)

Found by a model, by reading the project's records. The state below is by reading the code, the tests and the journal; nothing was run.

**Symptom.** A corrupt proposer or leader delayed rounds repeatedly, and a neighbor's flood stopped a quorum that needed it, although one corrupt device should stop no round.

**Cause and state.** These entries have the causes and the tests:

| case | state |
| --- | --- |
| [A quorum needs a former flooder](../links/K-D4.md). | Fixed once the flood has stopped. |
| [A proposer keeps changing a site's query](K-D8.md). | Fixed in the simulator. Its false claim of unreadable regions is open. |
| [A site needs a corrupt member's signature](site_needs_corrupt_member.md). | Fixed. |
| [The first proposer also collects](K-E14.md). | Fixed. |
| [The council needs a repaired device that sent invalid messages](../links/flooder_needed_by_council.md). | Open. |

The [fault search](../../decisions/fault-search.md#the-last-runs-before-040) has further seeds in which corrupt firmware costs minutes.
