//! Tests of the certified reducers against exact central computations.

mod accuracy;
mod allocation;
mod ball;
mod caps;
mod districts;
mod driver;
mod exact;
#[allow(dead_code)]
#[path = "../linear/problem.rs"]
mod problem;
mod readings;
mod rounds;
mod settings;
mod speculation;
mod statistics;
