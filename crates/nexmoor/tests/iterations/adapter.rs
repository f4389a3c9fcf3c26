//! What the runtime does for any `Processor`: errors, labels, and the check of one consistent vector.

use nexmoor::manifest::StageSpec;
use nexmoor::plan::{KeySource, Plan, build_plan};
use nexmoor::stage::{
    Candidate, Context, Device, Inbox, Member, Payload, PayloadValue, Processor, Progress, Query, Residual,
    Scope, Settings, StageError, Step,
};
use nexmoor::testbed::simulator::SimulationOptions;
use nexmoor::{Mesh, Registry, ZoneId};

use crate::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Defect {
    None,
    StartError,
    NanValue,
    NanResidual,
    NanBound,
    Unverifiable,
}

/// Every device holds 1. The check passes if each value equals its neighbors'. `Defect`s occur at device 3.
struct Constant(Defect);

impl Processor for Constant {
    type State = f64;
    const SCOPE: Scope = Scope::PerDevice;

    fn is_verifiable(&self) -> bool {
        self.0 != Defect::Unverifiable
    }

    fn start(&self, _: &Context, device: &Device) -> Result<f64, StageError> {
        match (self.0, device.member.node.0) {
            (Defect::StartError, 3) => Err("no calibration".into()),
            (Defect::NanValue, 3) => Ok(f64::NAN),
            _ => Ok(1.0),
        }
    }

    fn update(&self, value: &mut f64, _: &Inbox) -> Result<Progress, StageError> {
        Ok(Progress::new(vec![*value], 0.0))
    }

    fn check(&self, _: &Context, candidate: &Candidate) -> Result<Residual, StageError> {
        let differences = candidate.neighbors.iter().map(|(_, value)| (value[0] - candidate.value[0]).abs());
        let is_nan = self.0 == Defect::NanResidual && candidate.member.node.0 == 3;
        Ok(Residual::from_maximum(if is_nan { f64::NAN } else { differences.sum() }))
    }

    fn get_error_bound(&self, _: &Context, total: &Residual) -> f64 {
        if self.0 == Defect::NanBound { f64::NAN } else { total.maximums[0] }
    }
}

fn build_registry(defect: Defect) -> Registry {
    let mut registry = nexmoor::build_registry();
    registry.register("constant", move |mesh: &Mesh, spec: &StageSpec| {
        Constant(defect).into_algorithm(Settings::new(mesh, spec))
    });
    registry
}

const TWO_STAGES: &str = "processor = 'constant'\n[[stage]]\nname = 'other'\nprocessor = 'mean'\nfield = 'y'";

#[test]
fn a_defect_makes_only_its_stage_partial() {
    for (defect, reason, detail) in [
        (Defect::StartError, Reason::ProcessorError, "device 3 reports: no calibration"),
        (Defect::NanValue, Reason::ProcessorError, "contains NaN"),
        (Defect::NanResidual, Reason::ProcessorError, "non-finite"),
        (Defect::NanBound, Reason::ProcessorError, "bound is NaN"),
        (Defect::Unverifiable, Reason::Unverified, ""),
    ] {
        let options = SimulationOptions { registry: build_registry(defect), ..SimulationOptions::new(1) };
        let mut simulation = Simulation::with_options(&build_scenario(TWO_STAGES, 1), options).unwrap();
        wait_for_reason(&mut simulation, Some(reason));
        let answer = get_answer(&simulation, 1, 0);
        assert!(answer.detail.clone().unwrap_or_default().contains(detail), "{defect:?}: {answer:?}");
        simulation.run_for(5.0);
        assert!(
            (0..NODE_COUNT).all(|index| get_answer(&simulation, index, 1).reason.is_none()),
            "{defect:?}"
        );
    }
}

#[test]
fn an_unverifiable_stage_settles_if_the_workflow_assumes_no_corrupt_devices() {
    let mut scenario = build_scenario(TWO_STAGES, 1);
    scenario.deployment.workflow.policy.assume_no_corrupt_devices = true;
    let options =
        SimulationOptions { registry: build_registry(Defect::Unverifiable), ..SimulationOptions::new(1) };
    assert_settles(
        &mut Simulation::with_options(&scenario, options).unwrap(),
        &repeat_for_devices(vec![1.0]),
    );
}

fn reduce_zone(
    plan: &Plan,
    context: &Context,
    query: &Query,
    zone: ZoneId,
    get_commit: &dyn Fn(NodeId) -> Payload,
) -> Result<Payload, StageError> {
    let (algorithm, nodes) = (&plan.stages[0], &plan.mesh.get_zone(zone).members);
    let reduction = if nodes.is_empty() {
        let children = plan.mesh.get_zone(zone).children.iter();
        let children = children.map(|child| reduce_zone(plan, context, query, *child, get_commit));
        let children = children.collect::<Result<Vec<_>, _>>()?;
        algorithm.reduce_zone(context, query, zone, &children.iter().map(Some).collect::<Vec<_>>())
    } else {
        let build_member = |node: &NodeId| Member::new(*node, Some(&[0.0; 3]));
        let members: Vec<_> = nodes.iter().map(build_member).collect();
        let commits: Vec<_> = nodes.iter().copied().map(get_commit).collect();
        algorithm.reduce_cell(context, query, zone, &members, &commits.iter().map(Some).collect::<Vec<_>>())
    };
    Ok(reduction?.upward)
}

/// Runs the phases of `Constant` with the given commits, and returns whether the first check passes.
fn run_check(get_commit: impl Fn(&Mesh, NodeId) -> Payload) -> bool {
    let deployment = build_scenario(TWO_STAGES, 1).deployment;
    let plan = build_plan(&deployment, &build_registry(Defect::None), KeySource::Seeded(1)).unwrap();
    let context = Context {
        state: Default::default(),
        mesh: &plan.mesh,
        parameters: &[],
        contributor_count: NODE_COUNT,
        inactive: &[],
        cycle: None,
    };
    let mut step = plan.stages[0].begin(&context, None);
    for _ in 0..2 {
        let Ok(Step::Sweep(query)) = step else { return false };
        step = reduce_zone(&plan, &context, &query, ZoneId::ROOT, &|node| get_commit(&plan.mesh, node))
            .and_then(|total| plan.stages[0].finish(&context, &query, total));
    }
    matches!(step, Ok(Step::Done(_)))
}

/// Returns a commit in which the device claims that all its neighbors hold its own `value`.
fn build_commit(mesh: &Mesh, node: NodeId, value: f64) -> Payload {
    (true, None::<Vec<u8>>, vec![value], vec![value; mesh.get_neighbors(node).len()]).to_payload()
}

#[test]
fn cells_that_check_different_vectors_fail() {
    assert!(run_check(|mesh, node| build_commit(mesh, node, 1.0)));
    assert!(!run_check(|mesh, node| build_commit(mesh, node, f64::from(mesh.get_cell(node).0))));
}

#[test]
fn a_malformed_commit_fails_the_check_without_a_panic() {
    let build_payload =
        |value: Vec<f64>, copies: Vec<f64>| (true, None::<Vec<u8>>, value, copies).to_payload();
    for payload in [
        Payload::default(),
        Payload { reals: vec![1.0; 3], bytes: vec![0xff; 40] },
        (true, Some(vec![0xff_u8; 300]), vec![1.0], vec![1.0; 3]).to_payload(),
        build_payload(vec![], vec![1.0; 3]),
        build_payload(vec![1.0; 2], vec![1.0; 3]),
        build_payload(vec![1.0], vec![1.0; 2]),
        build_payload(vec![f64::MAX], vec![f64::MIN; 3]),
    ] {
        let get_commit = |mesh: &Mesh, node: NodeId| match node.0 {
            3 => payload.clone(),
            _ => build_commit(mesh, node, 1.0),
        };
        assert!(!run_check(get_commit), "{payload:?}");
    }
}
