//! Wrong settings are refused when planning, and a reducer's use of pre-aggregation is checked.

use nexmoor_core::Mesh;
use nexmoor_core::manifest::StageSpec;
use nexmoor_core::stage::{Context, Estimate, Member, Outcome, Reducer, StageError};
use nexmoor_processors::build_registry;

use crate::driver::Driver;
use crate::readings::build_level_workflow;
use crate::statistics::build_workflow;

#[test]
fn wrong_settings_name_their_key_and_cause() {
    let edit_allocation = |old: &str, new: &str| build_level_workflow("").replace(old, new);
    let cases = [
        (build_workflow("mean", "field = 'x'\nwieght = 'w'"), "wieght", "takes method, field, weight"),
        (build_workflow("mean", "feild = 'x'"), "field", "the stage has feild"),
        (build_workflow("mean", "field = 'z'"), "field", "the input fields are x, y, w"),
        (build_workflow("mean", "field = []"), "field", "the list is empty"),
        (
            build_workflow("mean", "field = 'x'\nmethod = 'fast'"),
            "method",
            "one of certified, push_sum, push_flow",
        ),
        (build_workflow("mean", "field = 'x'\nweight = 'y'"), "weight", "expected at least 0"),
        (build_workflow("mean", "field = 'x'\nweight = ['w', 'w']"), "weight", "expected one input field"),
        (build_workflow("variance", "field = 'x'\nsample = 1"), "sample", "found 1; expected true or false"),
        (build_workflow("count", "at_least = 1"), "field", "requires this setting"),
        (build_workflow("or", "field = 'x'\nat_least = 2\nat_most = 1"), "at_most", "at_least is 2"),
        (build_workflow("histogram", "field = 'x'\nedges = [1, 1]"), "edges", "strictly ascending"),
        (build_workflow("quantile", "field = 'x'\nprobabilities = 50"), "probabilities", "from 0 to 1"),
        (build_workflow("trimmed_mean", "field = 'x'\nfraction = 0.6"), "fraction", "from 0 to 0.5"),
        (build_workflow("sum", &format!("field = {:?}", ["x"; 257])), "field", "the limit is 256"),
        (edit_allocation(r#"quota = "quota_m3""#, "quota = 5"), "quota", "a parameter: quota_m3"),
        (edit_allocation(r#"weight = "priority""#, "weight = 'min_m3'"), "weight", "expected above 0"),
        (edit_allocation("ramp_width = 0.2", "ramp_width = 0"), "ramp_width", "above 0"),
        (edit_allocation(r#"upstream = ["mean_moisture"]"#, ""), "reference", "requires this setting"),
        (build_level_workflow("demand = 'max_m3'"), "level", "not both"),
    ];
    for (workflow, key, cause) in cases {
        let Err(error) = Driver::new(&workflow, 1, &build_registry()) else { panic!("accepted {workflow}") };
        assert!(error.key == key && error.message.contains(cause), "{error}");
    }
}

/// Counts the contributors whose first field exceeds the first parameter.
struct CountAbove {
    needs_census: bool,
}

impl Reducer for CountAbove {
    type Query = ();
    type Term = u32;
    type Output = u32;

    fn allows_pre_aggregation(&self) -> bool {
        true
    }

    fn needs_census(&self) -> bool {
        self.needs_census
    }

    fn map(&self, context: &Context<'_>, _: &(), member: &Member<'_>) -> Result<u32, StageError> {
        Ok(u32::from(member.input.unwrap()[0] > context.get_parameter(0)?))
    }

    fn merge(&self, _: &(), left: u32, right: u32) -> Result<u32, StageError> {
        Ok(left + right)
    }

    fn finish(&self, _: &Context<'_>, _: (), total: u32) -> Result<Outcome<(), u32>, StageError> {
        Ok(Outcome::Done(total))
    }

    fn evaluate(&self, _: &Context<'_>, count: u32, _: &Member<'_>) -> Result<Estimate, StageError> {
        Ok(Estimate::from_elements(&[f64::from(count).into()], "count_above"))
    }
}

#[test]
fn a_map_that_reads_a_parameter_runs_after_the_census() {
    // The first 50 devices do not contribute, so whole zones have no term.
    let inputs: Vec<_> =
        (0..100).map(|index| (index >= 50).then(|| vec![f64::from(index), 0.0, 0.0])).collect();
    let run_round = |needs_census| {
        let mut registry = build_registry();
        registry.register("count_above", move |_: &Mesh, spec: &StageSpec| {
            Ok(CountAbove { needs_census }.into_algorithm(spec))
        });
        Driver::new(&build_workflow("count_above", ""), 100, &registry)
            .unwrap()
            .run_round(&inputs, &[Some(89.5)])
    };
    let run = run_round(true).unwrap();
    assert_eq!((run.sweeps.len(), run.estimates[0].values[0]), (1, 10.0));
    assert!(run_round(false).unwrap_err().message.contains("needs_census"));
}
