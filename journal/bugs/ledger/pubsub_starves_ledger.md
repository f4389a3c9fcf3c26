# Publications took a recorder's airtime

A model tester found it on 48 real agents (`pubsub_starves_ledger`). Each published 200 bytes a second to the recorder's agent, and after four minutes nothing more reached the ledger.

**Cause.** Pubsub shared the class of background data with chunks and delivery reports, in a round robin over the slots. A publisher paces only by its own budget, so dozens of slots stayed queued at the relays, whose budget then let few frames leave.

**Fix.** Pubsub has a class below background data, which gets one frame in five while both wait. It also leaves background data lanes of its own.

**Cost.** Publications are slower while a recorder catches up.

**Test.** `publications_that_use_up_the_budget_of_their_relays_leave_a_recorder_its_airtime`.

**Still open.** Under such an overload the subscriber's values are minutes old, and no problem says so.
