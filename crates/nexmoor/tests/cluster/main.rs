//! Tests of `cluster`, `demo` and the dashboard's server, on real processes.

mod contract;
mod dashboard;
mod farms;
mod harness;
mod ledger;
mod run;
mod up;
