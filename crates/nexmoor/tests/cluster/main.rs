//! Tests of `cluster`, `demo` and the dashboard's server, on real processes.

mod contract;
mod dashboard;
mod dashboard_states;
mod farms;
mod harness;
mod ledger;
mod ledger_output;
mod monitoring;
mod mqtt;
mod outcomes;
mod repeaters;
mod run;
mod up;
