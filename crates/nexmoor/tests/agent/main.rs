//! Tests of `nexmoor agent` and its clients, on real processes, sockets and disks.

mod access;
mod addresses;
mod answers;
mod archive_files;
mod arrival_time;
mod commands;
mod directory;
mod durability;
mod first_start;
mod fleet;
mod harness;
mod input_health;
mod keys;
mod limits;
mod lineage;
mod link_local;
mod order_history;
mod order_recovery;
mod orders;
mod power_failure;
mod pubsub;
mod refused_writes;
mod request_limits;
mod submissions;
mod suspensions;
mod upgrade;
