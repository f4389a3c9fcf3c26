//! Converts a stage's predicted iteration count into time and bytes on the planned links.

use nexmoor_core::Mesh;
use nexmoor_core::stage::Forecast;
use serde::Serialize;

/// The headers and the acknowledgment that go with one message.
const MESSAGE_OVERHEAD_BYTES: u32 = 40;
/// An iteration takes this many times the mean link delay plus a device's airtime. It is fitted to simulations; see
/// `journal/decisions/iteration-forecast.md`.
const ITERATION_TIME_FACTOR: f64 = 2.2;
/// A device paces its updates to what the medium carries, and an iteration takes at least this many of them. Also fitted.
const PACED_UPDATES_PER_ITERATION: f64 = 3.0;
/// A device sends to each neighbor this many times in one iteration, since it does not wait for replies. Also fitted.
const SENDS_PER_ITERATION: f64 = 2.2;
/// A stage gets a warning unless it would still settle if it took this many times the predicted time.
const TIME_MARGIN: f64 = 1.5;

/// The predicted cost of one iterative stage.
#[derive(Clone, Debug, Serialize)]
pub struct IterationPrediction {
    /// The iterations until the stage settles, or `None` if its error bound does not fall.
    pub iteration_count: Option<u64>,
    /// Whether `iteration_count` is extrapolated from a shorter run, and so is probably too low.
    pub is_extrapolated: bool,
    /// The time of one iteration.
    pub iteration_s: f64,
    /// The time after which the stage ends, settled or not.
    pub time_limit_s: f64,
    /// The time until the stage settles or ends as partial.
    pub time_s: f64,
    /// The bytes that a device with the mean number of neighbors sends in that time.
    pub sent_bytes: u64,
}

impl IterationPrediction {
    pub(super) fn from_forecast(mesh: &Mesh, forecast: &Forecast) -> Self {
        let (links, radio) = (&mesh.get_manifest().links, &mesh.get_manifest().radio);
        let mean_degree = 2.0 * links.len() as f64 / mesh.get_node_count() as f64;
        let total_delay_s = links.iter().map(|link| f64::from(link.delay_ms) / 1e3).sum::<f64>();
        let message_bytes = forecast.message_bytes + MESSAGE_OVERHEAD_BYTES;
        let airtime_s = mean_degree * radio.get_airtime(message_bytes).as_secs_f64();
        let unpaced_s =
            ITERATION_TIME_FACTOR * (total_delay_s / links.len().max(1) as f64 + airtime_s).max(1e-3);
        let send_time =
            radio.estimate_relay_time(forecast.message_bytes + radio.get_iterate_overhead_bytes());
        let iteration_s = unpaced_s.max(PACED_UPDATES_PER_ITERATION * mean_degree * send_time.as_secs_f64());
        let time_limit_s = forecast.time_limit.as_secs_f64();
        let time_s = (forecast.iteration_count * iteration_s).min(time_limit_s);
        let frame_bytes = f64::from(message_bytes + u32::from(radio.frame_overhead_bytes));
        Self {
            iteration_count: forecast.iteration_count.is_finite().then_some(forecast.iteration_count as u64),
            is_extrapolated: forecast.is_extrapolated,
            iteration_s,
            time_limit_s,
            time_s,
            sent_bytes: (SENDS_PER_ITERATION * time_s / iteration_s * mean_degree * frame_bytes) as u64,
        }
    }

    fn describe_count(&self) -> String {
        let Some(count) = self.iteration_count else { return "its error bound does not fall".into() };
        let qualifier = if self.is_extrapolated { "at least" } else { "about" };
        format!("it needs {qualifier} {count} iterations, or {:.0} s", count as f64 * self.iteration_s)
    }

    pub(super) fn format_note(&self) -> String {
        let (count, sent_kb, time_s) = (self.describe_count(), self.sent_bytes / 1000, self.time_s);
        format!(
            "on random inputs within the limits {count}; a device sends about {sent_kb} kB in {time_s:.0} s"
        )
    }

    pub(super) fn format_warning(&self, stage_name: &str) -> Option<String> {
        let verdict =
            if self.time_s < self.time_limit_s { "may not settle" } else { "is not expected to settle" };
        (TIME_MARGIN * self.time_s >= self.time_limit_s).then(|| {
            format!(
                "stage {stage_name} {verdict}: {}, and it ends after {:.0} s; choose a faster method or a longer \
                 period",
                self.describe_count(),
                self.time_limit_s
            )
        })
    }
}
