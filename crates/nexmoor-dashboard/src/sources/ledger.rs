//! Observes the mesh in a ledger.

use std::path::Path;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use nexmoor_core::Reason;
use nexmoor_ledger::{CycleRow, DeviceRow, DeviceState, InputState, Ledger, LedgerError};

use crate::DashboardError;
use crate::layout::Layout;
use crate::observation::{
    CycleResult, Delay, DeviceObservation, HISTORY_CYCLE_COUNT, InputObservation, Membership, Observation,
    ShownRound, StageAnswer, is_stage_failure,
};

pub(super) struct LedgerReader {
    pub ledger: Ledger,
    layout: Option<Arc<Layout>>,
    /// The cycle that was read last. A recorded cycle never changes.
    cached_cycle: Option<(u64, Observation)>,
}

fn convert_device(row: &DeviceRow) -> DeviceObservation {
    let convert_answer = |stage_index| {
        let value = row.get_scalar(stage_index);
        let is_settled = value.is_some() && (row.can_act() || row.state == DeviceState::Suspended);
        StageAnswer { reason: (!is_settled).then(|| row.reason.unwrap_or(Reason::NoRound)), value }
    };
    let input = InputObservation {
        values: row.input.iter().copied().collect::<Option<_>>().unwrap_or_default(),
        age_s: row.input_age_s.map(|age_s| age_s as f64),
        is_counted: row.input_state == InputState::Counted,
    };
    DeviceObservation {
        answers: (0..row.values.len()).map(convert_answer).collect(),
        input: Some(input),
        ..DeviceObservation::default()
    }
}

impl LedgerReader {
    pub fn open(path: &Path) -> Result<Self, LedgerError> {
        Ok(Self { ledger: Ledger::open_for_reading(path)?, layout: None, cached_cycle: None })
    }

    /// Returns the layout of the manifest with `version`, seen from the device named `observer` if there is one.
    pub fn read_layout(&mut self, version: u32, observer: Option<&str>) -> Result<Arc<Layout>, LedgerError> {
        let title = observer.map_or("Ledger".into(), |name| format!("Through device {name}"));
        if let Some(layout) = self
            .layout
            .clone()
            .filter(|layout| layout.mesh.get_manifest().version == version && layout.title == title)
        {
            return Ok(layout);
        }
        let mut layout = Layout::new(self.ledger.read_manifest(version)?.mesh.clone(), &title);
        layout.observer = observer.and_then(|name| layout.index.get_node(name));
        Ok(self.layout.insert(Arc::new(layout)).clone())
    }

    fn read_cycle(&mut self, layout: &Layout, cycle: u64) -> Result<Observation, LedgerError> {
        if let Some((_, observation)) = self.cached_cycle.as_ref().filter(|(cached, _)| *cached == cycle) {
            return Ok(observation.clone());
        }
        let (row, devices) = self.ledger.read_cycle(layout.get_workflow(), cycle)?;
        if devices.len() != layout.mesh.get_node_count() {
            return Err(LedgerError::Invalid(format!(
                "the rows of cycle {cycle} do not match its manifest; run `nexmoor verify`"
            )));
        }
        let list_nodes =
            |state| layout.mesh.get_nodes().filter(|node| devices[node.to_index()].state == state).collect();
        let failure = devices.iter().filter_map(|device| device.reason).find(is_stage_failure);
        let observation = Observation {
            round: Some(ShownRound { time_s: row.inputs_fixed_unix_s as f64, is_binding: true }),
            devices: devices.iter().map(convert_device).collect(),
            membership: Some(Membership {
                excluded: list_nodes(DeviceState::Excluded),
                absent: list_nodes(DeviceState::Absent),
                suspended: list_nodes(DeviceState::Suspended),
            }),
            cycles: [(cycle, CycleResult { duration_s: Some(row.duration_s), failure })].into(),
            parameters: row.parameters,
            ..Observation::default()
        };
        Ok(self.cached_cycle.insert((cycle, observation)).1.clone())
    }

    /// Returns the on-time history up to `time_s`, with the latest cycle's figures if its manifest is that of `layout`.
    pub fn read_observation(&mut self, layout: &Layout, time_s: f64) -> Result<Observation, LedgerError> {
        let is_current = |row: &CycleRow| row.manifest_version == layout.mesh.get_manifest().version;
        let mut observation = match self.ledger.find_cycle(time_s)?.filter(is_current) {
            Some(row) => self.read_cycle(layout, row.cycle)?,
            None => Observation {
                devices: vec![DeviceObservation::default(); layout.mesh.get_node_count()],
                ..Observation::default()
            },
        };
        let history_s = layout.mesh.get_policy().period.as_secs_f64() * HISTORY_CYCLE_COUNT as f64;
        for row in self.ledger.list_cycles(time_s - history_s..time_s.next_up())? {
            observation.cycles.entry(row.cycle).or_default().duration_s = Some(row.duration_s);
        }
        Ok(Observation { time_s, ..observation })
    }

    pub fn observe_mesh(
        &mut self,
        time_s: Option<f64>,
    ) -> Result<(Arc<Layout>, Observation), DashboardError> {
        let (Some(CycleRow { start_unix_s: first_s, .. }), Some(last)) =
            (self.ledger.find_next_cycle(0.0)?, self.ledger.find_cycle(f64::MAX)?)
        else {
            return Err(DashboardError::Unavailable("The ledger holds no cycle yet.".into()));
        };
        let end_s = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64().max(last.start_unix_s);
        let time_s = time_s.unwrap_or(end_s).max(first_s).min(end_s);
        let layout =
            self.read_layout(self.ledger.find_cycle(time_s)?.unwrap_or(last).manifest_version, None)?;
        let observation = self.read_observation(&layout, time_s)?;
        Ok((
            layout,
            Observation { interval_s: Some([first_s, end_s]), delay: Delay::Recording, ..observation },
        ))
    }
}
