//! The whole fleet's Prometheus metrics. Each scrape reads them from the ledger.

use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use axum::http::{StatusCode, header};
use axum::routing::get;
use nexmoor_core::health::LinkCondition;
use prometheus::{GaugeVec, Opts, Registry, TextEncoder};

use super::{CycleAssessment, CycleOutcome, FleetHealth};
use crate::rows::format_variant;
use crate::{BilledCycle, DeviceState, Ledger, LedgerError};

/// Shorter than Prometheus's default timeout of a scrape.
const LOCK_TIMEOUT: Duration = Duration::from_secs(5);

struct Gauges(Registry);

impl Gauges {
    fn add_gauge(&self, name: &str, help: &str, labels: &[&str]) -> prometheus::Result<GaugeVec> {
        let gauge = GaugeVec::new(Opts::new(name, help).namespace("nexmoor_fleet"), labels)?;
        self.0.register(Box::new(gauge.clone())).map(|()| gauge)
    }

    fn add_value(&self, name: &str, help: &str, value: f64) -> prometheus::Result<()> {
        self.add_gauge(name, help, &[]).map(|gauge| gauge.with_label_values::<&str>(&[]).set(value))
    }

    fn add_cycle(
        &self,
        BilledCycle { row, devices, .. }: &BilledCycle,
        outcome: CycleOutcome,
    ) -> prometheus::Result<()> {
        let outcomes =
            self.add_gauge("cycle_outcome", "1 for the outcome of the latest recorded cycle", &["outcome"])?;
        for other in [CycleOutcome::OnTime, CycleOutcome::Late, CycleOutcome::Untimed, CycleOutcome::Failed] {
            outcomes.with_label_values(&[format_variant(other)]).set((other == outcome).into());
        }
        self.add_value(
            "cycle_start_timestamp_seconds",
            "When the latest recorded cycle began",
            row.start_unix_s,
        )?;
        let help = "The time from its input window's end until every region had the result";
        self.add_value("cycle_duration_seconds", help, row.duration_s.unwrap_or(f64::NAN))?;
        let counts = self.add_gauge("devices", "The devices by their state in that cycle", &["state"])?;
        use DeviceState::{Absent, Excluded, Partial, Settled, Suspended};
        for state in [Settled, Partial, Absent, Suspended, Excluded] {
            counts.with_label_values(&[format_variant(state)]).set(0.0);
        }
        let labels = ["device", "farm", "state"];
        let unsettled =
            self.add_gauge("device_unsettled", "1 for each device with another state than settled", &labels)?;
        for device in devices {
            let state = format_variant(device.state);
            counts.with_label_values(&[&state]).inc();
            if device.state != Settled {
                unsettled.with_label_values(&[&device.device, &device.farm, &state]).set(1.0);
            }
        }
        Ok(())
    }

    fn add_health(&self, health: &FleetHealth) -> prometheus::Result<()> {
        let help = "The devices by their running and their staged release; both are empty without a report";
        let releases = self.add_gauge("release_devices", help, &["release", "staged_release"])?;
        for report in &health.reports {
            let labels = report
                .as_ref()
                .map(|report| [&report.release, report.staged_release.as_deref().unwrap_or("")]);
            releases.with_label_values(&labels.unwrap_or(["", ""])).inc();
        }
        let problems =
            self.add_gauge("device_problem", "1 for each problem of a device", &["device", "farm", "code"])?;
        for device in health.list_device_problems() {
            device
                .problems
                .iter()
                .for_each(|code| problems.with_label_values(&[&device.device, &device.farm, code]).set(1.0));
        }
        let counts = self.add_gauge("links", "The links by their condition", &["condition"])?;
        for condition in
            [LinkCondition::Good, LinkCondition::Interrupted, LinkCondition::Degraded, LinkCondition::Failed]
        {
            counts.with_label_values(&[format_variant(condition)]).set(0.0);
        }
        counts.with_label_values(&["unknown"]).set(0.0);
        let faults = self.add_gauge(
            "link_fault",
            "1 for each link that is not good",
            &["node_a", "node_b", "condition"],
        )?;
        let losses = self.add_gauge("link_loss_ratio", "A link's measured loss", &["node_a", "node_b"])?;
        let delays =
            self.add_gauge("link_delay_seconds", "A link's measured one-way delay", &["node_a", "node_b"])?;
        for link in health.list_links() {
            let (ends, condition) = ([&link.node_a, &link.node_b], link.format_condition());
            counts.with_label_values(&[&condition]).inc();
            if link.condition != LinkCondition::Good {
                faults.with_label_values(&[ends[0], ends[1], &condition]).set(1.0);
            }
            if let Some(measured) = link.measured {
                losses.with_label_values(&ends).set(measured.loss);
                delays.with_label_values(&ends).set(measured.delay_ms / 1e3);
            }
        }
        Ok(())
    }
}

/// Returns the metrics of the latest cycle and the latest reports in `ledger`, in Prometheus's text format.
pub fn format_metrics(ledger: &mut Ledger) -> Result<String, LedgerError> {
    let (health, row, gauges) =
        (ledger.read_latest_health()?, ledger.find_latest_cycle()?, Gauges(Registry::new()));
    let (period, mut deadline) =
        (ledger.compute_monitored_period(row.as_ref())?, health.mesh.get_policy().deadline);
    let mut latest = None;
    if let Some(row) = row {
        let manifest = ledger.read_cycle_manifest(&row)?;
        let workflow = &manifest.mesh.get_manifest().workflow;
        let cycle = ledger.read_billed_cycle(workflow, row.cycle)?;
        deadline = workflow.policy.deadline;
        latest = Some((ledger.assess_billed_cycle(workflow, &cycle)?.outcome, cycle));
    }
    let traced =
        ledger.find_latest_traced_cycle()?.map(|cycle| ledger.assess_numbered_cycle(cycle)).transpose()?;
    let add_traced_cycle = |traced: CycleAssessment| {
        let help = "The same for the slowest device that was asked, in the latest traced cycle, or +Inf";
        gauges.add_value("cycle_settling_seconds", help, traced.duration_s.unwrap_or(f64::INFINITY))?;
        let help = "1 if the latest traced cycle was late, or has no result";
        gauges.add_value("traced_cycle_late", help, traced.outcome.is_late().into())
    };
    (gauges.add_health(&health))
        .and_then(|()| {
            gauges.add_value("period_seconds", "The length of the cycles that are due", period.as_secs_f64())
        })
        .and_then(|()| {
            gauges.add_value(
                "deadline_seconds",
                "The deadline of the latest recorded cycle",
                deadline.as_secs_f64(),
            )
        })
        .and_then(|()| traced.map_or(Ok(()), add_traced_cycle))
        .and_then(|()| latest.map_or(Ok(()), |(outcome, cycle)| gauges.add_cycle(&cycle, outcome)))
        .and_then(|()| TextEncoder::new().encode_to_string(&gauges.0.gather()))
        .map_err(|error| LedgerError::Invalid(format!("the metrics cannot be encoded: {error}")))
}

/// Answers `GET /metrics` on `listener` from the ledger at `path`, on a thread that runs until the process ends.
pub fn serve_metrics(path: PathBuf, listener: TcpListener) -> Result<(), LedgerError> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    listener.set_nonblocking(true)?;
    let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
    // The open ledger keeps its decoded manifest from one scrape to the next.
    let ledger = Arc::new(Mutex::new(None::<Ledger>));
    let get_metrics = async move || {
        let mut ledger = ledger.lock().unwrap_or_else(PoisonError::into_inner);
        let opened = match &mut *ledger {
            Some(ledger) => ledger.reopen_for_reading(&path, LOCK_TIMEOUT).map(|()| ledger),
            None => Ledger::open(&path, false, LOCK_TIMEOUT).map(|opened| ledger.insert(opened)),
        };
        (opened.and_then(format_metrics))
            .map(|text| ([(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)], text))
            .map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, error.to_string()))
    };
    let router = axum::Router::new().route("/metrics", get(get_metrics));
    std::thread::Builder::new()
        .name("metrics".into())
        .spawn(move || runtime.block_on(nexmoor_agent::serve_page_routes(listener, router)))?;
    Ok(())
}
