//! The manifest in the data directory, and the switch to a newer one.
//!
//! A manifest is stored only if its stages build and its address binds, so a restart never meets a manifest that it cannot run. A
//! client's manifest runs only once it is durable. A neighbor's also runs while its write fails, since the mesh may need this device
//! as a relay; a restart then fetches it again. The directory holds at most two manifests.

use std::fs::{self, File};
use std::io::{self, Write};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use nexmoor_core::agent::{StartError, find_stored_version, should_resume_update};
use nexmoor_core::command::Assignment;
use nexmoor_core::crypto::{PublicKey, SoftwareVerifier};
use nexmoor_core::distribution::{Readiness, ReadinessError, UpdateError};
use nexmoor_core::manifest::{DecidedCouncil, DescentError, EpochRequired, SignedManifest, UnacceptedLosses};
use nexmoor_core::stage::{Algorithm, Registry};
use nexmoor_core::{Agent, AgentConfig, Instant, Manifest, Mesh, NodeId};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tracing::{error, info, warn};

use crate::archive_files::read_archived_manifest;
use crate::driver::Driver;
use crate::operator_values::list_overridden_defaults;
use crate::server::bind_links;
use crate::types::{ManifestOptions, UpdateReport};
use crate::udp::{UdpLinks, check_new_address};
use crate::verifier::SIGNATURE_CACHE_ENTRY_COUNT;
use crate::{
    AgentOptions, CachingVerifier, DeviceDirectory, DeviceIdentity, DeviceName, FileError, Hooks, NoHooks,
    ServerError, generate_secret,
};

/// The wait before a failed write of a received manifest, or the check of its address, is repeated.
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// How long an agent that cannot bind the address of its manifest listens on all addresses before it tries again.
const WILDCARD_TIMEOUT: Duration = Duration::from_secs(60);

/// A manifest that this release can run.
pub(crate) struct RunnableManifest {
    signed: Arc<SignedManifest>,
    pub mesh: Arc<Mesh>,
    stages: Arc<[Arc<dyn Algorithm>]>,
}

impl RunnableManifest {
    fn build(signed: Arc<SignedManifest>, registry: &Registry) -> Result<Self, ServerError> {
        let mesh = Arc::new(Mesh::new(signed.to_manifest()?)?);
        Ok(Self { stages: registry.build_stages(&mesh)?, signed, mesh })
    }
}

/// Why a manifest was not accepted.
#[derive(Debug, thiserror::Error)]
pub(crate) enum StoreError {
    #[error(transparent)]
    ChangedReplicas(#[from] nexmoor_core::manifest::ReplicaChangeError),
    #[error(transparent)]
    Refused(#[from] UpdateError),
    #[error(transparent)]
    Invalid(#[from] ServerError),
    #[error("the data directory cannot be written ({0})")]
    Write(#[from] io::Error),
    #[error(
        "the manifest changes a default that a value from `nexmoor set-parameter` overrides: {0}. Set the new value with \
         `nexmoor set-parameter NAME=NUMBER`, or remove the override with `nexmoor set-parameter --default NAME`, and \
         submit the manifest again"
    )]
    OverriddenDefaults(String),
    #[error("another manifest is being stored; try again")]
    Busy,
    #[error(
        "the manifest's schedule starts before the mesh can switch to it, or follows one that the mesh has not run, \
         so cycle numbers would repeat or skip; run \
         `nexmoor plan` again with --running-version {0} and a sufficient --schedule-delay. If the rest of the mesh \
         already runs this manifest, pass --renumber instead"
    )]
    LateSchedule(u32),
    #[error(
        "the manifest lacks the schedule of version {0}, so it could bind the running cycle twice; save \
         `GET /v1/archive/manifest` of an agent that runs version {0} as manifest.bin in the plan directory, and repeat \
         the change from it"
    )]
    MisdatedCycle(u32),
    #[error(
        "{0}. This agent knows no round of its own manifest; if the rest of the mesh has never run that, pass --renumber \
         instead"
    )]
    DivergedFromUndecided(DescentError),
    #[error(transparent)]
    Diverged(#[from] DescentError),
    #[error(
        "the manifest has keys that version {1} does not list, for these devices: {0}. If you have retired or replaced \
         any of them, run `nexmoor plan` without it, or with --replace for it. If only a stolen key has, pass \
         --restore-devices"
    )]
    RestoredDevices(String, u32),
    #[error(
        "the manifest does not continue version {1}, and would retire these devices of it: {0}. If you have added any \
         of them, save `GET /v1/archive/manifest` as manifest.bin in the plan directory, and rotate again. If only a \
         stolen key has, pass --restore-devices"
    )]
    OmittedDevices(String, u32),
    #[error(
        "the manifest inherits the new epoch of version {0}, which this agent has not run. Unless the rest of the mesh \
         has, it starts that epoch, and every device that will not get it must be off, or both sides may allocate the \
         quota. Make sure of that, and pass --start-epoch"
    )]
    InheritedEpoch(u32),
    #[error(
        "the rotation has not read version {0}, and lacks the lost devices of its epochs, which could bring back outdated inputs; run \
         `nexmoor rotate-key operator` again with this --agent"
    )]
    ForgottenEpoch(u32),
    #[error(
        "the rotation has not read version {0}, and lacks the lost devices of its epochs, which could bring back outdated inputs; restore \
         the former manifest.bin, and run `nexmoor rotate-key operator` again with this --agent. If only a stolen key has \
         signed that epoch, empty the data directory instead"
    )]
    ForgottenEpochInCopy(u32),
    #[error(
        "{0}. If the plan is from an older copy of the plan directory, save `GET /v1/archive/manifest` as manifest.bin \
         there instead, and repeat the change from it"
    )]
    UnacceptedLosses(#[from] UnacceptedLosses),
    #[error(transparent)]
    NotReady(#[from] ReadinessError),
    #[error(transparent)]
    EpochRequired(#[from] EpochRequired),
}

/// Refuses a `manifest` whose log migration would misread `cycle` of `earlier`.
fn check_cycle(manifest: &Manifest, earlier: &Manifest, cycle: Option<u64>) -> Result<(), StoreError> {
    let is_misdated = cycle.is_some_and(|cycle| manifest.misdates_cycle(earlier, cycle));
    (!is_misdated).then_some(()).ok_or(StoreError::MisdatedCycle(earlier.version))
}

/// What only a client's manifest must pass. A device that refused a neighbor's for these causes would be left behind.
struct SubmissionCheck {
    /// The operator's values, unless the manifest is already stored.
    commands: Option<nexmoor_core::command::CommandStatus>,
    running: Arc<Mesh>,
    schedule: Option<ScheduleCheck>,
    readiness: Option<Readiness>,
    council: Option<DecidedCouncil>,
    restores_devices: bool,
    starts_epoch: bool,
    /// Whether the running manifest is the newest one, and this device cannot show that a quorum ran it.
    may_be_stray: bool,
    /// Whether a neighbor runs another manifest with the running version.
    has_conflict: bool,
}

impl SubmissionCheck {
    /// `stored` is the manifest that `agent` has stored and does not run yet.
    fn new(
        agent: &Agent,
        now: Instant,
        signed: &SignedManifest,
        stored: Option<&Arc<Mesh>>,
        options: ManifestOptions,
    ) -> Self {
        let (running, unix_time) = (agent.get_mesh(), agent.get_mesh_time(now));
        let times = [unix_time, unix_time + agent.estimate_switch_delay(now, signed)];
        // `Agent::check_manifest` has refused any other manifest with that version.
        let is_repeated =
            stored.is_some_and(|mesh| mesh.get_manifest().version == signed.get_header().version);
        Self {
            running: running.clone(),
            commands: (!is_repeated).then(|| agent.get_command_status()),
            schedule: (!options.renumber).then(|| ScheduleCheck(running.clone(), times)),
            readiness: agent.get_readiness(now).filter(|_| !is_repeated),
            council: agent.find_decided_council(),
            restores_devices: options.restore_devices,
            starts_epoch: options.start_epoch,
            has_conflict: (running.get_peers(agent.get_node()).iter())
                .any(|neighbor| !agent.list_manifest_conflicts(neighbor.node).is_empty()),
            may_be_stray: stored.is_none()
                && agent.find_certified_version() != Some(running.get_manifest().version),
        }
    }

    /// `certified` is the latest manifest that a quorum has run, as far as this device knows.
    fn check_mesh(self, mesh: &Mesh, newest: &Mesh, certified: Option<&Manifest>) -> Result<(), StoreError> {
        let ancestor = match mesh.get_manifest().check_history(newest.get_manifest()) {
            Ok(()) => Some(newest.get_manifest()),
            Err(error) if !self.may_be_stray => return Err(error.into()),
            Err(error) if self.schedule.is_some() && !self.has_conflict => {
                return Err(StoreError::DivergedFromUndecided(error));
            }
            Err(_) => None,
        };
        let values = self.commands.iter().flat_map(|status| {
            let decided = status.values.iter().flat_map(|value| &value.assignment);
            decided.chain(status.pending.iter().map(|command| &command.assignment))
        });
        let suspended_names = Vec::from_iter(values.flat_map(|assignment| match assignment {
            Assignment::Suspension(names) => names.clone(),
            Assignment::Parameter(..) => Vec::new(),
        }));
        // A repeated submission has passed before.
        for earlier in certified.into_iter().chain(ancestor).filter(|_| self.commands.is_some()) {
            mesh.get_manifest().check_losses(earlier, &suspended_names)?;
        }
        let restored = mesh.get_manifest().list_restored_devices(newest.get_manifest());
        let omitted = mesh.get_manifest().list_omitted_devices(newest.get_manifest());
        let format_names = |mesh: &Mesh, nodes: &Vec<_>| {
            Vec::from_iter(DeviceName::from_nodes(mesh, nodes).iter().map(ToString::to_string)).join(" ")
        };
        let version = newest.get_manifest().version;
        if !restored.is_empty() && !self.restores_devices {
            return Err(StoreError::RestoredDevices(format_names(mesh, &restored), version));
        }
        if !omitted.is_empty() && !self.restores_devices {
            return Err(StoreError::OmittedDevices(format_names(newest, &omitted), version));
        }
        if mesh.get_manifest().forgets_lost_devices(self.running.get_manifest()) {
            return Err(StoreError::ForgottenEpoch(self.running.get_manifest().version));
        }
        // Only the command that planned the epoch tells the operator to stop the other devices.
        let [epoch_version, known_epoch_version] = [mesh, newest]
            .map(|mesh| mesh.get_manifest().lineage.epoch.map_or(0, |epoch| epoch.first_version));
        if epoch_version > known_epoch_version
            && epoch_version < mesh.get_manifest().version
            && !self.starts_epoch
        {
            return Err(StoreError::InheritedEpoch(epoch_version));
        }
        self.council.map(|council| council.check_retirements(mesh.get_manifest())).transpose()?;
        let running = self.running.get_manifest();
        let overrides = self
            .commands
            .iter()
            .flat_map(|status| list_overridden_defaults(status, running, mesh.get_manifest()));
        if let overrides @ [_, ..] = &Vec::from_iter(overrides)[..] {
            return Err(StoreError::OverriddenDefaults(overrides.join(", and ")));
        }
        self.schedule.map(|check| check.check_mesh(mesh)).transpose()?;
        self.readiness.map(|readiness| readiness.check_mesh(mesh)).transpose()?;
        // A thief of the former operator key may have planned `running`.
        let planned = mesh.get_manifest();
        if self.commands.is_some() && planned.get_generation() == running.get_generation() {
            for earlier in certified.into_iter().chain(ancestor) {
                planned.check_consent(earlier, planned.list_omitted_overrides(earlier))?;
            }
        }
        Ok(())
    }
}

/// Returns the check that a manifest must pass before `agent` stores it. `submission` is set for a client's manifest.
fn prepare_check(
    agent: &Agent,
    now: Instant,
    stored: Option<&Arc<Mesh>>,
    submission: Option<SubmissionCheck>,
) -> impl FnOnce(&Mesh) -> Result<(), StoreError> + use<> {
    let (running, certified_version) = (agent.get_mesh().clone(), agent.find_certified_version());
    // Any later manifest may itself be the stray one, which the mesh's next plan must replace.
    let certified = std::iter::once(agent.get_signed_manifest())
        .chain(agent.list_former_manifests())
        .find(|manifest| Some(manifest.get_header().version) == certified_version)
        .cloned();
    let cycle = agent
        .find_bound_cycle(now)
        .or_else(|| agent.find_bindable_cycle(now).filter(|_| submission.is_some()));
    let newest = stored.unwrap_or(&running).clone();
    // A device out of contact may have missed such a change by an earlier release. A thief may have signed `running`
    // if the operator key is a later one.
    let checks_replicas = submission.is_some() && agent.get_status(now).is_in_contact;
    move |mesh| {
        let (planned, current) = (mesh.get_manifest(), running.get_manifest());
        planned.check_descent(newest.get_manifest())?;
        if checks_replicas && planned.get_generation() == current.get_generation() {
            planned.check_acknowledgment_rule(current)?;
        }
        let certified =
            certified.map(|signed| signed.to_manifest()).transpose().map_err(ServerError::from)?;
        certified.as_ref().map(|earlier| planned.check_history(earlier)).transpose()?;
        submission.map(|check| check.check_mesh(mesh, &newest, certified.as_ref())).transpose()?;
        check_cycle(planned, current, cycle)
    }
}

/// Applies the checks of `PUT /v1/manifest` to `signed` and its `mesh`, for a driver that stores manifests itself.
/// `stored` is the manifest that `agent` has stored and does not run yet. An error is the message for the operator.
pub fn check_submission(
    agent: &Agent,
    now: Instant,
    (signed, mesh): (&SignedManifest, &Mesh),
    stored: Option<&Arc<Mesh>>,
    options: ManifestOptions,
) -> Result<(), String> {
    if !agent.check_manifest(signed.get_header()).map_err(|error| error.to_string())? {
        return Ok(());
    }
    let submission = SubmissionCheck::new(agent, now, signed, stored, options);
    prepare_check(agent, now, stored, Some(submission))(mesh).map_err(|error| error.to_string())
}

/// A running mesh, and the Unix times at which a client submitted its next manifest and at which it will have switched.
struct ScheduleCheck(Arc<Mesh>, [Duration; 2]);

impl ScheduleCheck {
    /// Refuses `mesh` unless it has the running mesh's cycles until the switch, and until its own schedule starts.
    fn check_mesh(self, mesh: &Mesh) -> Result<(), StoreError> {
        let Self(running, times) = self;
        let is_same = times.iter().all(|time| running.get_policy().has_same_cycle(mesh.get_policy(), *time));
        let version = running.get_manifest().version;
        // A plan continues the previous one, which the mesh may never have run.
        let is_continued = mesh.get_policy().get_segment(u64::MAX).manifest_version <= version
            || mesh.get_policy().is_continuation_of(running.get_policy());
        (is_same && is_continued).then_some(()).ok_or(StoreError::LateSchedule(version))
    }
}

type Reply = oneshot::Sender<Result<(), StoreError>>;

pub(crate) enum StoreOutcome {
    Checked {
        signed: Arc<SignedManifest>,
        /// With the result of its write, which has succeeded for a client's manifest.
        result: Result<(RunnableManifest, io::Result<()>), StoreError>,
        /// `None` for a manifest from the neighbors.
        reply: Option<Reply>,
    },
    /// The result of a repeated write of [`Fleet::unwritten`].
    Rewritten(io::Result<()>),
}

/// The latest accepted manifest, if its write has failed.
struct UnwrittenManifest {
    signed: Arc<SignedManifest>,
    /// The error of the first write.
    cause: String,
    retry_time: Instant,
}

pub(crate) struct Fleet {
    identity: DeviceIdentity,
    registry: Registry,
    /// The data directory, whose manifest has the same name and format as that of the device directory.
    directory: DeviceDirectory,
    udp_address: Option<String>,
    /// The bound address, if it is the one in the manifest.
    pub bound_address: Option<SocketAddr>,
    /// Until when the socket has the wildcard address in place of the one in the manifest.
    wildcard_end: Option<Instant>,
    /// Holds at most one task, so that an older manifest never overwrites a newer one.
    writes: JoinSet<StoreOutcome>,
    stored: Option<RunnableManifest>,
    unwritten: Option<UnwrittenManifest>,
    /// The version of a received manifest that was not stored, and the cause.
    failure: Option<(u32, String)>,
    /// A received manifest that waits for the end of a bound cycle. Waiting in `writes` would block a client's correction.
    deferred: Option<Arc<SignedManifest>>,
}

fn write_manifest(directory: &DeviceDirectory, signed: &SignedManifest) -> io::Result<()> {
    // A constant name keeps interrupted writes from accumulating.
    let temporary_path = directory.get_path().join("manifest.new");
    let write_file = || {
        let mut file = File::create(&temporary_path)?;
        file.write_all(signed.get_bytes())?;
        file.sync_all()?;
        fs::rename(&temporary_path, directory.get_manifest_path())?;
        File::open(directory.get_path())?.sync_all()
    };
    write_file().inspect_err(|_| drop(fs::remove_file(&temporary_path)))
}

/// Refuses a `mesh` that gives the device with `key` another address than `running`, unless it can bind that. A device
/// that had stored it would exit, and so never get the corrected plan.
fn check_address(
    mesh: &Mesh,
    running: &Mesh,
    key: &PublicKey,
    bound_address: SocketAddr,
) -> Result<(), ServerError> {
    let Some(node) = mesh.find_node(key) else { return Ok(()) };
    let address = NoHooks
        .get_address(mesh, node)
        .ok_or_else(|| ServerError::MissingAddress(DeviceName::from_node(mesh, node).0))?;
    if running.find_node(key).and_then(|node| NoHooks.get_address(running, node)).as_ref() == Some(&address) {
        return Ok(());
    }
    check_new_address(&address, bound_address).map_err(|cause| ServerError::Bind {
        socket: "UDP socket",
        address,
        cause,
    })
}

impl Fleet {
    pub fn new(options: &AgentOptions, identity: DeviceIdentity, registry: &Registry) -> Self {
        Self {
            identity,
            registry: registry.clone(),
            directory: DeviceDirectory::new(&options.data_directory),
            udp_address: options.udp_address.clone(),
            bound_address: None,
            wildcard_end: None,
            writes: JoinSet::new(),
            stored: None,
            unwritten: None,
            failure: None,
            deferred: None,
        }
    }

    pub fn get_recovery_key(&self) -> PublicKey {
        self.identity.recovery_key
    }

    /// Returns the mesh of the manifest that is stored and not yet running.
    pub fn get_pending_mesh(&self) -> Option<&Mesh> {
        self.stored.as_ref().map(|manifest| &*manifest.mesh)
    }

    /// Returns why the newest manifest is only in memory, if it is.
    pub fn get_write_error(&self) -> Option<String> {
        self.unwritten.as_ref().map(|unwritten| unwritten.cause.clone())
    }

    /// Returns the newer of the installed and the stored manifest, and the damage if one of the two is unreadable.
    pub fn read_newest_manifest(
        &self,
        installed: &DeviceDirectory,
    ) -> Result<(RunnableManifest, Option<String>), ServerError> {
        let key = &self.identity.recovery_key;
        let (mut newest, mut path, mut damage) = match installed.read_signed_manifest(key) {
            Ok(signed) => (signed, installed.get_manifest_path(), None),
            Err(error) => {
                let damage = format!("{error}, so the manifest in the data directory runs");
                let stored = self.directory.read_signed_manifest(key).map_err(|_| error)?;
                (stored, self.directory.get_manifest_path(), Some(damage))
            }
        };
        if self.directory.get_manifest_path().exists() {
            match self.directory.read_signed_manifest(&self.identity.recovery_key) {
                Ok(stored) if stored.get_header().version > newest.get_header().version => {
                    (newest, path) = (stored, self.directory.get_manifest_path());
                }
                Ok(stored) if stored.get_header().version < newest.get_header().version => {
                    let descent = newest.to_manifest()?.check_descent(&stored.to_manifest()?);
                    descent.map_err(|error| FileError::new(&path, error))?;
                }
                Ok(stored) if stored.get_header().root != newest.get_header().root => {
                    let error = StartError::ConflictingManifest(stored.get_header().version);
                    return Err(FileError::new(&path, error).into());
                }
                Ok(_) => {}
                Err(error) => {
                    damage = Some(format!("{error}, so the manifest is fetched from the neighbors"))
                }
            }
        }
        let manifest = RunnableManifest::build(Arc::new(newest), &self.registry);
        Ok((manifest.map_err(|error| FileError::new(&path, error))?, damage))
    }

    /// Returns whether a manifest has reached this device after its installation, and so has passed [`check_address`].
    fn has_checked_address(&self) -> bool {
        self.unwritten.is_some() || self.directory.read_signed_manifest(&self.identity.recovery_key).is_ok()
    }

    /// Binds the socket for `mesh`, or else listens on all addresses, so that the neighbors can offer a manifest with another
    /// address. The host may have lost the address since its check, or have had a new one since its installation.
    pub fn bind_socket(
        &mut self,
        hooks: &dyn Hooks,
        (mesh, node): (&Mesh, NodeId),
        now: Instant,
    ) -> Result<UdpLinks, ServerError> {
        let result = bind_links(self.udp_address.clone(), hooks, mesh, node);
        self.wildcard_end = None;
        if let Err(error @ ServerError::Bind { address, cause, .. }) = &result
            && self.udp_address.is_none()
            && (cause.kind() == io::ErrorKind::AddrNotAvailable || self.has_checked_address())
            && let Ok(address) = address.parse::<SocketAddr>()
            && let ip = if address.is_ipv4() {
                IpAddr::from(Ipv4Addr::UNSPECIFIED)
            } else {
                Ipv6Addr::UNSPECIFIED.into()
            }
            // Another agent on this host may have that port. Neighbors reply to the source of a handshake.
            && let Some(links) = [address.port(), 0].into_iter().find_map(|port| UdpLinks::bind(&SocketAddr::new(ip, port).to_string()).ok())
        {
            warn!(%error, "the agent listens on all addresses, and tries again in {WILDCARD_TIMEOUT:?}");
            self.wildcard_end = Some(now + WILDCARD_TIMEOUT);
            return Ok(links);
        }
        result
    }

    /// Returns the manifest under which `stored_state` was written, if the agent must run that until it switches to `newest`.
    pub fn find_resumed_manifest(
        &self,
        installed: &DeviceDirectory,
        stored_state: &[u8],
        newest: &RunnableManifest,
        unix_time: Duration,
    ) -> Option<RunnableManifest> {
        let (key, next) = (self.identity.recovery_key, newest.mesh.get_manifest());
        let version = find_stored_version(stored_state).filter(|version| *version < next.version)?;
        let signed = [installed, &self.directory]
            .into_iter()
            .filter_map(|directory| directory.read_signed_manifest(&key).ok())
            .find(|signed| signed.get_header().version == version)
            .or_else(|| read_archived_manifest(self.directory.get_path().into(), key, version))?;
        let previous = RunnableManifest::build(Arc::new(signed), &self.registry).ok()?;
        should_resume_update(stored_state, &previous.mesh, next, unix_time).then_some(previous)
    }

    /// Schedules the switch of a starting `agent` to `newest`, which is on the disk.
    pub fn resume_update(&mut self, agent: &mut Agent, newest: RunnableManifest) -> Result<(), FileError> {
        let result = agent.resume_update(Instant(0), newest.signed.clone());
        self.stored = Some(newest);
        result.map_err(|error| FileError::new(&self.directory.get_manifest_path(), error))
    }

    /// Refuses a manifest that was copied into `installed`, if it would misread the latest log on the disk of `agent`. It
    /// must be called before the first write, after which the former manifest could not use that state.
    pub fn check_copied_manifest(
        &self,
        agent: &Agent,
        installed: &DeviceDirectory,
        unix_time: Duration,
    ) -> Result<(), ServerError> {
        let (manifest, key) = (agent.get_mesh().get_manifest(), self.identity.recovery_key);
        let Some(version) = agent.find_certified_version().filter(|version| *version < manifest.version)
        else {
            return Ok(());
        };
        let earlier = match self.directory.read_signed_manifest(&key).ok() {
            Some(stored) if stored.get_header().version == manifest.version => None,
            Some(stored) if stored.get_header().version == version => Some(stored),
            stored => read_archived_manifest(self.directory.get_path().into(), key, version).or(stored),
        };
        let Some(earlier) = earlier.map(|signed| signed.to_manifest()).transpose()? else { return Ok(()) };
        let cycle = agent.find_earlier_binding_cycle().filter(|cycle| {
            earlier.version == version && *cycle >= earlier.workflow.policy.locate_cycle(unix_time).0
        });
        let history = manifest.check_history(&earlier).map_err(StoreError::from);
        let result = match manifest.forgets_lost_devices(&earlier) {
            true => Err(StoreError::ForgottenEpochInCopy(earlier.version)),
            false => history.and(check_cycle(manifest, &earlier, cycle)),
        };
        Ok(result.map_err(|error| FileError::new(&installed.get_manifest_path(), error))?)
    }

    /// Returns the configuration of an agent without stored state, or an error if `manifest` retires this device.
    pub fn build_config(&self, manifest: RunnableManifest) -> Result<AgentConfig, ServerError> {
        let RunnableManifest { signed, mesh, stages } = manifest;
        let DeviceIdentity { name, keys, .. } = self.identity.clone();
        let Some(node) = mesh.find_node(keys.to_signing_key().verifying_key().as_bytes()) else {
            let version = signed.get_header().version;
            let is_listed = mesh.get_manifest().devices.iter().any(|device| device.name == name);
            return Err(if is_listed {
                ServerError::Replaced { name, version }
            } else {
                ServerError::Retired { name, version }
            });
        };
        let seed = generate_secret()?;
        let verifier = Arc::new(CachingVerifier::new(SoftwareVerifier, SIGNATURE_CACHE_ENTRY_COUNT));
        Ok(AgentConfig {
            mesh,
            signed_manifest: signed,
            stages,
            registry: self.registry.clone(),
            node,
            keys,
            stored_state: None,
            uptime: crate::uptime::read_uptime(),
            seed,
            verifier,
        })
    }

    /// Builds and writes `signed` on another thread, after `delay`, if it continues the stored manifest, or else that of `agent`.
    fn start_write(
        &mut self,
        agent: &Agent,
        now: Instant,
        signed: Arc<SignedManifest>,
        reply: Option<Reply>,
        check: Option<SubmissionCheck>,
        delay: Duration,
    ) {
        let (registry, directory, input) = (self.registry.clone(), self.directory.clone(), signed.clone());
        let check_mesh = prepare_check(agent, now, self.stored.as_ref().map(|stored| &stored.mesh), check);
        let key = self.identity.keys.to_signing_key().verifying_key().to_bytes();
        let (running, bound_address) = (agent.get_mesh().clone(), self.bound_address);
        let is_submitted = reply.is_some();
        let store_manifest = move || {
            let manifest = RunnableManifest::build(input, &registry)?;
            check_mesh(&manifest.mesh)?;
            bound_address.map(|bound| check_address(&manifest.mesh, &running, &key, bound)).transpose()?;
            match write_manifest(&directory, &manifest.signed) {
                Err(error) if is_submitted => Err(error.into()),
                write_result => Ok((manifest, write_result)),
            }
        };
        self.writes.spawn(async move {
            tokio::time::sleep(delay).await;
            let result = tokio::task::spawn_blocking(store_manifest).await;
            let result = result.unwrap_or_else(|error| Err(ServerError::System(error.into()).into()));
            StoreOutcome::Checked { signed, result, reply }
        });
    }

    pub fn poll_outcome(&mut self, context: &mut Context<'_>) -> Option<StoreOutcome> {
        match self.writes.poll_join_next(context) {
            Poll::Ready(Some(Ok(outcome))) => Some(outcome),
            _ => None,
        }
    }
}

impl Driver {
    /// Stores a client's manifest, and returns a receiver for the outcome.
    pub fn submit_manifest(
        &mut self,
        signed: SignedManifest,
        options: ManifestOptions,
    ) -> oneshot::Receiver<Result<(), StoreError>> {
        let (reply, receiver) = oneshot::channel();
        match self.agent.check_manifest(signed.get_header()) {
            Ok(true) if self.fleet.writes.is_empty() => {
                let stored = self.fleet.stored.as_ref().map(|stored| &stored.mesh);
                let check = SubmissionCheck::new(&self.agent, self.get_now(), &signed, stored, options);
                self.fleet.start_write(
                    &self.agent,
                    self.get_now(),
                    Arc::new(signed),
                    Some(reply),
                    Some(check),
                    Duration::ZERO,
                );
            }
            Ok(true) => drop(reply.send(Err(StoreError::Busy))),
            // The running manifest is not durable, and its write is repeated anyway.
            Ok(false) if let Some(unwritten) = &self.fleet.unwritten => {
                drop(reply.send(Err(io::Error::other(unwritten.cause.clone()).into())))
            }
            _ => {
                let result = self.agent.accept_manifest(self.get_now(), Arc::new(signed));
                drop(reply.send(result.map_err(Into::into)));
            }
        }
        receiver
    }

    pub fn store_received_manifest(&mut self) {
        if !self.fleet.writes.is_empty() {
            return;
        }
        let now = self.get_now();
        if let Some(signed) = self.agent.poll_manifest() {
            self.fleet.start_write(&self.agent, now, signed, None, None, Duration::ZERO);
        } else if let Some(signed) =
            self.fleet.deferred.take_if(|_| self.agent.find_bound_cycle(now).is_none())
            && matches!(self.agent.check_manifest(signed.get_header()), Ok(true))
        {
            // The next cycle must not be bound during the write.
            self.agent.abandon_council(now, signed.get_header());
            self.fleet.start_write(&self.agent, now, signed, None, None, Duration::ZERO);
        } else if let Some(UnwrittenManifest { signed, retry_time, .. }) = &mut self.fleet.unwritten
            && *retry_time <= now
        {
            *retry_time = now + RETRY_INTERVAL;
            let (directory, signed) = (self.fleet.directory.clone(), signed.clone());
            self.fleet
                .writes
                .spawn_blocking(move || StoreOutcome::Rewritten(write_manifest(&directory, &signed)));
        }
    }

    pub fn handle_store_outcome(&mut self, outcome: StoreOutcome) {
        let (signed, result, reply) = match outcome {
            StoreOutcome::Checked { signed, result, reply } => (signed, result, reply),
            StoreOutcome::Rewritten(result) => return drop(self.fleet.unwritten.take_if(|_| result.is_ok())),
        };
        let version = signed.get_header().version;
        let result = result.and_then(|(manifest, write_result)| {
            self.agent.accept_manifest(self.get_now(), signed.clone())?;
            (self.fleet.stored, self.fleet.failure) = (Some(manifest), None);
            self.fleet.unwritten = write_result.as_ref().err().map(|cause| UnwrittenManifest {
                signed: signed.clone(),
                cause: cause.to_string(),
                retry_time: self.get_now() + RETRY_INTERVAL,
            });
            match write_result {
                Ok(()) => info!(version, "manifest stored"),
                Err(cause) => {
                    error!(version, %cause, "the manifest cannot be stored, so a restart fetches it again")
                }
            }
            Ok(())
        });
        match (result, reply) {
            (result, Some(reply)) => drop(reply.send(result)),
            (Ok(()) | Err(StoreError::Refused(_)), None) => {}
            (Err(cause), None) => {
                let failure = Some((version, cause.to_string()));
                if self.fleet.failure != failure {
                    error!(version, %cause, "the received manifest cannot take effect");
                    self.fleet.failure = failure;
                }
                if matches!(cause, StoreError::MisdatedCycle(_)) {
                    self.fleet.deferred = Some(signed.clone());
                }
                if matches!(cause, StoreError::Diverged(_)) {
                    self.agent.refuse_manifest(self.get_now(), signed.get_header());
                }
                if matches!(cause, StoreError::Invalid(ServerError::Bind { .. }))
                    && self.agent.check_manifest(signed.get_header()).is_ok()
                {
                    self.fleet.start_write(&self.agent, self.get_now(), signed, None, None, RETRY_INTERVAL);
                }
            }
        }
    }

    fn rebind_links(&mut self, mesh: &Mesh, node: NodeId) -> Result<(), ServerError> {
        // The new address may overlap the old one, so the old socket is closed first.
        self.links.close_socket();
        let now = self.get_now();
        self.links = self.fleet.bind_socket(&*self.hooks, (mesh, node), now)?;
        self.fleet.bound_address = self.fleet.bound_address.and(Some(self.links.get_local_address()));
        Ok(())
    }

    /// Gives up the wildcard address of [`Fleet::bind_socket`] once the running manifest's address binds, unless a newer one is
    /// on its way. It is an error if the host still lacks the address of the installed manifest, which no agent has checked.
    pub fn expire_wildcard_address(&mut self, now: Instant) -> Result<(), ServerError> {
        if self.fleet.wildcard_end.is_none_or(|end| now < end) || self.agent.get_update_status().is_some() {
            return Ok(());
        }
        let (mesh, node) = (self.agent.get_mesh().clone(), self.get_node());
        let address = self.hooks.get_address(&mesh, node).unwrap_or_default();
        match check_new_address(&address, self.links.get_local_address()) {
            Ok(()) => {
                self.rebind_links(&mesh, node)?;
                self.update_neighbors();
                self.add_former_addresses();
            }
            Err(_) if self.fleet.has_checked_address() => {
                self.fleet.wildcard_end = Some(now + WILDCARD_TIMEOUT)
            }
            Err(cause) => return Err(ServerError::Bind { socket: "UDP socket", address, cause }),
        }
        Ok(())
    }

    /// Replaces the agent with one that runs the stored manifest. It is an error if that retires this device.
    pub fn activate_manifest(&mut self) -> Result<(), ServerError> {
        let manifest = self.fleet.stored.take().ok_or(ServerError::StorageThread)?;
        let config = self.fleet.build_config(manifest)?;
        let (mesh, node) = (config.mesh.clone(), config.node);
        let address = self.hooks.get_address(&mesh, node);
        if self.fleet.udp_address.is_none()
            && address != self.hooks.get_address(self.get_mesh(), self.get_node())
        {
            self.rebind_links(&mesh, node)?;
        }
        self.agent.activate_manifest(config, self.get_now(), self.hooks.get_unix_time())?;
        self.hooks.configure_agent(&mut self.agent, &mesh, node);
        self.update_neighbors();
        self.add_former_addresses();
        // Dropping the senders wakes the readers, which subscribe again under the new ids.
        self.tag_watchers = Default::default();
        info!(version = mesh.get_manifest().version, "manifest activated");
        Ok(())
    }

    pub fn report_update(&self) -> Option<UpdateReport> {
        let status = self.agent.get_update_status()?;
        let failure = self.fleet.failure.as_ref().filter(|(version, _)| *version == status.version);
        Some(UpdateReport {
            version: status.version,
            held_chunk_count: status.held_chunk_count,
            chunk_count: status.chunk_count,
            activation_in_s: status.activation_time.map(|time| (time - self.get_now()).as_secs_f64()),
            error: failure.map(|(_, cause)| cause.clone()),
        })
    }
}
