//! The whole fleet's Prometheus metrics. Each scrape reads them from the ledger.

use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use axum::http::{StatusCode, header};
use axum::routing::get;
use nexmoor_core::health::LinkCondition;
use prometheus::{GaugeVec, Opts, Registry, TextEncoder};

use super::FleetHealth;
use crate::rows::format_variant;
use crate::{CycleRow, DeviceState, Ledger, LedgerError};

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

    /// `devices` has the name, the farm and the state of each device in the cycle of `row`.
    fn add_cycle(&self, row: &CycleRow, devices: &[[String; 3]]) -> prometheus::Result<()> {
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
        for device @ [.., state] in devices {
            counts.with_label_values(&[state]).inc();
            if *state != format_variant(Settled) {
                unsettled.with_label_values(device).set(1.0);
            }
        }
        Ok(())
    }

    fn add_health(&self, health: &FleetHealth) -> prometheus::Result<()> {
        let policy = health.mesh.get_policy();
        self.add_value("period_seconds", "The workflow's period", policy.period.as_secs_f64())?;
        self.add_value("deadline_seconds", "The workflow's deadline", policy.deadline.as_secs_f64())?;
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
        let faults = self.add_gauge(
            "link_fault",
            "1 for each link that is not good",
            &["node_a", "node_b", "condition"],
        )?;
        let losses = self.add_gauge("link_loss_ratio", "A link's measured loss", &["node_a", "node_b"])?;
        let delays =
            self.add_gauge("link_delay_seconds", "A link's measured one-way delay", &["node_a", "node_b"])?;
        for link in health.list_links() {
            let (ends, condition) = ([&link.node_a, &link.node_b], format_variant(link.condition));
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
        (ledger.read_latest_health()?, ledger.find_cycle(f64::MAX)?, Gauges(Registry::new()));
    let query = "SELECT device, farm, state FROM devices WHERE cycle = ?";
    let read_devices = |row: &CycleRow| {
        ledger.query_cycle_rows(query, row.cycle, |row| Ok([row.get(0)?, row.get(1)?, row.get(2)?]))
    };
    let devices = row.as_ref().map(read_devices).transpose()?.unwrap_or_default();
    let traced_cycle = ledger.read_health_revision()?.1.unwrap_or(0);
    let settling_s =
        ledger.list_settling_times(traced_cycle..traced_cycle + 1)?.pop_last().map(|(_, time_s)| time_s);
    let help = "The same for the slowest device that was asked, in the latest traced cycle, or +Inf";
    (gauges.add_health(&health))
        .and_then(|()| {
            settling_s.map_or(Ok(()), |time_s| gauges.add_value("cycle_settling_seconds", help, time_s))
        })
        .and_then(|()| row.map_or(Ok(()), |row| gauges.add_cycle(&row, &devices)))
        .and_then(|()| TextEncoder::new().encode_to_string(&gauges.0.gather()))
        .map_err(|error| LedgerError::Invalid(format!("the metrics cannot be encoded: {error}")))
}

/// Answers `GET /metrics` on `listener` from the ledger at `path`, on a thread that runs until the process ends.
pub fn serve_metrics(path: PathBuf, listener: TcpListener) -> Result<(), LedgerError> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    listener.set_nonblocking(true)?;
    let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
    // The open ledger keeps its decoded manifest from one scrape to the next.
    let ledger = Arc::new(Mutex::new(Ledger::open_for_reading(&path)?));
    let get_metrics = async move || {
        let mut ledger = ledger.lock().unwrap_or_else(PoisonError::into_inner);
        (ledger.reopen_for_reading(&path, LOCK_TIMEOUT).and_then(|()| format_metrics(&mut ledger)))
            .map(|text| ([(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)], text))
            .map_err(|error| (StatusCode::SERVICE_UNAVAILABLE, error.to_string()))
    };
    let router = axum::Router::new().route("/metrics", get(get_metrics));
    std::thread::Builder::new()
        .name("metrics".into())
        .spawn(move || runtime.block_on(axum::serve(listener, router).into_future()))?;
    Ok(())
}
