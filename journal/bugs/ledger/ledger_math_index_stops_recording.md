# An index with `floor` stopped the recording

Found by a model tester on running agents. New cycles stayed pending, and `verify` called the intact file damaged.

**Cause.** The bundled SQLite lacked the math functions, which the `sqlite3` shell and Python have.

**Fix.** `.cargo/config.toml` enables them. The tester's script passes.

**Test.** `an_index_with_a_math_function_passes_verification`, which failed before.

**Limit.** Cargo reads that file in a checkout, as in the README's installation, and not for `cargo install --git`. The SQLite crate has no feature for this option, so the deployment guide's command sets the variable.
Defining the 29 functions in Rust was rejected: a result that differs from SQLite's in one bit would damage the user's index in silence. No test covers that command.
