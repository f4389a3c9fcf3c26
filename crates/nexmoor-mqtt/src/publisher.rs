//! Follows the ledger, and publishes one cycle's changes at a time.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::path::PathBuf;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use nexmoor_ledger::{
    BilledCycle, CycleOutcome, Ledger, LedgerError, UnlistedDevice, Volumes, find_allocation_stage,
};
use rumqttc::MqttOptions;

use crate::broker::{Connection, build_client_options, parse_url};
use crate::cursor::{Cursor, compute_tracked_count};
use crate::messages::{Message, MessageBuilder};
use crate::size_limit::SizeLimit;
use crate::{BrokerOptions, MqttError};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
const LOCK_TIMEOUT: Duration = Duration::from_secs(10);
/// The last published cycles that are repeated if a critical path or a report changes their outcome.
const MAX_WATCHED_OUTCOME_COUNT: usize = 24;

/// What to publish, and where.
pub struct PublisherOptions {
    /// The ledger.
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
    size_limit: SizeLimit,
    /// Whether the cursor file lacks a published cycle.
    is_cursor_unsaved: bool,
    /// In the order of publication.
    outcomes: VecDeque<PublishedOutcome>,
    /// The outcome in the last explanation of each recent cycle.
    explained_outcomes: BTreeMap<u64, CycleOutcome>,
}

struct PublishedOutcome {
    cycle: u64,
    outcome: CycleOutcome,
    /// The result of [`read_outcome_revision`] from which it follows.
    revision: (Option<f64>, u64),
}

/// Returns the end of the critical path of `cycle` and the count of its reports, which can change its outcome.
fn read_outcome_revision(ledger: &Ledger, cycle: u64) -> Result<(Option<f64>, u64), LedgerError> {
    Ok((ledger.find_settling_time(cycle)?, ledger.count_report_ranges(cycle)?))
}

/// The state of one connection.
struct Session {
    connection: Connection,
    published_status: Option<&'static str>,
    /// The [`Ledger::read_health_revision`] that was last published, or `None` if a cycle has been published since.
    health_revision: Option<(Option<i64>, Option<u64>)>,
    /// The traced cycle that was last explained.
    traced_cycle: Option<u64>,
    /// The last payloads of the topics `health` and `explanation`.
    payloads: HashMap<String, String>,
}

/// Returns the name, the farm and the volumes of each device in `cycle`.
fn list_volumes(cycle: BilledCycle) -> Vec<UnlistedDevice> {
    let devices = cycle.devices.into_iter();
    let devices =
        devices.map(|row| UnlistedDevice { device: row.device, farm: row.farm, volumes: row.volumes });
    devices.chain(cycle.unlisted_devices).collect()
}

/// Prints `error` unless it is the `last_warning`.
fn print_warning(error: &MqttError, last_warning: &mut Option<String>, print_notice: &dyn Fn(&str)) {
    let warning = format!("warning: {error}; retrying");
    if last_warning.as_ref() != Some(&warning) {
        print_notice(last_warning.insert(warning));
    }
}

impl Publisher {
    /// Checks `options`, opens the ledger, and reads or creates the cursor file. It does not connect. It waits for a ledger
    /// that cannot be opened yet, tells `print_notice` why, and returns `None` if `is_stopped` ends that wait.
    pub fn open(
        options: PublisherOptions,
        is_stopped: &dyn Fn() -> bool,
        print_notice: &dyn Fn(&str),
    ) -> Result<Option<Self>, MqttError> {
        let PublisherOptions { ledger_path, broker, prefix, cursor_path, is_from_start } = options;
        let endpoint = parse_url(&broker.url)?;
        let digest =
            blake3::hash(format!("{}:{}/{prefix}", endpoint.host, endpoint.port).as_bytes()).to_hex();
        let (id, builder) = (&digest[..8], MessageBuilder::new(prefix)?);
        let client_options =
            build_client_options(broker, endpoint, format!("nexmoor{id}"), builder.build_status("offline"))?;
        let cursor_path =
            cursor_path.unwrap_or_else(|| ledger_path.with_added_extension(format!("mqtt-{id}.json")));
        let (mut stored_cursor, mut last_warning) =
            (Cursor::read_file(&cursor_path)?.or(is_from_start.then(Cursor::default)), None);
        let mut open_ledger = || -> Result<_, LedgerError> {
            let ledger = Ledger::open_for_reading(&ledger_path)?;
            Ok((stored_cursor.take().map_or_else(|| Cursor::skip_history(&ledger), Ok)?, ledger))
        };
        let (cursor, ledger) = loop {
            match open_ledger() {
                Ok(opened) => break opened,
                Err(_) if is_stopped() => return Ok(None),
                Err(error) => print_warning(&error.into(), &mut last_warning, print_notice),
            }
            std::thread::sleep(POLL_INTERVAL);
        };
        cursor.write_file(&cursor_path)?;
        let (size_limit, is_cursor_unsaved, outcomes, explained_outcomes) = Default::default();
        Ok(Some(Self {
            ledger,
            ledger_path,
            cursor,
            cursor_path,
            client_options,
            builder,
            size_limit,
            is_cursor_unsaved,
            outcomes,
            explained_outcomes,
        }))
    }

    async fn start_session(&mut self) -> Result<Session, MqttError> {
        let connection = Connection::connect(&self.client_options).await?;
        let (published_status, health_revision, traced_cycle, payloads) = Default::default();
        let mut session = Session { connection, published_status, health_revision, traced_cycle, payloads };
        if self.size_limit.start_connection() {
            // The will has already published this state.
            self.publish_status(&mut session, "offline").await?;
        }
        self.cursor.invalidate_retained_cycle();
        Ok(session)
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
                    let address = &session.insert(self.start_session().await?).connection.address;
                    print_notice(&format!("publishing to {address}; press Ctrl-C to stop"));
                    (has_connected, last_warning) = (true, None);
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
                if !self.is_cursor_unsaved && last_warning.take().is_some() {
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
            print_warning(&error, &mut last_warning, print_notice);
            self.size_limit.take_notice().iter().for_each(|notice| print_notice(notice));
            std::thread::sleep(RETRY_INTERVAL);
        }
        self.cursor.write_file(&self.cursor_path)
    }

    /// Publishes the next changed cycle, the next reports and the status. Returns whether there was a cycle or a report.
    async fn publish_changes(&mut self, session: &mut Session) -> Result<bool, MqttError> {
        self.ledger.reopen_for_reading(&self.ledger_path, LOCK_TIMEOUT)?;
        self.invalidate_changed_outcomes()?;
        self.cursor.include_later_rounds(&self.ledger)?;
        let changed_cycle = self.cursor.find_changed_cycle(&self.ledger)?;
        if let Some((cycle, revision)) = changed_cycle {
            self.publish_cycle(&mut session.connection, cycle).await?;
            self.cursor.mark_published(cycle, revision);
            (self.is_cursor_unsaved, session.health_revision) = (true, None);
        }
        let changes = self.ledger.list_volume_changes(self.cursor.last_report)?;
        for (cycle, devices) in changes.devices_by_cycle {
            let messages = self.build_deliveries(cycle, devices)?;
            session.connection.publish_messages(messages, &mut self.size_limit).await?;
        }
        self.cursor.last_report = changes.cursor.or(self.cursor.last_report);
        let saved = if self.is_cursor_unsaved { self.cursor.write_file(&self.cursor_path) } else { Ok(()) };
        self.is_cursor_unsaved = saved.is_err();
        self.publish_health(session).await?;
        let status = if saved.is_err() {
            "error"
        } else if self.is_overdue()? {
            "overdue"
        } else {
            "online"
        };
        self.publish_status(session, status).await?;
        // The caller pauses after an error, which must not slow a backlog.
        if changed_cycle.is_some() || changes.cursor.is_some() { Ok(true) } else { saved.map(|()| false) }
    }

    /// Makes each recent cycle count as changed whose outcome differs from the published one.
    fn invalidate_changed_outcomes(&mut self) -> Result<(), LedgerError> {
        for published in &mut self.outcomes {
            let revision = read_outcome_revision(&self.ledger, published.cycle)?;
            if revision != published.revision
                && let Some(row) = self.ledger.find_numbered_cycle(published.cycle)?
                && self.ledger.assess_cycle(&row)?.outcome != published.outcome
            {
                self.cursor.invalidate_cycle(published.cycle);
            }
            published.revision = revision;
        }
        Ok(())
    }

    /// Publishes what has changed of the fleet's health, and explains each cycle that is newly traced, has another outcome
    /// than in its explanation, or is the latest.
    async fn publish_health(&mut self, session: &mut Session) -> Result<(), MqttError> {
        let revision @ (report_number, traced_cycle) = self.ledger.read_health_revision()?;
        if session.health_revision == Some(revision) {
            return Ok(());
        }
        let mut messages = Vec::new();
        if report_number.is_some() {
            messages.push(self.builder.build_health(&self.ledger.read_latest_health()?));
        }
        let newly_traced_cycle = traced_cycle.filter(|_| traced_cycle != session.traced_cycle);
        let is_outdated = |published: &&PublishedOutcome| {
            self.explained_outcomes.get(&published.cycle).is_some_and(|outcome| *outcome != published.outcome)
        };
        let outdated_cycles = self.outcomes.iter().filter(is_outdated).map(|published| published.cycle);
        let mut explained_outcomes = Vec::new();
        for cycle in
            outdated_cycles.chain(newly_traced_cycle).chain(self.ledger.find_latest_explained_cycle()?)
        {
            if let Some(explanation) = self.ledger.explain_cycle(cycle)? {
                messages.push(self.builder.build_explanation(&explanation));
                explained_outcomes.push((cycle, explanation.outcome));
            }
        }
        messages.retain(|Message { topic, payload, .. }| {
            session.payloads.insert(topic.clone(), payload.clone()).as_ref() != Some(payload)
        });
        session.connection.publish_messages(messages, &mut self.size_limit).await?;
        (session.health_revision, session.traced_cycle) = (Some(revision), traced_cycle);
        for (cycle, outcome) in explained_outcomes {
            if self.explained_outcomes.len() >= self.cursor.get_max_count() {
                self.explained_outcomes.pop_first();
            }
            self.explained_outcomes.insert(cycle, outcome);
        }
        Ok(())
    }

    async fn publish_status(&mut self, session: &mut Session, status: &'static str) -> Result<(), MqttError> {
        if session.published_status.replace(status) != Some(status) {
            session
                .connection
                .publish_messages(vec![self.builder.build_status(status)], &mut self.size_limit)
                .await?;
        }
        Ok(())
    }

    fn is_overdue(&mut self) -> Result<bool, LedgerError> {
        let Some((_, cycle)) = self.cursor.retained_round else { return Ok(true) };
        let Some(row) = self.ledger.find_numbered_cycle(cycle)? else { return Ok(true) };
        let now_s = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs_f64();
        self.ledger.is_cycle_overdue(&row, now_s)
    }

    async fn publish_cycle(&mut self, connection: &mut Connection, cycle: u64) -> Result<(), MqttError> {
        let Some(row) = self.ledger.find_numbered_cycle(cycle)? else { return Ok(()) };
        let manifest = self.ledger.read_cycle_manifest(&row)?;
        let workflow = &manifest.mesh.get_manifest().workflow;
        let tracked_count = compute_tracked_count(manifest.mesh.get_policy().period);
        self.cursor.tracked_count = self.cursor.tracked_count.max(tracked_count);
        let revision = read_outcome_revision(&self.ledger, cycle)?;
        let billed_cycle = self.ledger.read_billed_cycle(workflow, cycle)?;
        let outcome = self.ledger.assess_billed_cycle(workflow, &billed_cycle)?.outcome;
        let is_latest = self.cursor.retained_round.is_none_or(|(round, _)| row.round >= round);
        let topics = BTreeSet::from_iter(
            billed_cycle.devices.iter().map(|device| self.builder.build_result_topic(device)),
        );
        let results = self.builder.build_results(workflow, &billed_cycle, outcome, is_latest);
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
        connection.publish_messages(messages, &mut self.size_limit).await?;
        self.outcomes.retain(|published| published.cycle != cycle);
        self.outcomes.drain(..self.outcomes.len().saturating_sub(MAX_WATCHED_OUTCOME_COUNT - 1));
        self.outcomes.push_back(PublishedOutcome { cycle, outcome, revision });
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
