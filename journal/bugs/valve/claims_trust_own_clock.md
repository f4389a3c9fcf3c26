# After a boot, claims trusted the device's own clock

A model tester found four symptoms on real agents, each after one power failure of one device:

| the device | symptom |
| --- | --- |
| has one neighbor, is restored from an earlier cycle's image, and its clock is in the previous cycle | The cycle was granted twice, in 12 of 12 runs. f040e541 refused, so the fix of `early_restart_refuses_claim` had caused this. |
| has one neighbor, and its clock is 120 s behind | `valid_for_s` reached 120 s past the cycle's end. |
| has one neighbor, and boots in 1970 on an intact disk | `claim_history_unknown`, since the mark of 1970 had replaced the right one. |
| boots in the next cycle with a saved clock, before its radio is up | A retry got the ended grant with 42 s of validity. |

**Cause.** One neighbor cannot outvote a device's clock, so its mesh time is its own until a poll ends. The round that confirms the boot comes seconds earlier. The claims took that confirmation for one of the time too, and a retry needed neither.

**Fix.** The clock knows whether its time is *corroborated*: this device and the neighbors that agree outnumber the others, or a poll has confirmed it. Until then a claim or a retry waits, and the disk is not marked.

**Options.**

| option | result |
| --- | --- |
| Every boot polls before its first claim. | 4,000 polls after a blackout, each across the mesh. A healthy boot now sends nothing more. |
| Wait while any neighbor disagrees. | One neighbor with a wrong time would make all its neighbors depend on a poll. |
| Check in front of every claim, without memory. | My first try. A switch of the manifest discards the neighbors' readings, so a claim right after it waited, and so did the refusal of an invalid `claim_id`. The corroboration now outlasts a switch while the time does not move. |

**Cost.** A device that restarts while it is cut off no longer repeats its grant. Its client has then lost the reply, and gets no water in that cycle.

**Tests.** The three of `deliveries::clocks`. Two of them passed without the fix at first, since the simulated poll was faster than the confirmation, so they now lose the polls of the first 8 s.
