//! The neighbor iterations in the simulator, against central solutions.

mod adapter;
mod custom_stages;
mod forecast;
mod jacobi;
mod mean;
mod optimization;
mod power;
mod samples;
mod workflows;

use nexmoor::plan::{Deployment, parse_workflow};
use nexmoor::testbed::fault::{Fault, FaultKind};
use nexmoor::testbed::history::HistoryEvent;
use nexmoor::testbed::scenario::Scenario;
use nexmoor::testbed::simulator::Simulation;
use nexmoor::{Answer, NodeId, Reason};
use nexmoor_core::wire::Message;
use nexmoor_core::{Instant, OutboundFilter};

const NODE_COUNT: u32 = 12;
/// Degrees run from 1 to 6, so an average that is weighted by degree is far from the mean.
#[rustfmt::skip]
const EDGES: [(u32, u32); 18] = [
    (0, 1), (0, 2), (0, 3), (0, 4), (0, 5), (0, 6), (1, 2), (2, 3), (3, 7),
    (4, 7), (4, 8), (5, 8), (6, 9), (7, 8), (7, 10), (8, 9), (9, 10), (10, 11),
];
/// This device has no input.
const RELAY: u32 = 4;
const HEADER: &str = r#"
input_window = "1s"
weak_nodes = "settle_if_verified"
input = [
    { name = "a", minimum = -1, maximum = 1 },
    { name = "b", minimum = -1, maximum = 1 },
    { name = "y", minimum = 0, maximum = 1 },
]
"#;

fn get_input(cycle: usize, index: u32) -> Vec<f64> {
    let phase = f64::from(index) + 0.3 * cycle as f64;
    let (a, b) = ((1.7 * phase).sin(), (2.9 * phase).cos());
    vec![a, b, 0.5 + 0.25 * a - 0.1 * b + 0.1 * (5.3 * phase).sin()]
}

fn list_contributors() -> impl Iterator<Item = u32> + Clone {
    (0..NODE_COUNT).filter(|index| *index != RELAY)
}

/// Returns a scenario of one stage with `settings`, on links with 20% loss and stalls of 300 ms.
fn build_scenario(settings: &str, cycle_count: usize) -> Scenario {
    let workflow = parse_workflow(&format!("{HEADER}[[stage]]\nname = 'result'\n{settings}")).unwrap();
    let mut deployment = Deployment::from_edges(NODE_COUNT, EDGES, workflow);
    deployment.layout.cell_size = 4;
    let mut scenario = (0..cycle_count).fold(Scenario::new(deployment), |scenario, cycle| {
        scenario.add_readings(cycle, |index| get_input(cycle, index))
    });
    scenario.readings.retain(|reading| reading.node.0 != RELAY);
    let stall = FaultKind::Stall { duration_ms: 300.0, mean_interval_s: 10.0 };
    scenario.add_fault(stall, 0..NODE_COUNT, 0.0, Fault::NEVER_S)
}

/// Starts a stage that the hub and then two adjacent devices interrupt by restarting.
fn start_with_restarts(settings: &str, seed: u64) -> Simulation {
    let scenario = build_scenario(settings, 1).add_fault(FaultKind::Crash, [0], 3.0, 5.0).add_fault(
        FaultKind::Crash,
        [7, 8],
        6.5,
        7.0,
    );
    let mut simulation = Simulation::new(&scenario, seed).unwrap();
    simulation.run_until(7.0);
    assert_eq!(get_answer(&simulation, 1, 0).reason, Some(Reason::InProgress), "the restarts came too late");
    simulation
}

fn get_answer(simulation: &Simulation, index: u32, stage_index: usize) -> &Answer {
    &simulation.get_agent(NodeId(index)).unwrap().get_answers()[stage_index]
}

/// Runs until every device's first stage has `reason`.
#[track_caller]
fn wait_for_reason(simulation: &mut Simulation, reason: Option<Reason>) {
    let has_reason = simulation.wait_until(290.0, |simulation| {
        let mut agents = (0..NODE_COUNT).map(|index| simulation.get_agent(NodeId(index)));
        agents.all(|agent| agent.is_some_and(|agent| agent.get_answers()[0].reason == reason))
    });
    assert!(has_reason, "expected {reason:?}; device 1 has {:?}", get_answer(simulation, 1, 0));
}

/// Returns the relative error of `actual` at device `index`. `expected` holds every device's exact value.
fn compute_error(actual: &[f64], expected: &[Vec<f64>], index: u32) -> f64 {
    let floor = 1e-3 * expected.iter().flatten().fold(0.0, |largest, value| value.abs().max(largest));
    assert_eq!(actual.len(), expected[index as usize].len());
    let pairs = actual.iter().zip(&expected[index as usize]);
    pairs.map(|(actual, expected)| (actual - expected).abs() / expected.abs().max(floor)).fold(0.0, f64::max)
}

/// Checks that every device settles, and that its stated bound covers its true error.
#[track_caller]
fn assert_settles(simulation: &mut Simulation, expected: &[Vec<f64>]) {
    wait_for_reason(simulation, None);
    assert_accurate(|index| get_answer(simulation, index, 0), expected);
}

/// As [`assert_settles`] for the binding round.
#[track_caller]
fn assert_binding_round_settles(simulation: &mut Simulation, expected: &[Vec<f64>]) {
    fn find_answer(simulation: &Simulation, index: u32) -> Option<&Answer> {
        simulation
            .get_agent(NodeId(index))?
            .get_binding_answers()
            .first()
            .filter(|answer| answer.reason.is_none())
    }
    assert!(
        simulation.wait_until(290.0, |mesh| (0..NODE_COUNT).all(|index| find_answer(mesh, index).is_some()))
    );
    assert_accurate(|index| find_answer(simulation, index).unwrap(), expected);
}

#[track_caller]
fn assert_accurate<'a>(get_answer: impl Fn(u32) -> &'a Answer, expected: &[Vec<f64>]) {
    for index in 0..NODE_COUNT {
        let answer = get_answer(index);
        let (error, bound) =
            (compute_error(answer.value.as_ref().unwrap(), expected, index), answer.error_bound.unwrap());
        assert!(error <= bound + 1e-13 && bound <= 1e-6, "device {index} has error {error:e}: {answer:?}");
    }
}

/// Checks every settled answer in the history of a run of one cycle, except those of `corrupt_index`.
#[track_caller]
fn assert_never_wrong(simulation: &Simulation, expected: &[Vec<f64>], corrupt_index: u32) {
    for event in simulation.get_history() {
        if let HistoryEvent::Answer(answer) = event
            && answer.is_settled()
            && answer.node.0 != corrupt_index
        {
            assert!(
                compute_error(answer.value.as_ref().unwrap(), expected, answer.node.0) <= 1e-6,
                "{answer:?}"
            );
        }
    }
}

fn repeat_for_devices(value: Vec<f64>) -> Vec<Vec<f64>> {
    vec![value; NODE_COUNT as usize]
}

/// Multiplies the reals of a device's messages to its neighbors by 1.001, and leaves its commits intact.
struct IterateBias;

impl OutboundFilter for IterateBias {
    fn filter_message(&mut self, _: Instant, _: NodeId, mut message: Message) -> Vec<Message> {
        if let Message::Iterate(iterate) = &mut message {
            iterate.payload.reals.iter_mut().for_each(|real| *real *= 1.001);
        }
        vec![message]
    }
}

fn start_with_bias(scenario: &Scenario, seed: u64, corrupt_index: u32) -> Simulation {
    let mut simulation = Simulation::new(scenario, seed).unwrap();
    simulation.run_until(0.5);
    simulation
        .update_agent(NodeId(corrupt_index), |agent, _| agent.set_outbound_filter(Box::new(IterateBias)))
        .unwrap();
    simulation
}
