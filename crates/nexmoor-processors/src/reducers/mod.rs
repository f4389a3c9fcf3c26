//! Certified reducers: statistics, regression and allocation.
//!
//! All arithmetic on inputs is done on [`Ball`]s, so each answer's error bound covers upstream and rounding errors.

pub mod allocation;
mod ball;
mod counts;
mod extrema;
mod grouping;
mod moments;
mod regression;
mod selection;
mod short_real;
mod statistic;

use nexmoor_core::stage::Registry;

pub use self::ball::Ball;

pub(crate) fn register(registry: &mut Registry) {
    registry.register("allocation", allocation::AllocationFactory);
    registry.register("allotment", allocation::build_allotment);
    registry.register("sum", moments::build_sum);
    registry.register("mean", moments::build_mean);
    registry.register("variance", moments::build_variance);
    registry.register("min", extrema::build_min);
    registry.register("max", extrema::build_max);
    registry.register("count", counts::build_count);
    registry.register("and", counts::build_and);
    registry.register("or", counts::build_or);
    registry.register("histogram", counts::build_histogram);
    registry.register("quantile", selection::build_quantile);
    registry.register("trimmed_mean", selection::build_trimmed_mean);
    registry.register("least_squares", regression::build_least_squares);
}
