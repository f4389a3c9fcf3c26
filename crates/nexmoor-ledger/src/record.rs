//! Derives a cycle's rows from its verified round. Recording and verification share this code.

use std::collections::BTreeMap;
use std::sync::Arc;

use nexmoor_core::archive::{DeviceResult, ReplayError, RoundReplay};
use nexmoor_core::manifest::WeakNodePolicy;
pub use nexmoor_core::robustness::list_weaknesses;
use nexmoor_core::{Mesh, NodeId, Reason};
use serde::{Deserialize, Serialize};

use crate::ledger::{CycleRecord, Evidence};
use crate::manifest::has_offers;
use crate::receipts::{OfferState, Offers, RECEIPT_REGION, read_offers};
use crate::{LedgerManifest, Volumes};

/// One binding round.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct CycleRow {
    /// The cycle's number in the mesh's schedule.
    pub cycle: u64,
    /// The Unix time at which the cycle began.
    pub start_unix_s: f64,
    /// The round.
    pub round: u64,
    /// The version of the round's manifest.
    pub manifest_version: u32,
    /// The Unix time at which the round began to fix its inputs.
    pub inputs_fixed_unix_s: u64,
    /// The time from the end of the input window until every region held the result, by the sites' clocks. It is
    /// unknown if the round did not finish, or all members that hold a region have restarted since it began.
    pub duration_s: Option<f64>,
    /// The value of each workflow parameter.
    #[serde(skip)]
    pub parameters: Vec<Option<f64>>,
}

/// How a device took part in a round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DeviceState {
    /// It had the result, and may act on every stage.
    Settled,
    /// It was present, but may not act on some stage.
    Partial,
    /// It was silent in the round, and has not stated that it got the result. Its last input counts.
    Absent,
    /// Its input was dropped by the operator or by `absence_timeout`.
    Suspended,
    /// It sent corrupt data.
    Excluded,
}

/// What a round did with a device's input.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum InputState {
    /// It counts.
    Counted,
    /// The device has had no valid input, or deleted it.
    None,
    /// The device is a repeater, which has no input.
    Repeater,
    /// It is older than `max_input_age`.
    Expired,
    /// The device is excluded or suspended, or the manifest's limits refuse the input.
    Dropped,
}

/// One device in one binding round.
#[derive(Clone, Debug, PartialEq)]
pub struct DeviceRow {
    /// The device's name.
    pub device: String,
    /// Its farm.
    pub farm: String,
    /// How it took part.
    pub state: DeviceState,
    /// Why its first partial stage is partial.
    pub reason: Option<Reason>,
    /// What became of its input.
    pub input_state: InputState,
    /// The age of the input when the round read it.
    pub input_age_s: Option<u64>,
    /// The value of each input field.
    pub input: Vec<Option<f64>>,
    /// The value of each stage that the mesh settled.
    pub values: Vec<Option<Vec<f64>>>,
    /// Its water. No column stores it, since it follows from the reports when the cycle is read.
    pub volumes: Volumes,
}

impl DeviceRow {
    /// Returns the first element of the value of the stage at `stage_index`.
    pub fn get_scalar(&self, stage_index: usize) -> Option<f64> {
        self.values.get(stage_index)?.as_ref()?.first().copied()
    }

    /// Returns whether the device was present, got its values within the cycle, and may act on them under the weak-node
    /// policy.
    pub fn can_act(&self) -> bool {
        matches!(self.state, DeviceState::Settled | DeviceState::Partial)
            && !matches!(
                self.reason,
                Some(Reason::CorruptNeighbor | Reason::WeakTopology | Reason::RoundOverdue)
            )
    }
}

/// Replaces the weakness of each device that accuses a neighbor, which that device treats like an excluded one. An accusation
/// can begin or end within the cycle, so those of the round count only where `offers` do not state the effect.
fn apply_accusations(
    mesh: &Mesh,
    (replay, offers): (&RoundReplay, &Offers),
    [excluded, suspended]: [&[NodeId]; 2],
    weaknesses: &mut [Option<Reason>],
) {
    let mut weaknesses_by_accused = BTreeMap::new();
    for (node, accused) in replay.list_accusations() {
        let accused = Vec::from_iter(
            accused.iter().copied().filter(|other| !excluded.contains(other) && !suspended.contains(other)),
        );
        let own_weaknesses = (weaknesses_by_accused.entry(accused))
            .or_insert_with_key(|accused| list_weaknesses(mesh, &[excluded, accused].concat(), suspended));
        let weakness = &mut weaknesses[node.to_index()];
        if weakness.is_some() || !offers.withholdings.contains_key(node) {
            *weakness = own_weaknesses[node.to_index()];
        }
    }
    for (node, _) in offers.withholdings.iter().filter(|(_, is_withheld)| **is_withheld) {
        weaknesses[node.to_index()] = match mesh.get_policy().weak_nodes {
            WeakNodePolicy::SettleIfVerified => None,
            WeakNodePolicy::AlwaysPartial => Some(Reason::WeakTopology),
            WeakNodePolicy::PartialIfExposed => Some(Reason::CorruptNeighbor),
        };
    }
}

impl CycleRecord {
    /// Recomputes the rows of `cycle` from `replay`, which holds every region of `evidence`.
    pub(crate) fn from_replay(
        manifest: Arc<LedgerManifest>,
        cycle: u64,
        replay: RoundReplay,
        evidence: Evidence,
    ) -> Result<Self, ReplayError> {
        let offers = match evidence.regions.iter().find(|(region, _)| *region == RECEIPT_REGION) {
            Some((_, bytes)) => Some(read_offers(&manifest.mesh, replay.get_round(), bytes)?),
            None => has_offers(&evidence.certificates).then(Offers::default),
        };
        let (row, devices) = compute_rows(&manifest.mesh, cycle, &mut { replay }, offers.as_ref())?;
        Ok(Self { manifest, row, devices, evidence })
    }
}

/// Recomputes `replay`, which holds every region of `mesh`. Without `offers`, it derives the rows as release 0.3.0 did.
pub(crate) fn compute_rows(
    mesh: &Mesh,
    cycle: u64,
    replay: &mut RoundReplay,
    offers: Option<&Offers>,
) -> Result<(CycleRow, Vec<DeviceRow>), ReplayError> {
    let (round, policy) = (replay.get_round().clone(), mesh.get_policy());
    let window_end = policy.get_window_end(cycle);
    let cycle_row = CycleRow {
        cycle,
        start_unix_s: policy.get_cycle_start(cycle).as_secs_f64(),
        round: round.round.0,
        manifest_version: mesh.get_manifest().version,
        inputs_fixed_unix_s: round.inputs_fixed_s,
        duration_s: replay
            .get_finish_time()
            .map(|time| time.saturating_sub(window_end).as_millis() as f64 / 1e3),
        parameters: replay.get_parameters().to_vec(),
    };
    let [excluded, suspended] = [&round.excluded, &round.suspended].map(|nodes| Vec::from_iter(nodes.iter()));
    let mut weaknesses = list_weaknesses(mesh, &excluded, &suspended);
    if let Some(offers) = offers {
        apply_accusations(mesh, (replay, offers), [&excluded, &suspended], &mut weaknesses);
    }
    let build_row = |(node, DeviceResult { input, is_counted, values }): (NodeId, DeviceResult)| {
        let is_excluded = round.excluded.contains(node);
        let stage_reason = values.iter().find_map(|value| value.as_ref().err().copied());
        let offer = offers.and_then(|offers| offers.states.get(&node)).copied();
        let overdue = (offer == Some(OfferState::Denied)).then_some(Reason::RoundOverdue);
        let reason = overdue.or(weaknesses[node.to_index()].filter(|_| !is_excluded)).or(stage_reason);
        let device = &mesh.get_manifest().devices[node.to_index()];
        let get_field =
            |index: usize| input.as_ref()?.0.get(index).copied().filter(|value| value.is_finite());
        DeviceRow {
            device: device.name.to_string(),
            farm: device.group.to_string(),
            state: match reason {
                _ if is_excluded => DeviceState::Excluded,
                _ if round.suspended.contains(node) => DeviceState::Suspended,
                _ if (round.absent.contains(node) && offer.is_none())
                    || offer == Some(OfferState::Unknown) =>
                {
                    DeviceState::Absent
                }
                Some(_) => DeviceState::Partial,
                None => DeviceState::Settled,
            },
            reason,
            input_state: match &input {
                _ if device.is_repeater => InputState::Repeater,
                None => InputState::None,
                Some(_) if is_counted => InputState::Counted,
                Some((_, age_s)) if policy.max_input_age.is_some_and(|limit| *age_s > limit.as_secs()) => {
                    InputState::Expired
                }
                Some(_) => InputState::Dropped,
            },
            input_age_s: input
                .as_ref()
                .map(|(_, age_s)| *age_s)
                .filter(|age_s| *age_s != nexmoor_core::wire::UNKNOWN_AGE_S),
            input: (0..mesh.get_manifest().workflow.inputs.len()).map(get_field).collect(),
            values: values.into_iter().map(Result::ok).collect(),
            volumes: Volumes::default(),
        }
    };
    Ok((cycle_row, mesh.get_nodes().zip(replay.recompute_round()?).map(build_row).collect()))
}
