# A forged trail bypasses a link's rate limit

**Open.** A model tester suspected it from the code, and the simulator confirms it.

**Symptom.** One device of eight adds 20 fetches to each of its messages. The honest devices send 365 kB in 60 s. If each fetch has a trail, as if it were relayed, they send 2.5 MB. The round that was asked for still settled.

**Cause.** The limit counts what a neighbor originates, which is an envelope with an empty trail. A trail and a fetch are unsigned.

**Why it is not fixed.** An honest relay carries the fetches of up to the whole mesh, so a link has no small limit for relayed items. A budget for each claimed source gives the forger as many budgets as the mesh has devices,
and lets it use up those of honest sources. A site could serve a repeated fetch of an outcome less often, but that delays a restarted device, and leaves the fetches of tables unlimited. A fix needs a signed, fresh source on every fetch. None of these was built.

**Since a leader keeps early votes,** the same flood costs 517 kB against 347 kB. The likely reason is that a site asks for the same outcome's votes again less often. The limit is still bypassed.

**Test.** `resilience::floods::a_forged_trail_does_not_multiply_the_traffic_of_a_flood`.

**A related suspicion.** A link report has no expiry in its signature, so an old one can be replayed. In `replayed_link_reports_cut_off_no_device`, one device of twelve repeats all four old reports that declare a device unreachable,
after a restart of the whole mesh. Every other device settles within 30 s, also on a new input of that device. A reported link is only a penalty, and traffic that crosses it fetches the newer report. Nothing was changed.
