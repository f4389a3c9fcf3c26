//! Observes the mesh in a ledger.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use nexmoor_agent::types::ArchiveReport;
use nexmoor_core::stage::Registry;
use nexmoor_core::{Mesh, Reason};
use nexmoor_ledger::{
    BilledCycle, CycleAssessment, CycleRow, DeviceRow, DeviceState, Gap, GapState, InputState, Ledger,
    LedgerError, UnlistedDevice, find_allocation_stage, list_cycles_and_gaps,
};

use crate::DashboardError;
use crate::health::HealthReader;
use crate::layout::Layout;
use crate::observation::{
    CycleResult, Delay, DeviceObservation, Failure, HISTORY_CYCLE_COUNT, InputObservation, Membership,
    Observation, Outcome, ShownRound, StageAnswer,
};
use crate::report::{Report, ReportRequest};
use crate::snapshot::locate_cycle;
use crate::water::{Delivery, DeviceWater, Release};

/// Shorter than the page's timeout, so that the page can name a lock as the cause.
const LOCK_TIMEOUT: Duration = Duration::from_secs(2);
/// Added to a time, so that a cycle's start lies in that cycle despite rounding errors.
const TIME_TOLERANCE_S: f64 = 1e-3;

/// A cycle with its [`Ledger::count_evidence_bytes`] and [`Ledger::count_report_ranges`], which grow as its figures change.
type CycleKey = (CycleRow, [u64; 2]);

/// The last cycle of an on-time history, and the number of its recorded ones.
type HistoryKey = (u64, usize);

pub(super) struct LedgerReader {
    path: PathBuf,
    registry: Registry,
    ledger: Ledger,
    layout: Option<Arc<Layout>>,
    /// The cycle of `layout` that was read last.
    cached_cycle: Option<(CycleKey, Observation)>,
    /// The assessments of the on-time history, by cycle, round, those counts and the bits of its settling time.
    cached_assessments: BTreeMap<(u64, u64, [u64; 2], Option<u64>), CycleAssessment>,
    /// The proofs read every cycle's row, so they are repeated only for another history.
    cached_roundless_cycles: Option<(HistoryKey, Vec<Range<u64>>)>,
    health: HealthReader,
}

fn convert_water(row: &DeviceRow, stage_index: usize) -> DeviceWater {
    let amount = row.get_scalar(stage_index);
    let release = match row.state {
        _ if amount.is_none() => Release::Withheld,
        DeviceState::Absent => Release::Unknown,
        DeviceState::Suspended => Release::Released,
        _ if row.can_act() => Release::Released,
        _ => Release::Withheld,
    };
    DeviceWater { amount, release, volumes: Some(row.volumes) }
}

fn convert_device(row: &DeviceRow) -> DeviceObservation {
    let convert_answer = |stage_index: usize| {
        // A stage that does not apply to the device settles without any element.
        let (value, has_result) = (row.get_scalar(stage_index), row.values[stage_index].is_some());
        let is_settled = has_result && (row.can_act() || row.state == DeviceState::Suspended);
        StageAnswer { reason: (!is_settled).then(|| row.reason.unwrap_or(Reason::NoRound)), value }
    };
    let input = InputObservation {
        values: row.input.iter().copied().collect::<Option<_>>().unwrap_or_default(),
        age_s: row.input_age_s.map(|age_s| age_s as f64),
        is_counted: row.input_state == InputState::Counted,
    };
    DeviceObservation {
        answers: (0..row.values.len()).map(convert_answer).collect(),
        input: (row.input_state != InputState::Repeater).then_some(input),
        was_absent: row.state == DeviceState::Absent,
        ..DeviceObservation::default()
    }
}

fn get_unix_time() -> f64 {
    UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64()
}

impl LedgerReader {
    pub fn open(path: &Path, registry: Registry) -> Result<Self, LedgerError> {
        let (ledger, cached_assessments) = (Ledger::open_for_reading(path)?, BTreeMap::new());
        let health = HealthReader::default();
        Ok(Self {
            path: path.into(),
            registry,
            ledger,
            layout: None,
            cached_cycle: None,
            cached_assessments,
            cached_roundless_cycles: None,
            health,
        })
    }

    pub fn open_copy(&self) -> Result<Self, LedgerError> {
        Self::open(&self.path, self.registry.clone())
    }

    /// Follows the path, since the file may have been moved or replaced.
    pub fn reopen_file(&mut self) -> Result<(), LedgerError> {
        self.ledger.reopen_for_reading(&self.path, LOCK_TIMEOUT)
    }

    /// Returns the layout of the manifest that the agent of `report` runs, once that is stored.
    pub fn find_agent_layout(&mut self, report: &ArchiveReport) -> Result<Option<Arc<Layout>>, LedgerError> {
        let manifests = self.ledger.list_manifests(report.manifest_version)?;
        let manifest = manifests.iter().find(|manifest| report.has_manifest(&manifest.mesh));
        Ok(manifest.map(|manifest| self.build_layout(manifest.mesh.clone(), Some(&report.device.0))))
    }

    fn read_layout(&mut self, row: &CycleRow) -> Result<Arc<Layout>, LedgerError> {
        let mesh = self.ledger.read_cycle_manifest(row)?.mesh.clone();
        Ok(self.build_layout(mesh, None))
    }

    /// Returns the layout of `mesh`, seen from the device named `observer` if there is one.
    fn build_layout(&mut self, mesh: Arc<Mesh>, observer: Option<&str>) -> Arc<Layout> {
        let title = observer.map_or("Ledger".into(), |name| format!("Through device {name}"));
        if let Some(layout) = self
            .layout
            .clone()
            .filter(|layout| layout.mesh.get_digest() == mesh.get_digest() && layout.title == title)
        {
            return layout;
        }
        let mut layout = Layout::new(mesh, &title);
        layout.observer = observer.and_then(|name| layout.index.get_node(name));
        (self.cached_cycle, self.cached_assessments, self.cached_roundless_cycles, self.health) =
            Default::default();
        self.layout.insert(Arc::new(layout)).clone()
    }

    fn count_evidence(&self, cycle: u64) -> Result<[u64; 2], LedgerError> {
        Ok([self.ledger.count_evidence_bytes(cycle)?, self.ledger.count_report_ranges(cycle)?])
    }

    /// Returns the figures of `cycle`, without the detail of a failure, and the devices with water that its round lacks.
    fn read_figures(
        &mut self,
        layout: &Layout,
        cycle: u64,
    ) -> Result<(Observation, Vec<UnlistedDevice>), LedgerError> {
        let billed_cycle = self.ledger.read_billed_cycle(layout.get_workflow(), cycle)?;
        let assessment = self.ledger.assess_billed_cycle(layout.get_workflow(), &billed_cycle)?;
        let BilledCycle { row, devices, unlisted_devices } = billed_cycle;
        let unlisted_water = unlisted_devices.iter().map(|device| DeviceWater {
            amount: None,
            release: Release::Withheld,
            volumes: Some(device.volumes),
        });
        if devices.len() != layout.mesh.get_node_count() {
            return Err(LedgerError::Invalid(format!(
                "the rows of cycle {cycle} do not match its manifest; run `nexmoor verify`"
            )));
        }
        let list_nodes =
            |state| layout.mesh.get_nodes().filter(|node| devices[node.to_index()].state == state).collect();
        let time_s = row.inputs_fixed_unix_s as f64;
        let delivery = find_allocation_stage(layout.get_workflow()).map(|stage_index| Delivery {
            cycle,
            time_s,
            quota: layout.find_quota(&row.parameters),
            devices: devices
                .iter()
                .map(|device| convert_water(device, stage_index))
                .chain(unlisted_water)
                .collect(),
        });
        let mut balances = Vec::new();
        for (node, device) in layout.mesh.get_nodes().zip(&devices) {
            for (stage_index, elements) in device.values.iter().enumerate() {
                let elements = elements.as_deref().unwrap_or_default();
                layout.allotments.insert_answer(&mut balances, node, stage_index, elements);
            }
        }
        let observation = Observation {
            balances,
            round: Some(ShownRound { time_s, is_binding: true }),
            devices: devices.iter().map(convert_device).collect(),
            failure: assessment.failure.map(Failure::new),
            cycles: [(cycle, CycleResult::from_assessment(&assessment))].into(),
            delivery,
            membership: Some(Membership {
                excluded: list_nodes(DeviceState::Excluded),
                absent: list_nodes(DeviceState::Absent),
                suspended: list_nodes(DeviceState::Suspended),
            }),
            parameters: row.parameters,
            ..Observation::default()
        };
        Ok((observation, unlisted_devices))
    }

    fn read_cycle(&mut self, layout: &Layout, row: CycleRow) -> Result<Observation, LedgerError> {
        let key = (row.clone(), self.count_evidence(row.cycle)?);
        if let Some((_, observation)) = self.cached_cycle.as_ref().filter(|(cached, _)| *cached == key) {
            return Ok(observation.clone());
        }
        let (mut observation, _) = self.read_figures(layout, row.cycle)?;
        if let Some(failure) = &mut observation.failure {
            // The rows stay readable without the workflow's processors, which only the detail needs.
            let replay = self.ledger.start_replay(&self.registry, row.cycle).ok();
            failure.detail = replay.and_then(|(_, replay)| replay.find_failure_message().map(String::from));
        }
        observation.cycles.clear();
        if let Some(failure) = &observation.failure {
            observation.cycles.entry(row.cycle).or_default().failure = Some(failure.clone());
        }
        Ok(self.cached_cycle.insert((key, observation)).1.clone())
    }

    /// Returns the water of `cycle`, which ran under `former_mesh`, with the ids of `layout`.
    fn read_former_delivery(
        &mut self,
        layout: &Layout,
        former_mesh: Arc<Mesh>,
        cycle: u64,
    ) -> Result<Option<Delivery>, LedgerError> {
        let former_layout = Layout::new(former_mesh, "");
        let Some(mut delivery) = self.read_figures(&former_layout, cycle)?.0.delivery else {
            return Ok(None);
        };
        let names = former_layout.mesh.get_manifest().devices.iter().map(|device| &device.name);
        let unlisted_water = delivery.devices.split_off(names.len());
        let mut water_by_name = BTreeMap::from_iter(names.zip(delivery.devices));
        let mut devices = Vec::from_iter(layout.mesh.get_manifest().devices.iter().map(|device| {
            water_by_name.remove(&device.name).unwrap_or(DeviceWater {
                amount: None,
                release: Release::Withheld,
                volumes: None,
            })
        }));
        devices.extend(water_by_name.into_values().chain(unlisted_water));
        Ok(Some(Delivery { devices, ..delivery }))
    }

    /// Returns the cycles in `interval_s` for which the ledger proves that nothing was handed out.
    fn list_roundless_cycles(
        &mut self,
        key: HistoryKey,
        interval_s: &Range<f64>,
    ) -> Result<Vec<Range<u64>>, LedgerError> {
        if let Some((_, cycles)) = self.cached_roundless_cycles.as_ref().filter(|(cached, _)| *cached == key)
        {
            return Ok(cycles.clone());
        }
        let (_, gaps) = list_cycles_and_gaps(&mut self.ledger, &self.registry, interval_s)?;
        let cycles = gaps.into_iter().filter(|gap| gap.state != GapState::NotRecorded).map(|gap| gap.cycles);
        Ok(self.cached_roundless_cycles.insert((key, cycles.collect())).1.clone())
    }

    /// Returns the on-time history up to `time_s`, with the figures of the latest cycle from `first_cycle` on. If its
    /// manifest is not that of `layout`, only its water is included.
    pub fn read_observation(
        &mut self,
        layout: &Layout,
        time_s: f64,
        first_cycle: u64,
    ) -> Result<Observation, LedgerError> {
        let row = self.ledger.find_cycle(time_s)?.filter(|row| row.cycle >= first_cycle);
        let manifest = row.as_ref().map(|row| self.ledger.read_cycle_manifest(row)).transpose()?;
        let mut observation = match row.zip(manifest) {
            Some((row, manifest)) if manifest.mesh.get_digest() == layout.mesh.get_digest() => {
                self.read_cycle(layout, row)?
            }
            former => Observation {
                delivery: match former {
                    Some((row, manifest)) => {
                        self.read_former_delivery(layout, manifest.mesh.clone(), row.cycle)?
                    }
                    None => None,
                },
                devices: vec![DeviceObservation::default(); layout.mesh.get_node_count()],
                ..Observation::default()
            },
        };
        let history_s = layout.mesh.get_policy().period.as_secs_f64() * HISTORY_CYCLE_COUNT as f64;
        let cached_assessments = std::mem::take(&mut self.cached_assessments);
        for row in self.ledger.list_cycles(time_s - history_s..time_s.next_up())? {
            let CycleRow { cycle, round, .. } = row;
            let key = (
                cycle,
                round,
                self.count_evidence(cycle)?,
                self.ledger.find_settling_time(cycle)?.map(f64::to_bits),
            );
            let assessment = match cached_assessments.get(&key) {
                Some(assessment) => *assessment,
                None => self.ledger.assess_cycle(&row)?,
            };
            self.cached_assessments.insert(key, assessment);
            let mut result = CycleResult::from_assessment(&assessment);
            // The failure of the shown cycle has its detail.
            result.failure =
                observation.cycles.remove(&cycle).and_then(|shown| shown.failure).or(result.failure);
            observation.cycles.insert(cycle, result);
        }
        let key = (locate_cycle(layout, time_s).0, self.cached_assessments.len());
        observation.roundless_cycles =
            self.list_roundless_cycles(key, &(time_s - history_s..time_s.next_up()))?;
        let health = self.health.read_view(
            &mut self.ledger,
            layout,
            locate_cycle(layout, time_s).0,
            &observation.cycles,
        )?;
        Ok(Observation { time_s, health, ..observation })
    }

    pub fn observe_mesh(
        &mut self,
        time_s: Option<f64>,
    ) -> Result<(Arc<Layout>, Observation), DashboardError> {
        self.reopen_file()
            .map_err(|error| DashboardError::Unavailable(format!("The file cannot be read: {error}.")))?;
        let (Some(first), Some(last)) = (self.ledger.find_next_cycle(0.0)?, self.ledger.find_latest_cycle()?)
        else {
            return Err(DashboardError::Unavailable("The ledger holds no cycle yet.".into()));
        };
        let (first_s, last_s, end_s) =
            (first.start_unix_s, last.start_unix_s, get_unix_time().max(last.start_unix_s));
        let is_live = time_s.is_none();
        let time_s = time_s.unwrap_or(end_s).min(end_s) + TIME_TOLERANCE_S;
        let row = self.ledger.find_cycle(time_s)?.unwrap_or(first);
        let layout = self.read_layout(&row)?;
        let [(cycle, _), (latest_cycle, _)] =
            [time_s, end_s + TIME_TOLERANCE_S].map(|time_s| locate_cycle(&layout, time_s));
        // The current cycle cannot be in the ledger until its round has ended. The previous one is shown meanwhile.
        let (first_cycle, delay) = if row.cycle == cycle || (cycle == latest_cycle && row.cycle + 1 == cycle)
        {
            (row.cycle, Delay::Recording)
        } else {
            let start_s = layout.mesh.get_policy().get_cycle_start(cycle).as_secs_f64();
            let (_, gaps) =
                list_cycles_and_gaps(&mut self.ledger, &self.registry, &(start_s..start_s + 0.5))?;
            (cycle, Delay::Gap(gaps.first().map_or(GapState::NotRecorded, |gap| gap.state)))
        };
        // A test cluster shifts its clocks by less than a period.
        let is_ahead = end_s > get_unix_time() + layout.mesh.get_policy().period.as_secs_f64();
        let delay = if is_live && is_ahead { Delay::ClockMismatch } else { delay };
        let mut observation = self.read_observation(&layout, time_s, first_cycle)?;
        if let Delay::Gap(_) = delay {
            for device in self.ledger.read_unrecorded_cycle(cycle)? {
                *observation.gap_volumes.get_or_insert_default() += device.volumes;
            }
        }
        let (interval_s, last_recorded_s) =
            (Some([first_s, end_s]), Some(last_s).filter(|last_s| *last_s < time_s));
        Ok((layout, Observation { interval_s, last_recorded_s, delay, ..observation }))
    }

    pub fn build_report(&mut self, request: &ReportRequest) -> Result<Report, DashboardError> {
        // Cycles that have not ended are not missing.
        let end_s = match self.ledger.find_latest_cycle()? {
            Some(last) => {
                let layout = self.read_layout(&last)?;
                let cycle = locate_cycle(&layout, get_unix_time()).0.max(last.cycle + 1);
                layout.mesh.get_policy().get_cycle_start(cycle).as_secs_f64()
            }
            None => 0.0,
        };
        let interval_s =
            request.interval_s.start..request.interval_s.end.min(end_s).max(request.interval_s.start);
        let (rows, mut gaps) = list_cycles_and_gaps(&mut self.ledger, &self.registry, &interval_s)?;
        // The cycles before the mesh's first round are no missed ones.
        let has_no_earlier_cycle = self.ledger.find_cycle(interval_s.start)?.is_none();
        let is_leading = |gap: &Gap| rows.first().is_none_or(|row| gap.start_unix_s < row.start_unix_s);
        if has_no_earlier_cycle
            && gaps.first().is_some_and(|gap| gap.state == GapState::NoRound && is_leading(gap))
        {
            gaps.remove(0);
        }
        let (mut report, mut gaps) = (Report::new(request, rows.len() as u64)?, gaps.into_iter().peekable());
        for row in rows.iter().map(Some).chain([None]) {
            while let Some(gap) =
                gaps.next_if(|gap| row.is_none_or(|row| gap.start_unix_s < row.start_unix_s))
            {
                let outcome =
                    if gap.state == GapState::NotRecorded { Outcome::Unknown } else { Outcome::NoRound };
                report.add_gap(gap.start_unix_s, gap.cycles.end - gap.cycles.start, outcome);
            }
            if let Some(row) = row {
                let layout = self.read_layout(row)?;
                let (Observation { cycles, delivery, .. }, unlisted_devices) =
                    self.read_figures(&layout, row.cycle)?;
                report.add_cycle(&layout, (row.cycle, false), &cycles[&row.cycle], delivery.as_ref());
                report.add_unlisted_devices(row.start_unix_s, &unlisted_devices);
            }
        }
        for (cycle, start_s) in self.ledger.list_unrecorded_cycles(&interval_s)? {
            report.add_unlisted_devices(start_s, &self.ledger.read_unrecorded_cycle(cycle)?);
        }
        Ok(report)
    }
}

#[cfg(test)]
mod tests {
    use nexmoor_plan::{Deployment, parse_workflow};

    use super::*;
    use crate::snapshot::build_snapshot;

    #[test]
    fn a_fleet_change_keeps_the_water_of_the_latest_cycle() {
        let (directory, fixture) =
            (tempfile::tempdir().unwrap(), "../nexmoor/tests/fixtures/7fad743/regions/ledger.sqlite");
        let path = directory.path().join("ledger.sqlite");
        std::fs::copy(Path::new(env!("CARGO_MANIFEST_DIR")).join(fixture), &path).unwrap();
        let mut reader = LedgerReader::open(&path, Registry::default()).unwrap();
        let row = reader.ledger.find_latest_cycle().unwrap().unwrap();
        let former_layout = reader.read_layout(&row).unwrap();
        let mut read_water = |layout: &Layout| {
            build_snapshot(layout, &reader.read_observation(layout, row.start_unix_s, 0).unwrap())["water"]
                .take()
        };
        // The next manifest keeps two of the 72 devices, and adds one.
        let workflow =
            parse_workflow("input = [{ name = 'x' }]\n[[stage]]\nname = 'mean'\nprocessor = 'mean'");
        let mut deployment = Deployment::from_edges(3, [(0, 1), (1, 2)], workflow.unwrap());
        for (device, name) in deployment.devices.iter_mut().zip(["41", "added", "2"]) {
            device.name = name.into();
        }
        let (expected, actual) =
            (read_water(&former_layout), read_water(&Layout::from_deployment(&deployment, "").unwrap()));
        assert_eq!(
            (&actual["devices"][0], &actual["devices"][2]),
            (&expected["devices"][41], &expected["devices"][2])
        );
        assert_eq!(actual["devices"].as_array().unwrap().len(), 3);
        assert!(actual["devices"][1]["amount"].is_null());
        let [expected_m3, actual_m3] =
            [expected, actual].map(|water| water["sum"]["released"].as_f64().unwrap());
        assert!(expected_m3 > 0.0 && (actual_m3 - expected_m3).abs() < 1e-9);
    }
}
