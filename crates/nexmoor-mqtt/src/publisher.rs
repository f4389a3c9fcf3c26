//! Follows the ledger, and publishes one cycle's changes at a time.

use std::collections::{BTreeSet, HashMap};
use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use nexmoor_ledger::{BilledCycle, Ledger, LedgerError, UnlistedDevice, Volumes, find_allocation_stage};
use rumqttc::MqttOptions;

use crate::broker::{Connection, build_client_options, parse_url};
use crate::cursor::{Cursor, compute_tracked_count};
use crate::messages::{Message, MessageBuilder};
use crate::{BrokerOptions, MqttError};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
const LOCK_TIMEOUT: Duration = Duration::from_secs(10);
/// The status is `overdue` this many periods after the start of the ledger's latest cycle.
const OVERDUE_PERIOD_COUNT: f64 = 3.0;

/// What to publish, and where.
pub struct PublisherOptions {
    /// The ledger, which must exist.
    pub ledger_path: PathBuf,
    /// The broker.
    pub broker: BrokerOptions,
    /// The first levels of every topic.
    pub prefix: String,
    /// The cursor file, or `None` for one beside the ledger that is specific to the broker and the prefix.
    pub cursor_path: Option<PathBuf>,
    /// Whether a new cursor starts at the ledger's first cycle instead of its latest.
    pub is_from_start: bool,
}

/// Publishes each change of a ledger at least once.
pub struct Publisher {
    ledger: Ledger,
    ledger_path: PathBuf,
    cursor: Cursor,
    cursor_path: PathBuf,
    client_options: MqttOptions,
    builder: MessageBuilder,
}

/// The state of one connection.
struct Session {
    connection: Connection,
    published_status: Option<&'static str>,
    /// The [`Ledger::read_health_revision`] that was last published, and the payload of the topic `health`.
    published_health: ((Option<i64>, Option<u64>), String),
}

/// Returns the name, the farm and the volumes of each device in `cycle`.
fn list_volumes(cycle: BilledCycle) -> Vec<UnlistedDevice> {
    let devices = cycle.devices.into_iter();
    let devices =
        devices.map(|row| UnlistedDevice { device: row.device, farm: row.farm, volumes: row.volumes });
    devices.chain(cycle.unlisted_devices).collect()
}

impl Publisher {
    /// Checks `options`, opens the ledger, and reads or creates the cursor file. It does not connect.
    pub fn open(options: PublisherOptions) -> Result<Self, MqttError> {
        let PublisherOptions { ledger_path, broker, prefix, cursor_path, is_from_start } = options;
        let endpoint = parse_url(&broker.url)?;
        let digest =
            blake3::hash(format!("{}:{}/{prefix}", endpoint.host, endpoint.port).as_bytes()).to_hex();
        let (id, builder) = (&digest[..8], MessageBuilder::new(prefix)?);
        let client_options =
            build_client_options(broker, endpoint, format!("nexmoor{id}"), builder.build_status("offline"))?;
        let ledger = Ledger::open_for_reading(&ledger_path)?;
        let cursor_path =
            cursor_path.unwrap_or_else(|| ledger_path.with_added_extension(format!("mqtt-{id}.json")));
        let cursor = match Cursor::read_file(&cursor_path)? {
            Some(cursor) => cursor,
            None if is_from_start => Cursor::default(),
            None => Cursor::skip_history(&ledger)?,
        };
        cursor.write_file(&cursor_path)?;
        Ok(Self { ledger, ledger_path, cursor, cursor_path, client_options, builder })
    }

    /// Publishes until `is_stopped` returns `true`. It reports failures to `print_notice` and retries, except that a
    /// refusal before the first successful connection is an error.
    pub fn publish_until(
        &mut self,
        is_stopped: &dyn Fn() -> bool,
        print_notice: &dyn Fn(&str),
    ) -> Result<(), MqttError> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (mut session, mut has_connected, mut last_warning) = (None, false, None);
        while !is_stopped() {
            let result = runtime.block_on(async {
                let Some(session) = &mut session else {
                    let connection = Connection::connect(&self.client_options).await?;
                    print_notice(&format!("publishing to {}; press Ctrl-C to stop", connection.address));
                    self.cursor.invalidate_retained_cycle();
                    (session, has_connected) = (
                        Some(Session {
                            connection,
                            published_status: None,
                            published_health: Default::default(),
                        }),
                        true,
                    );
                    last_warning = None;
                    return Ok(());
                };
                let result = self.publish_changes(session).await;
                // A failure of a local file must not end the connection.
                match result {
                    Ok(true) => {}
                    Ok(false) => session.connection.keep_alive(POLL_INTERVAL).await?,
                    Err(MqttError::Ledger(_) | MqttError::Cursor { .. }) => {
                        self.publish_status(session, "error").await?;
                        session.connection.keep_alive(POLL_INTERVAL).await?;
                        return result.map(drop);
                    }
                    Err(error) => return Err(error),
                }
                if last_warning.take().is_some() {
                    print_notice("publishing has resumed");
                }
                Ok(())
            });
            let Err(error) = result else { continue };
            match error {
                MqttError::Refused { .. } if !has_connected => return Err(error),
                MqttError::Refused { .. } | MqttError::Unavailable { .. } => session = None,
                _ => {}
            }
            let warning = format!("warning: {error}; retrying");
            if last_warning.as_ref() != Some(&warning) {
                print_notice(last_warning.insert(warning));
            }
            std::thread::sleep(RETRY_INTERVAL);
        }
        self.cursor.write_file(&self.cursor_path)
    }

    /// Publishes the next changed cycle, the next reports and the status. Returns whether there was a cycle or a report.
    async fn publish_changes(&mut self, session: &mut Session) -> Result<bool, MqttError> {
        self.ledger.reopen_for_reading(&self.ledger_path, LOCK_TIMEOUT)?;
        let changed_cycle = self.cursor.find_changed_cycle(&self.ledger)?;
        if let Some((cycle, revision)) = changed_cycle {
            self.publish_cycle(&mut session.connection, cycle).await?;
            self.cursor.mark_published(cycle, revision);
        }
        let changes = self.ledger.list_volume_changes(self.cursor.last_report)?;
        for (cycle, devices) in changes.devices_by_cycle {
            let messages = self.build_deliveries(cycle, devices)?;
            session.connection.publish_messages(messages).await?;
        }
        self.cursor.last_report = changes.cursor.or(self.cursor.last_report);
        if changed_cycle.is_some() {
            self.cursor.write_file(&self.cursor_path)?;
        }
        self.publish_health(session).await?;
        let status = if self.is_overdue()? { "overdue" } else { "online" };
        self.publish_status(session, status).await?;
        Ok(changed_cycle.is_some() || changes.cursor.is_some())
    }

    /// Publishes the fleet's health if it has changed, and the explanation of a newly traced cycle.
    async fn publish_health(&mut self, session: &mut Session) -> Result<(), MqttError> {
        let ((report_number, traced_cycle), mut payload) = session.published_health.clone();
        let (revision, mut messages) = (self.ledger.read_health_revision()?, Vec::new());
        if revision.0 != report_number {
            let message = self.builder.build_health(&self.ledger.read_latest_health()?);
            messages.extend(
                (std::mem::replace(&mut payload, message.payload.clone()) != message.payload)
                    .then_some(message),
            );
        }
        if let Some(cycle) = revision.1.filter(|_| revision.1 != traced_cycle) {
            messages.extend(
                self.ledger
                    .explain_cycle(cycle)?
                    .map(|explanation| self.builder.build_explanation(&explanation)),
            );
        }
        session.connection.publish_messages(messages).await?;
        session.published_health = (revision, payload);
        Ok(())
    }

    async fn publish_status(&self, session: &mut Session, status: &'static str) -> Result<(), MqttError> {
        if session.published_status.replace(status) != Some(status) {
            session.connection.publish_messages(vec![self.builder.build_status(status)]).await?;
        }
        Ok(())
    }

    fn is_overdue(&mut self) -> Result<bool, LedgerError> {
        let Some((_, cycle)) = self.cursor.retained_round else { return Ok(true) };
        let Some(row) = self.ledger.find_numbered_cycle(cycle)? else { return Ok(true) };
        let period_s = self.ledger.read_cycle_manifest(&row)?.mesh.get_policy().period.as_secs_f64();
        let now_s = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64();
        Ok(now_s > row.start_unix_s + OVERDUE_PERIOD_COUNT * period_s)
    }

    async fn publish_cycle(&mut self, connection: &mut Connection, cycle: u64) -> Result<(), MqttError> {
        let Some(row) = self.ledger.find_numbered_cycle(cycle)? else { return Ok(()) };
        let manifest = self.ledger.read_cycle_manifest(&row)?;
        let workflow = &manifest.mesh.get_manifest().workflow;
        let tracked_count = compute_tracked_count(manifest.mesh.get_policy().period);
        self.cursor.tracked_count = self.cursor.tracked_count.max(tracked_count);
        let billed_cycle = self.ledger.read_billed_cycle(workflow, cycle)?;
        let is_latest = self.cursor.retained_round.is_none_or(|(round, _)| row.round >= round);
        let topics = BTreeSet::from_iter(
            billed_cycle.devices.iter().map(|device| self.builder.build_result_topic(device)),
        );
        let results = self.builder.build_results(workflow, &billed_cycle, is_latest);
        let mut messages = Vec::new();
        if is_latest {
            // An empty payload deletes the retained result of a device that was retired, renamed or moved.
            let removed_topics = self.cursor.retained_topics.difference(&topics).cloned();
            messages.extend(removed_topics.map(|topic| Message {
                topic,
                payload: String::new(),
                is_retained: true,
            }));
        }
        if find_allocation_stage(workflow).is_some() {
            messages.extend(list_volumes(billed_cycle).iter().map(
                |UnlistedDevice { device, farm, volumes }| {
                    self.builder.build_delivery(cycle, row.start_unix_s, [device, farm], volumes)
                },
            ));
        }
        messages.extend(results);
        connection.publish_messages(messages).await?;
        if is_latest {
            (self.cursor.retained_round, self.cursor.retained_topics) = (Some((row.round, cycle)), topics);
        }
        Ok(())
    }

    /// Returns the current volumes in `cycle` of `devices`, which are pairs of a name and a farm.
    fn build_deliveries(
        &mut self,
        cycle: u64,
        devices: BTreeSet<(String, String)>,
    ) -> Result<Vec<Message>, LedgerError> {
        let (start_unix_s, rows) = match self.ledger.find_numbered_cycle(cycle)? {
            Some(row) => {
                let manifest = self.ledger.read_cycle_manifest(&row)?;
                let billed_cycle =
                    self.ledger.read_billed_cycle(&manifest.mesh.get_manifest().workflow, cycle)?;
                (row.start_unix_s, list_volumes(billed_cycle))
            }
            None if self.cursor.mark_unrecorded(cycle) => return Ok(Vec::new()),
            None => (self.ledger.compute_cycle_start(cycle)?, self.ledger.read_unrecorded_cycle(cycle)?),
        };
        let rows_by_name = HashMap::<_, _>::from_iter(rows.iter().map(|row| (&row.device, row)));
        let build_message = |(device, farm): &(String, String)| {
            let (farm, volumes) =
                rows_by_name.get(device).map_or((farm, Volumes::default()), |row| (&row.farm, row.volumes));
            self.builder.build_delivery(cycle, start_unix_s, [device, farm], &volumes)
        };
        Ok(devices.iter().map(build_message).collect())
    }
}
