# Full disks on a third of the devices stopped the binding rounds

Found by a model tester who read the [fix for full disks](full_disks_in_site.md), which caused it. With 11 of 30 running devices unable to write, every round was `missing_devices`; 4e73ac9 still served 20.

**Cause.** A member that cannot write ignores polls so that it is replaced. It therefore counted against `quorum`, like a dead device, also after it had lost its seat.

**Fix.** Once a round without a quorum lists it as `missing`, the mesh cannot spare it, and it answers again until its disk works.

**Not chosen.** Answering as soon as it has no seat. A present device is a candidate, so it would be elected and withdraw in turns.

**Test.** `members_that_cannot_write_still_count_toward_the_quorum`, which failed in its second cycle before the fix.

**Cost.** One round without a result, and such a member can then keep or get a seat that it cannot serve.
