# Open: planning is slow on a large random graph

Found by a model, by reading the project's records. The state below is by reading the code, the tests and the journal; nothing was run.

**Symptom.** 50,000 devices with 250,000 random links [took over 200 s](input-files.md#limits), and 1 MiB of nested TOML tables took 871 MB. Neither was measured again.

**Cause.** By that entry, shortest-path searches stay local only in a geometric graph, as a radio mesh is, and a parsed TOML document takes up to 800 times its size.

**State.** Both inputs are still within the [limits](../docs/configuration.md#limits). No fix was attempted for this entry, and it has no test of its own.
