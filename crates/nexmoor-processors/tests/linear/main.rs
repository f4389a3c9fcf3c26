//! Tests of `linear_solve` against an independent dense solver, through the `Algorithm` trait alone.

mod block_jacobi;
mod direct;
mod driver;
mod jacobi;
mod planning;
mod problem;
mod singularity;
mod small_values;
mod time_steps;
mod wells;
