//! The identity of a mesh's log.

mod log_id;

pub use self::log_id::LogId;
