//! The planner's estimate of the size of a region's summary.

use nexmoor_plan::{Deployment, KeySource, build_plan, parse_workflow};

use super::super::list_ring_links;

/// Returns the planner's error for `stage_count` stages of `processor` on an array of `length` numbers from 1 to 100.
fn find_plan_error(processor: &str, length: usize, stage_count: usize) -> Option<String> {
    let mut text = format!("input = [{{ name = 'x', length = {length}, minimum = 1, maximum = 100 }}]\n");
    for index in 0..stage_count {
        text += &format!("[[stage]]\nname = 's{index}'\nprocessor = '{processor}'\nfield = 'x'\n");
    }
    let deployment = Deployment::from_edges(30, list_ring_links(30), parse_workflow(&text).unwrap());
    let plan = build_plan(&deployment, &nexmoor_processors::build_registry(), KeySource::Seeded(1));
    plan.err().map(|error| error.to_string())
}

#[test]
fn the_planner_counts_terms_that_grow_with_the_contributors() {
    assert_eq!(find_plan_error("quantile", 32, 16), None);
    assert!(find_plan_error("quantile", 32, 32).unwrap().contains("the limit is 250000"));
}

#[test]
fn the_planner_samples_within_the_limits_of_each_field() {
    assert_eq!(find_plan_error("variance", 256, 15), None);
    assert!(find_plan_error("variance", 256, 30).unwrap().contains("the limit is 250000"));
}
