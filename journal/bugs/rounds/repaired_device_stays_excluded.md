# A repaired device stayed excluded while two of its links were down

**Found by** a model tester, with the script `repaired_device_stays_excluded`. Five cycles after its repair, a device was still `excluded`, and its four neighbors were partial with `corrupt_neighbor`.

**Cause.** Only a correct echo over the same link ended a neighbor's verdict on a wrong one. The two neighbors behind the failed links therefore accused the device in every record, and two accusers exclude it.

**Fix.** While its link is down, the verdict expires one period after the wrong echo. The neighbors that still hear a corrupt device keep testing and accusing it, and a returning link is tested at once.

**Test.** `a_repaired_device_is_readmitted_while_two_of_its_links_are_down`. The script now passes, with and without its trigger.
