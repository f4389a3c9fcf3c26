//! Radio model, faults, simulator, process cluster and history checker for Nexmoor.

pub mod check;
pub mod cluster;
pub mod cpu;
pub mod fault;
pub mod firmware;
pub mod generate;
mod graph;
pub mod history;
pub mod monitor;
pub mod names;
pub mod radio;
pub mod random;
pub mod scenario;
pub mod search;
pub mod simulator;
pub mod time;
pub mod workload;
