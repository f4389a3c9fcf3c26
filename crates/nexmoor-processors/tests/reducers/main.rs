//! Tests of the certified reducers against exact central computations.

mod accuracy;
mod allocation;
mod ball;
mod caps;
mod districts;
mod driver;
mod exact;
mod readings;
mod settings;
mod statistics;
