//! Tests of `nexmoor agent` and its clients, on real processes, sockets and disks.

mod access;
mod answers;
mod commands;
mod directory;
mod durability;
mod first_start;
mod fleet;
mod harness;
mod input_health;
mod keys;
mod limits;
mod link_local;
mod orders;
mod power_failure;
mod pubsub;
mod submissions;
mod suspensions;
mod upgrade;
