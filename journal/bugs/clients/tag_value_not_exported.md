# `Client::publish_value` took a type that no public crate exported

A model tester found it by reading. A program that depends only on `nexmoor` could not name `TagValue`, nor the types of `poll_archive_part`. `nexmoor::agent` now exports them, at no cost. The test is that `crates/nexmoor/tests/agent/request_limits.rs` names them through that path.
