# A binding round omitted an input that an added device had acknowledged

Found by a model tester on running agents, with `input_replicas = 0` and no fault. An added device replied 200 before the switch, and a later binding round of the former manifest settled without it.

**Cause.** A local write acknowledges because every round waits for every device. The rounds of the former manifest do not wait for a device that it lacks.

**Fix.** Under a later manifest than the first, a local write acknowledges only if the device knows a decision of some log, or has run the first manifest.

**Test.** `a_new_device_acknowledges_nothing_before_the_switch`, on agent processes. It failed before, and the tester's script passes.

**Cost.** An added or replaced device replies 202 until the switch.

## A regression

A model tester found that a mesh which was installed from its second plan gave no 200 until its first decision. A device is now exempt if the lineage shows that its key was in version 1, so that every manifest has listed it.
`a_device_of_the_first_plan_acknowledges_alone_if_it_is_installed_from_a_later_one` runs agent processes, and failed before.

If such a second plan also changes the keys or the floor of the versions, the lineage shows that only for the first council. The other devices still reply 202 until the first decision.
