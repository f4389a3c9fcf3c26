# `set_suspension` acknowledges a name that is no device

**Fixed.** It was a model tester's lead.

**Symptom.** The Rust client's list with `00` for the device `0` was accepted, and suspended nobody.

**Cause.** An agent ignores unknown names, so that a list outlasts a device's retirement. Only `nexmoor suspend` checked them.

**Fix.** `set_suspension` checks the names against the mesh, and returns `ClientError::UnknownDevice`. The agent cannot refuse them, for the reason above.

**Test.** `a_list_with_a_name_that_is_no_device_is_refused`, on a real agent.

**Cost.** One more request, and a new error variant.
