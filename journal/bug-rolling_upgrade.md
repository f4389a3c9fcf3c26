# Two builds of 0.4.0 connect and exclude each other (open)

Found by a model tester on running agents. In a gradual upgrade from b809432, honest devices were `excluded`, and rounds settled on 6 of 9 acknowledged inputs.

Wire formats have changed since that build, and the link's prologue has not. Another prologue would keep the builds apart.

The cause is from reading the code. No fix was tried, for lack of time, and there is no test.
