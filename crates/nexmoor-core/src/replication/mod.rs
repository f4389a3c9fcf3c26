//! Each device's input as a register that the committee of its region replicates.
//!
//! Invariant: a replica's table only grows, and a replica signs a statement about some entries only if it holds exactly
//! those on its disk. Two quorums share an honest replica, so every later read contains every acknowledged input.

mod client;
mod leader;
mod replica;
mod summary;
mod table;

pub(crate) use self::client::Client;
pub(crate) use self::leader::Leader;
pub(crate) use self::replica::{Replica, drop_unused_entries};
pub(crate) use self::summary::{compute_summary, get_counted_values, is_present, merge_surveys};
pub use self::table::{Entry, Table};
