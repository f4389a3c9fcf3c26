//! Custom reducers and processors that fail at one device, or meet a suspended one.

use nexmoor::Mesh;
use nexmoor::manifest::StageSpec;
use nexmoor::stage::{
    Candidate, Context, Device, Estimate, Inbox, Member, Outcome, Processor, Progress, Reducer, Residual,
    Scope, Settings, StageError,
};
use nexmoor::testbed::fault::FirmwareMode;
use nexmoor::testbed::simulator::SimulationOptions;

use crate::*;

/// A leaf, whose exclusion leaves the mesh connected. It has two neighbors, so that both accuse it.
const FAULTY_NODE: NodeId = NodeId(6);

/// The largest output of a function.
struct Maximum(fn(&Context<'_>, NodeId) -> f64, bool);

impl Reducer for Maximum {
    type Query = ();
    type Term = f64;
    type Output = f64;

    fn allows_pre_aggregation(&self) -> bool {
        self.1
    }

    fn map(&self, context: &Context<'_>, _: &(), member: &Member<'_>) -> Result<f64, StageError> {
        Ok(self.0(context, member.node))
    }

    fn merge(&self, _: &(), left: f64, right: f64) -> Result<f64, StageError> {
        Ok(left.max(right))
    }

    fn finish(&self, _: &Context<'_>, _: (), total: f64) -> Result<Outcome<(), f64>, StageError> {
        Ok(Outcome::Done(total))
    }

    fn evaluate(&self, _: &Context<'_>, output: f64, _: &Member<'_>) -> Result<Estimate, StageError> {
        Ok(Estimate::from_elements(&[output.into()], "maximum"))
    }
}

/// Each device holds its index. The coupled variant fails at [`FAULTY_NODE`].
struct Index<const IS_COUPLED: bool>;

impl<const IS_COUPLED: bool> Processor for Index<IS_COUPLED> {
    type State = NodeId;
    const SCOPE: Scope = if IS_COUPLED { Scope::Coupled } else { Scope::PerDevice };

    fn start(&self, _: &Context, device: &Device) -> Result<NodeId, StageError> {
        Ok(device.member.node)
    }

    fn update(&self, node: &mut NodeId, _: &Inbox) -> Result<Progress, StageError> {
        if IS_COUPLED && *node == FAULTY_NODE {
            return Err("no calibration".into());
        }
        Ok(Progress::new(vec![node.0.into()], 0.0))
    }

    fn list_terms(&self, _: &Context, candidate: &Candidate) -> Result<Vec<(NodeId, Vec<f64>)>, StageError> {
        Ok(vec![(candidate.member.node, vec![0.0])])
    }

    fn check(&self, _: &Context, candidate: &Candidate) -> Result<Residual, StageError> {
        Ok(Residual::from_maximum((candidate.value[0] - f64::from(candidate.member.node.0)).abs()))
    }

    fn get_error_bound(&self, _: &Context, total: &Residual) -> f64 {
        total.maximums[0]
    }
}

fn start_simulation(scenario: &Scenario) -> Simulation {
    let mut registry = nexmoor::build_registry();
    let map_to_nan = |_: &Context<'_>, node| if node == FAULTY_NODE { f64::NAN } else { 1.0 };
    for (name, allows_pre_aggregation) in [("nan", false), ("pre_aggregated_nan", true)] {
        registry.register(name, move |_: &Mesh, spec: &StageSpec| {
            Ok(Maximum(map_to_nan, allows_pre_aggregation).into_algorithm(spec))
        });
    }
    registry.register("inactive_count", |_: &Mesh, spec: &StageSpec| {
        Ok(Maximum(|context, _| context.inactive.len() as f64, false).into_algorithm(spec))
    });
    registry.register("index", |mesh: &Mesh, spec: &StageSpec| {
        Index::<false>.into_algorithm(Settings::new(mesh, spec))
    });
    registry.register("coupled_index", |mesh: &Mesh, spec: &StageSpec| {
        Index::<true>.into_algorithm(Settings::new(mesh, spec))
    });
    Simulation::with_options(scenario, SimulationOptions { registry, ..SimulationOptions::new(1) }).unwrap()
}

/// Returns the answer of device 1 in the last stage, in a mesh that has excluded [`FAULTY_NODE`].
fn run_with_exclusion(settings: &str) -> Answer {
    let firmware = FaultKind::CorruptFirmware(FirmwareMode::Nan);
    let mut simulation = start_simulation(&build_scenario(settings, 1).add_fault(
        firmware,
        [FAULTY_NODE.0],
        0.0,
        Fault::NEVER_S,
    ));
    simulation.run_until(60.0);
    let answer = simulation.get_agent(NodeId(1)).unwrap().get_answers().last().unwrap();
    assert_eq!(answer.excluded, [FAULTY_NODE]);
    answer.clone()
}

#[test]
fn a_stage_that_reads_an_iteration_settles_without_an_excluded_device() {
    let answer = run_with_exclusion(
        "processor = 'index'\n[[stage]]\nname = 'largest'\nprocessor = 'max'\nupstream = ['result']\nfield = 'result'",
    );
    assert_eq!((answer.reason, answer.value), (None, Some(vec![11.0])));
}

#[test]
fn the_map_of_a_reducer_sees_the_inactive_devices() {
    let answer = run_with_exclusion("processor = 'inactive_count'");
    assert_eq!((answer.reason, answer.value), (None, Some(vec![1.0])));
}

#[test]
fn a_nan_term_of_a_reducer_is_a_processor_error() {
    for processor in ["nan", "pre_aggregated_nan"] {
        let mut simulation = start_simulation(&build_scenario(&format!("processor = '{processor}'"), 1));
        wait_for_reason(&mut simulation, Some(Reason::ProcessorError));
    }
}

#[test]
fn the_error_of_a_coupled_processor_reaches_the_answer() {
    let mut simulation = start_simulation(&build_scenario("processor = 'coupled_index'", 1));
    wait_for_reason(&mut simulation, Some(Reason::ProcessorError));
    assert_eq!(get_answer(&simulation, 1, 0).detail.as_deref(), Some("device 6 reports: no calibration"));
}
