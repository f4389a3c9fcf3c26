//! Tests of the radio model, the scenario formats, the simulator and corrupt firmware.

mod clocks;
mod corrupt_firmware;
mod deliveries;
mod fleet;
mod formats;
mod medium;
mod mutation;
mod pubsub;
mod radio;
mod resilience;
mod schedules;
mod simulator;
mod support;
mod timers;
mod workload;
