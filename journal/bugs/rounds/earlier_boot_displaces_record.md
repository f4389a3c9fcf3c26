# An emptied leader stayed `catching_up` for a round timeout (fixed)

A model found it in the [traces of real agents](late_recoveries.md#traces-of-real-agents). Of 60 devices, 59 had settled after 11 s, and the leader after 35.5 s.

**Cause.** It had confirmed its own record, which no batch then held. It repeated that record when the receipt expired, after 30 s. By a reading of the code, the stand-in had passed on a record of the leader's earlier boot. That replaces the current one in the pool, since an empty disk lists no predecessor. The table then refuses it, and nobody sends a hint.

**Fix.** A leader that replaces a record by one of an unrelated boot sends that boot as a hint. A device ignores a hint of its own boot.

**Test,** in `resilience/collecting/restarted_leaders.rs`. `a_record_of_an_earlier_boot_does_not_delay_an_emptied_device`: 24.3 s without the fix, and 4.9 s with it.

**Cost.** One receipt for each such record.
