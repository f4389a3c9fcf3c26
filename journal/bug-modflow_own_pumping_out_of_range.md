# Open: an imported model can be out of range at its own pumping

It was a model tester's lead, mostly with `AUTO_FLOW_REDUCE`. A model then saw it in 3 of 26 random models. The heads are partial, not wrong.

It is not traced, no fix was tried, and it has no test.
