//! Refuses a plan whose tables would not fit into an item or into a member's stored state, since its rounds would stop.

use std::sync::Arc;

use nexmoor_core::feedback::{RegionState, Series, list_initial_elements};
use nexmoor_core::stage::Algorithm;
use nexmoor_core::table::{Entry, EntryInput, Table, TableStore};
use nexmoor_core::wire::{MAX_CONTENT_BYTES, StateStatus};
use nexmoor_core::{Mesh, NodeId, Round, ZoneId};

use super::summary_size::create_sample_input;
use crate::PlanError;

/// A member holds the tables of the latest binding round, of the latest round and of the next one.
const TABLES_PER_REGION: usize = 3;
const REMEDY: &str = "Lower region_size, or use a model with fewer rows for each device";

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

pub(super) fn check_table_sizes(mesh: &Mesh, stages: &[Arc<dyn Algorithm>]) -> Result<(), PlanError> {
    if !mesh.get_manifest().workflow.has_state() {
        return Ok(());
    }
    let (regions, configuration) = (mesh.get_regions(), mesh.get_first_configuration());
    let sizes =
        Vec::from_iter(regions.iter().map(|region| (measure_table_bytes(mesh, stages, *region), *region)));
    if let Some((byte_count, region)) =
        sizes.iter().max().filter(|(byte_count, _)| *byte_count > MAX_CONTENT_BYTES)
    {
        return Err(PlanError::new(format!(
            "the inputs and the stored state of a region of {} devices take {byte_count} bytes; the limit is \
             {MAX_CONTENT_BYTES}. {REMEDY}",
            mesh.get_zone_nodes(*region).len()
        )));
    }
    for node in configuration.regions.iter().flat_map(|sites| sites.list_members()) {
        let backup_regions = configuration.list_backup_regions(mesh, node);
        let held = (sizes.iter().zip(&configuration.regions))
            .filter(|((_, region), sites)| sites.contains(node) || backup_regions.contains(region));
        let byte_count =
            TABLES_PER_REGION * held.clone().map(|((byte_count, _), _)| byte_count).sum::<usize>();
        if byte_count > TableStore::MAX_BYTES {
            return Err(PlanError::new(format!(
                "device {} would store {byte_count} bytes of the inputs and the state of {} regions; the limit is {}. {REMEDY}",
                mesh.get_manifest().devices[node.to_index()].name.as_str(),
                held.count(),
                TableStore::MAX_BYTES
            )));
        }
    }
    Ok(())
}
