//! Shares a quota among the contributors at the least total cost, by dual decomposition.
//!
//! At a given price each device minimizes its own cost plus the price of its share, and the total share is monotone
//! in the price. The phases find the price at which the total meets the quota. Since all shares move in the same
//! direction with the price, no share is further from its optimum than the total is from the quota.

mod allotments;
mod bisection;
mod bracket;
mod breakpoints;
mod caps;
mod cost;
mod curtailment;
mod grid;
mod groups;
mod infeasibility;
mod problem;
mod ramp;
mod sketch;
mod solution;
mod speculation;
mod summary;

use alloc::boxed::Box;
use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;

use nexmoor_core::Mesh;
use nexmoor_core::manifest::StageSpec;
use nexmoor_core::stage::{Algorithm, Factory, Reducer, SettingError, Settings, Speculation};

pub(super) use self::allotments::build_allotment;
use self::bisection::Bisection;
use self::breakpoints::BreakpointSearch;
use self::caps::{CappedAllocation, CappedSpeculation};
pub use self::cost::{BuiltInCost, ConvexCost};
use self::groups::GroupTree;
pub(super) use self::groups::parse_devices;
use self::infeasibility::DiagnosedAllocation;
pub use self::problem::Claim;
use self::problem::Problem;

pub(super) struct AllocationFactory;

impl Factory for AllocationFactory {
    fn prepare(&self, mesh: &Mesh, spec: &mut StageSpec) -> Result<Vec<String>, SettingError> {
        Ok(GroupTree::from_settings(&mut Settings::new(mesh, spec))?.describe_caps(mesh))
    }

    fn build(&self, mesh: &Mesh, spec: &StageSpec) -> Result<Arc<dyn Algorithm>, SettingError> {
        build_allocation(mesh, spec)
    }
}

fn build_allocation(mesh: &Mesh, spec: &StageSpec) -> Result<Arc<dyn Algorithm>, SettingError> {
    let mut settings = Settings::new(mesh, spec);
    let costs =
        [("quadratic", BuiltInCost::Quadratic), ("proportional_fairness", BuiltInCost::ProportionalFairness)];
    let cost = settings.get_choice("cost", &costs)?.unwrap_or(BuiltInCost::Quadratic);
    // Bisection needs no closed form of the cost. It is off because it takes 3 to 6 phases instead of 1 or 2. Turn it
    // on to compare with a custom cost, which always uses it. See journal/decisions/allocation-in-one-sweep.md.
    if settings.get_choice("method", &[("breakpoints", false), ("bisection", true)])?.unwrap_or(false) {
        return build_allocation_with_cost(settings, cost);
    }
    let problem = Arc::new(Problem::from_settings(settings)?);
    let search = BreakpointSearch::new(mesh, spec, problem.clone(), cost);
    if problem.tree.has_caps() {
        let allocation = CappedAllocation { problem: problem.clone(), cost };
        let speculation = (search.can_speculate() && cost == BuiltInCost::Quadratic).then(|| {
            Box::new(CappedSpeculation { search, allocation: allocation.clone() }) as Box<dyn Speculation>
        });
        return Ok(Arc::new(DiagnosedAllocation { problem, method: Arc::new(allocation), speculation }));
    }
    let speculation = search.can_speculate().then(|| Box::new(search.clone()) as Box<dyn Speculation>);
    Ok(Arc::new(DiagnosedAllocation { problem, method: search.into_algorithm(spec), speculation }))
}

/// Builds an allocation stage with any separable convex cost. Read the cost's own keys from `settings` first;
/// this function reads those of `allocation`, except `caps`, `cost` and `method`, and refuses all others.
pub fn build_allocation_with_cost(
    settings: Settings<'_>,
    cost: impl ConvexCost,
) -> Result<Arc<dyn Algorithm>, SettingError> {
    let spec = settings.get_spec();
    let problem = Arc::new(Problem::from_settings(settings)?);
    if problem.tree.has_caps() {
        return Err(SettingError::new(
            spec,
            "caps",
            "caps need a built-in cost and method = \"breakpoints\"",
        ));
    }
    let method = Bisection { problem: problem.clone(), cost }.into_algorithm(spec);
    Ok(Arc::new(DiagnosedAllocation { problem, method, speculation: None }))
}
