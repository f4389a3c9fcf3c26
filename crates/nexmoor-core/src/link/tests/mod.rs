//! Tests of the link layer in virtual time.

mod budget;
mod connection;
mod contention;
mod delivery;
mod frame_size;
mod invalid_input;
mod mac_retries;
mod measurement;
mod network;
