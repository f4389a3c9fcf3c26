//! Runs the iterations that this device hosts, on the freshest value of each peer.
//!
//! The hosts follow from the certified query and census, so all devices agree on them.

mod inbox;
mod inputs;
mod unit;

use alloc::boxed::Box;
use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use self::inbox::Inbox;
use self::inputs::InputFetcher;
use self::unit::Unit;
use super::delivery::Deliveries;
use super::details::Details;
use super::environment::Environment;
use super::pipeline::{Pipeline, Sweep};
use super::sites::{get_host, is_in_active_site};
use super::store::Store;
use super::witness::{Unready, Witness};
use crate::stage::{Iteration, IterationPlan, IterationStart, Member, Payload, Placement, StageError};
use crate::wire::Value;
use crate::{Instant, Round, ZoneId};

/// The latest commit of each (stage, unit) that this device has hosted, for warm starts in later rounds.
pub(crate) type WarmStarts = BTreeMap<(usize, u32), Payload>;

/// The rest of the round, as a host uses it.
pub(crate) struct HostView<'a> {
    pub round: Round,
    /// This device's input, if it knows its record for the round.
    pub own_input: Option<Option<&'a [f64]>>,
    /// This boot's nonce, unless the census counts a record of this boot.
    pub challenge: Option<[u8; 4]>,
    pub pipeline: &'a Pipeline,
    pub witness: &'a Witness,
    pub details: &'a mut Details,
    pub deliveries: &'a mut Deliveries,
    pub store: &'a mut Store,
    pub warm_starts: &'a mut WarmStarts,
}

#[derive(Default)]
pub(crate) struct Hosting {
    inbox: Inbox,
    units: BTreeMap<(usize, u32), Unit>,
    input_fetcher: InputFetcher,
}

impl Hosting {
    /// Stores an authenticated value. Only one with an address may have been routed.
    pub fn insert_value(&mut self, now: Instant, value: &Value, is_routed: bool) {
        if is_routed == value.address.is_some() {
            self.inbox.insert_value(now, value);
        }
    }

    /// Sends the values for neighbors again, because one of them has restarted.
    pub fn request_repetition(&mut self) {
        self.units.values_mut().filter(|unit| !unit.is_zone()).for_each(Unit::request_repetition);
    }

    /// Returns the error of an iteration of the stage at this device.
    pub fn get_error(&self, stage_index: usize) -> Option<&StageError> {
        self.units
            .range((stage_index, 0)..=(stage_index, u32::MAX))
            .find_map(|(_, unit)| unit.iteration.as_ref().err())
    }

    pub fn advance_units(&mut self, environment: &mut Environment, view: &mut HostView<'_>) {
        let (mut units, mut witnessed_zones) = (BTreeMap::new(), Vec::new());
        for sweep in view.pipeline.get_sweeps() {
            let Some(plan) = &sweep.query.iteration else { continue };
            let zones = list_witnessed_zones(environment, view, sweep, plan);
            witnessed_zones.extend(zones.iter().map(|zone| (sweep, *zone)));
            let is_own_unit = plan.placement == Placement::Device
                && view.pipeline.basis.as_ref().is_some_and(|basis| !basis.is_inactive(environment.node));
            let hosted =
                zones.iter().filter(|zone| get_host(environment, **zone, &plan.moves) == environment.node);
            let numbers: Vec<u32> =
                hosted.map(|zone| zone.0).chain(is_own_unit.then_some(environment.node.0)).collect();
            for number in numbers {
                let key = (sweep.stage_index, number);
                let unit = self.units.remove(&key).filter(|unit| unit.stream == sweep.stream).or_else(|| {
                    let iteration = start_iteration(environment, view, sweep, plan, number)?;
                    Some(Unit::new(environment.now, sweep, plan, number, iteration))
                });
                if let Some(mut unit) = unit {
                    unit.advance_unit(environment, view, &self.inbox, sweep, plan);
                    units.insert(key, unit);
                }
            }
        }
        self.units = units;
        self.input_fetcher.send_fetches(environment, view, &witnessed_zones);
    }
}

/// Returns the zones that are units of `sweep` and whose inputs this device needs: as a witness of the active
/// site, or of another site to which the host has turned with its commit.
fn list_witnessed_zones(
    environment: &Environment,
    view: &HostView<'_>,
    sweep: &Sweep,
    plan: &IterationPlan,
) -> Vec<ZoneId> {
    let mesh = &environment.mesh;
    let is_needed = |zone: &ZoneId| {
        let host = get_host(environment, *zone, &plan.moves);
        is_in_active_site(environment, *zone)
            || view.witness.evidence.get_commits(sweep.id, *zone, host).next().is_some()
    };
    let units = view.witness.get_zones().filter(|zone| plan.placement.get_unit(mesh, *zone) == Some(*zone));
    units.filter(is_needed).collect()
}

/// Returns `None` while an input or a detail that the unit needs has not arrived.
fn start_iteration(
    environment: &Environment,
    view: &mut HostView<'_>,
    sweep: &Sweep,
    plan: &IterationPlan,
    number: u32,
) -> Option<Result<Box<dyn Iteration>, StageError>> {
    let sweep_view = view.witness.get_sweep_view(environment, view.pipeline, view.details, sweep)?;
    let cell_inputs: Vec<_>;
    let members: Result<Result<Vec<Member<'_>>, _>, _> = match plan.placement {
        Placement::Zone { .. } => {
            let cells = environment.mesh.get_zone_cells(ZoneId(number));
            cell_inputs = cells.map(|cell| sweep_view.get_cell_inputs(cell).ok()).collect::<Option<_>>()?;
            sweep_view
                .build_members(cell_inputs.iter().flat_map(|inputs| inputs.list_inputs(&environment.mesh)))
        }
        Placement::Device => sweep_view.build_members([(environment.node, view.own_input?)]),
    };
    match members {
        Ok(members) => Some(members.and_then(|members| {
            let previous_commit = view.warm_starts.get(&(sweep.stage_index, number));
            let start =
                IterationStart { query: &sweep.query, unit: number, members: &members, previous_commit };
            environment.stages[sweep.stage_index]
                .start_iteration(&sweep_view.basis.get_context(&environment.mesh), &start)
        })),
        Err(Unready::Detail(missing)) => {
            view.details.request_detail(environment, missing);
            None
        }
        Err(Unready::Input | Unready::Commit) => None,
    }
}
