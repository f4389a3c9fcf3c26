# Two builds of 0.4.0 connect and exclude each other

Found by a model tester on running agents. In a gradual upgrade from b809432, honest devices were `excluded`, and rounds settled on 6 of 9 acknowledged inputs.

Wire formats have changed since that build, and the link's prologue has not. Another prologue would keep the builds apart.

The cause is from reading the code. The prologue stays, since each format has [one new version](../../decisions/formats-of-0.4.md) in this release.

**Measured.** A model upgraded nine agents to 4f0df1f, one at a time. From b809432, up to three honest devices were `excluded`, and both observed devices were partial after each of the nine steps. From 821a470, every step settled on all nine inputs.

**Test.** `known_issue_a_build_with_other_wire_formats_passes_the_handshake` shows that the builds connect. What follows from that needs the earlier build, and has no test.

**Closed.** The link version is 5, and a neighbor of another one is a `version_mismatch`. See [Format versions](../../decisions/format-versions.md).
