# A poll skipped a device whose latest record was dropped with a stream

**Found by** a model that read the code of held streams. It was shown only on the collector's state machine.

**Cause.** At the start of a window, a collecting leader drops the records of a stream, since the poll asks each device again. But the poll skips each device that the storing leader lists as `held`. That includes the devices of a batch that closed before the window and arrived in it.
If such a device had sent a later reading before the window and none in it, the binding round would count the earlier reading and list the device as present.

**Fix.** During that window, the collecting leader polls each device whose record it has dropped, whatever the storing leader holds (`a_poll_asks_a_device_whose_record_was_dropped_although_the_storing_leader_holds_an_earlier_one`, which fails without the fix).
