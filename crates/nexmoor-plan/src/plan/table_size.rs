//! Refuses a plan whose tables would not fit into a member's stored state, since its rounds would stop.

use std::sync::Arc;

use nexmoor_core::feedback::{RegionState, Series, list_initial_elements};
use nexmoor_core::manifest::Manifest;
use nexmoor_core::stage::{Algorithm, Registry};
use nexmoor_core::table::{Entry, EntryInput, Table};
use nexmoor_core::wire::StateStatus;
use nexmoor_core::{Mesh, NodeId, Round, ZoneId};

use super::Plan;
use super::summary_size::create_sample_input;
use crate::{Deployment, PlanError};

/// A member holds the tables of the latest binding round, of the latest round and of the next one.
const TABLES_PER_REGION: usize = 3;
/// The limit of an agent's stored state.
const MAX_STATE_BYTES: usize = 1 << 20;
/// The rest of the state is for the votes, a stored computation, and heads that take more bits than the sample's.
const MAX_STORE_BYTES: usize = 900_000;
/// Each trial of another `region_size` takes as long as a plan.
const MAX_TRIAL_COUNT: usize = 3;

/// Returns a state of `region` after `round`, in which every element that can change uses all digits.
fn create_sample_state(
    mesh: &Mesh,
    stages: &[Arc<dyn Algorithm>],
    region: ZoneId,
    round: Round,
) -> RegionState {
    let workflow = &mesh.get_manifest().workflow;
    let mut generator = blake3::Hasher::new().update(&round.0.to_le_bytes()).finalize_xof();
    let create_series = |(index, _): (usize, _)| {
        let (spec, algorithm) = (&workflow.stages[index], &*stages[index]);
        let create_elements = |node: &NodeId| {
            let mut elements = list_initial_elements(mesh, (spec, algorithm), *node).unwrap_or_default();
            let count = algorithm.get_state().map(|state| state.count_changing_elements(mesh, *node));
            for (_, value) in elements.iter_mut().take(count.unwrap_or(usize::MAX)) {
                let mut bytes = [0; 8];
                generator.fill(&mut bytes);
                *value += u64::from_le_bytes(bytes) as f64 / u64::MAX as f64;
            }
            elements
        };
        let devices = mesh.get_zone_nodes(region).iter().map(create_elements).collect();
        Series { stage: spec.name.clone(), first_manifest: 0, status: StateStatus::Initial, devices }
    };
    RegionState { round, series: workflow.list_state_histories().map(create_series).collect() }
}

/// Returns the size of a table of `region` with an input of every device, and with two states.
fn measure_table_bytes(mesh: &Mesh, stages: &[Arc<dyn Algorithm>], region: ZoneId) -> usize {
    let create_entry = |node: &NodeId| {
        let values = Some(create_sample_input(mesh, *node));
        let input = EntryInput { id: Default::default(), round: Round(0), values, submitted_s: 0 };
        Entry { input: Some(input), ..Entry::default() }
    };
    let table = Table::new(mesh.get_zone_nodes(region).iter().map(create_entry).collect());
    let states = [1, 2].map(|round| Arc::new(create_sample_state(mesh, stages, region, Round(round))));
    states.iter().fold(table, Table::add_state).encode_entries().len()
}

/// Returns the bytes of the tables at the site member that stores most, and that member.
fn measure_largest_store(mesh: &Mesh, stages: &[Arc<dyn Algorithm>]) -> (usize, NodeId) {
    let (regions, configuration) = (mesh.get_regions(), mesh.get_first_configuration());
    let sizes = Vec::from_iter(regions.iter().map(|region| measure_table_bytes(mesh, stages, *region)));
    let measure_store = |node: NodeId| {
        let backup_regions = configuration.list_backup_regions(mesh, node);
        let held = (regions.iter().zip(&configuration.regions).zip(&sizes))
            .filter(|((region, sites), _)| sites.contains(node) || backup_regions.contains(region));
        (TABLES_PER_REGION * held.map(|(_, byte_count)| byte_count).sum::<usize>(), node)
    };
    let members = configuration.regions.iter().flat_map(|sites| sites.list_members());
    members.map(measure_store).max().unwrap_or_default()
}

/// Returns whether tables of `byte_count` are those that a member stores under `previous`, and fit without a reserve.
fn continues_store(byte_count: usize, previous: &Manifest, registry: &Registry) -> bool {
    let measure_previous = || {
        let mesh = Mesh::new(previous.clone()).ok()?;
        Some(measure_largest_store(&mesh, &registry.build_stages(&mesh).ok()?).0)
    };
    byte_count <= MAX_STATE_BYTES
        && measure_previous().is_some_and(|previous_count| byte_count <= previous_count + previous_count / 50)
}

/// Returns the first of a few halvings of `region_size` with which the tables of `deployment` fit.
fn find_fitting_region_size(
    mesh: &Mesh,
    deployment: &Deployment,
    build_plan: impl Fn(&Deployment) -> Result<Plan, PlanError>,
) -> Option<u32> {
    let start = deployment.workflow.policy.region_size;
    let device_counts = mesh.get_regions().iter().map(|region| mesh.get_zone_nodes(*region).len());
    let (largest_count, mut trial) = (device_counts.max()?, deployment.clone());
    let splits_region = |region_size: &u32| (*region_size as usize) < largest_count;
    let halvings = (1..=start.ilog2()).map(|shift| start >> shift).filter(splits_region);
    halvings.take(MAX_TRIAL_COUNT).find(|region_size| {
        trial.workflow.policy.region_size = *region_size;
        build_plan(&trial)
            .is_ok_and(|plan| measure_largest_store(&plan.mesh, &plan.stages).0 <= MAX_STORE_BYTES)
    })
}

/// `build_plan` has made `plan` of `deployment`, which follows the manifest `previous`.
pub(super) fn check_table_sizes(
    Plan { mesh, stages, .. }: &Plan,
    deployment: &Deployment,
    (previous, registry): (Option<&Manifest>, &Registry),
    build_plan: impl Fn(&Deployment) -> Result<Plan, PlanError>,
) -> Result<(), PlanError> {
    if !mesh.get_manifest().workflow.has_state() {
        return Ok(());
    }
    let (byte_count, node) = measure_largest_store(mesh, stages);
    if byte_count <= MAX_STORE_BYTES
        || previous.is_some_and(|previous| continues_store(byte_count, previous, registry))
    {
        return Ok(());
    }
    let alternative = find_fitting_region_size(mesh, deployment, build_plan)
        .map_or(String::new(), |region_size| format!(", or set region_size = {region_size}"));
    Err(PlanError::new(format!(
        "device {} would store {byte_count} bytes of inputs and state; the limit is {MAX_STORE_BYTES}. Use a model with at \
         most {}% of the rows{alternative}",
        mesh.get_manifest().devices[node.to_index()].name.as_str(),
        95 * MAX_STORE_BYTES / byte_count
    )))
}
