# A binding round omitted an input that an added device had acknowledged

Found by a model tester on running agents, with `input_replicas = 0` and no fault. An added device replied 200 before the switch, and a later binding round of the former manifest settled without it.

**Cause.** A local write acknowledges because every round waits for every device. The rounds of the former manifest do not wait for a device that it lacks.

**Fix.** Under a later manifest than the first, a local write acknowledges only if the device knows a decision of some log, or has run the first manifest.

**Test.** `a_new_device_acknowledges_nothing_before_the_switch`, on agent processes. It failed before, and the tester's script passes.

**Cost.** An added or replaced device replies 202 until the switch. So does every device until the first decision, if a mesh starts with its second plan.
