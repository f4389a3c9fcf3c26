//! What the first decision under a manifest takes over from the earlier logs. Every id is one of the running manifest.

use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::{
    Ballot, Certificate, InputClock, NodeSet, OperatorValues, Proposal, RoundHeader, Signable, Signed,
    Statement, UsedCycles,
};
use crate::command::VersionedParameter;
use crate::crypto::Digest;
use crate::manifest::{Committee, KeyPrefix, get_log_version};
use crate::table::Table;
use crate::{Mesh, NodeId, Round, ZoneId};

/// A committee of an earlier log.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct FormerCommittee {
    /// The members that are neither retired nor lost.
    pub members: NodeSet,
    /// [`Committee::quorum`] of the whole committee.
    pub quorum: u8,
    /// [`Committee::get_spare_count`] of the whole committee.
    pub spare_count: u8,
}

impl From<&Committee> for FormerCommittee {
    fn from(committee: &Committee) -> Self {
        let members = committee.members.iter().copied().collect();
        Self { members, quorum: committee.quorum, spare_count: committee.get_spare_count() as u8 }
    }
}

/// Where an earlier log keeps some entries.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Source {
    /// In the [`CarriedTable`] with `id`, which some of `site_members` store.
    Table { id: Digest, site_members: NodeSet },
    /// At a quorum of replicas of state format 2, whose term began with `first_round`.
    Replicas { first_round: Round, committee: FormerCommittee },
    /// Nowhere: the entries are unknown.
    Unknown,
    /// It has no entries, and says that the stages' state in some table lacks this binding round.
    UnsavedState(Round),
}

/// The state of an earlier log after one proposal.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Checkpoint {
    /// [`Proposal::round`].
    pub round: Round,
    /// Devices, and the source of their entries. A device that is not listed has an empty entry.
    pub sources: Vec<(NodeSet, Source)>,
    /// [`Proposal::used_cycles`].
    pub used_cycles: UsedCycles,
    /// [`Proposal::operator_values`].
    pub operator_values: OperatorValues,
}

/// The round and the digest of a [`Checkpoint`].
pub type CheckpointId = (Round, Digest);

impl Checkpoint {
    /// Returns the id by which reports name the checkpoint.
    pub fn compute_id(&self) -> CheckpointId {
        (self.round, Digest::compute("checkpoint", self))
    }

    /// Returns whether named tables have every entry, and the state after the latest binding round.
    pub(crate) fn has_all_tables(&self) -> bool {
        self.sources.iter().all(|(_, source)| matches!(source, Source::Table { .. }))
    }
}

/// A table of an earlier log, with what gives its positions and values a meaning under any manifest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CarriedTable {
    /// The names of the values of each input.
    pub fields: Vec<String>,
    /// The key of each entry's device.
    pub keys: Vec<KeyPrefix>,
    /// The table.
    pub table: Arc<Table>,
}

impl CarriedTable {
    /// Returns the id of the carried table with these `fields` and `keys` whose table has the digest `table`.
    pub fn compute_id(fields: &[String], keys: &[KeyPrefix], table: Digest) -> Digest {
        Digest::compute("carried table", &(fields, keys, table))
    }

    /// Returns the id.
    pub fn get_id(&self) -> Digest {
        Self::compute_id(&self.fields, &self.keys, self.table.get_digest())
    }
}

/// The binding rounds that a region's state includes. A later version includes those of every earlier one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StateVersion {
    /// The manifest version of the state's log.
    pub log_version: u32,
    /// [`StateHeader::round`](super::StateHeader::round).
    pub round: Round,
    /// False if the state includes `round` without that round's iterations and optional stages, which no decision has abandoned.
    pub has_iterations: bool,
}

impl StateVersion {
    /// Added to a binding round, it is the id of the state that includes that round without its iterations. No decision
    /// names such an id, so only a log migration reads that state.
    pub(crate) const WITHOUT_ITERATIONS: u64 = 1 << 63;

    /// Returns the version of the state with the id `state_id` in the log of `log_version`.
    pub(crate) fn from_state_id(log_version: u32, state_id: Round) -> Self {
        let round = Round(state_id.0 % Self::WITHOUT_ITERATIONS);
        Self { log_version, round, has_iterations: round == state_id }
    }

    /// Returns the earliest version that includes the binding `round`.
    pub(crate) fn from_binding_round(round: Round) -> Self {
        Self { log_version: get_log_version(round) as u32, round, has_iterations: false }
    }
}

/// The state of one earlier region on a reporter's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HeldState {
    /// The binding rounds that it includes.
    pub version: StateVersion,
    /// The region, by its id in the earlier manifest.
    pub region: ZoneId,
    /// The id of the [`CarriedTable`] that has this state and no entry.
    pub id: Digest,
}

/// A binding round of an earlier log. Its ids are those of that log's manifest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BindingRound {
    /// The digest of that manifest.
    pub manifest: Digest,
    /// What the stages have read, besides the tables.
    pub header: Arc<RoundHeader>,
}

impl BindingRound {
    /// Returns whether `mesh` has the round's manifest, every id fits it, and every number is one that a round can have.
    pub(crate) fn is_well_formed(&self, mesh: &Mesh) -> bool {
        let (header, policy) = (&self.header, mesh.get_policy());
        self.manifest == mesh.get_digest()
            && header.membership.is_within(mesh)
            && header.parameters.iter().filter_map(|parameter| parameter.get_value()).all(f64::is_finite)
            && header
                .binding_cycle
                .is_some_and(|cycle| policy.locate_cycle(policy.get_cycle_start(cycle)).0 == cycle)
    }
}

/// A [`CarriedTable`] in a message. A few bytes can stand for many entries, so only a device that needs it decodes it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EncodedCarriedTable {
    fields: Vec<String>,
    keys: Vec<KeyPrefix>,
    entries: Vec<u8>,
}

impl EncodedCarriedTable {
    /// Encodes `carried`.
    pub fn new(carried: &CarriedTable) -> Self {
        Self {
            fields: carried.fields.clone(),
            keys: carried.keys.clone(),
            entries: carried.table.encode_entries(),
        }
    }

    /// Returns the table, which has one entry for each key.
    pub fn decode_table(&self) -> Option<CarriedTable> {
        let table = Table::decode_entries(self.keys.len(), &self.entries)?;
        Some(CarriedTable { fields: self.fields.clone(), keys: self.keys.clone(), table: Arc::new(table) })
    }
}

/// What one disk holds of the earlier logs, in which its device votes no more.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Report {
    /// The device.
    pub node: NodeId,
    /// The first round from which the disk has all that the device signed, or `None` if it is empty.
    pub complete_from: Option<Round>,
    /// The round after the latest decision on the disk.
    pub next_round: Round,
    /// The councils that may decide that round or a later one.
    pub councils: Vec<FormerCommittee>,
    /// The latest checkpoint that the device has locked or knows to be decided.
    pub latest: Option<CheckpointId>,
    /// The checkpoints that it has prepared, has locked or knows to be decided.
    pub checkpoints: Vec<CheckpointId>,
    /// Whether a release that left no checkpoint may have acknowledged inputs.
    pub has_unlogged_state: bool,
    /// The id of each [`CarriedTable`] on the disk, with the regions of its devices.
    pub tables: Vec<(Digest, Vec<ZoneId>)>,
    /// The site members whose reports may be needed, since the councils cannot name every table.
    pub site_members: NodeSet,
    /// The latest round in which the device has seen one of the operator's values change.
    pub latest_change: Round,
    /// With `has_unlogged_state`: the parameters that such a release has stored.
    pub unlogged_parameters: Vec<VersionedParameter>,
    /// The devices that `absence_timeout` tracks in the proposal of `latest`, by the seconds that have elapsed.
    pub missing_for: Vec<(u64, NodeSet)>,
    /// With a `max_input_age`: the input clock after the proposal of `latest`.
    pub input_clock: InputClock,
    /// If the manifest has stored state: the states on the disk.
    pub states: Vec<HeldState>,
    /// The earliest version that includes every binding round of which the device knows.
    pub min_state_version: StateVersion,
    /// The version of each earlier manifest of which the device knows the number of regions, with that number.
    pub region_counts: Vec<(u32, u32)>,
    /// The version of each earlier log on the disk whose manifest is not an ancestor of the new one.
    pub diverged_versions: Vec<u32>,
    /// The latest decided binding round and a later locked one, if the tables may lack their states. Each has the id of
    /// one [`CarriedTable`] with its inputs for each region whose devices the disk knows.
    pub binding_rounds: Vec<(BindingRound, Vec<Option<Digest>>)>,
    /// If the manifest has stored state: the digest's prefix of each earlier log's manifest that the device still holds.
    pub former_manifests: Vec<[u8; 8]>,
}

impl Signable for Report {
    const DOMAIN: &'static str = "report";

    fn get_signer(&self) -> NodeId {
        self.node
    }
}

/// Several copies of the entries of `devices`, each in one of a list of tables.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Copies {
    /// The devices.
    pub devices: NodeSet,
    /// The ids of the tables of each copy.
    pub tables: Vec<Vec<Digest>>,
    /// Whether a recovery has given up on the tables, so that any input of `devices` may have been the latest.
    pub is_withheld: bool,
    /// `None` in a recovery, whose entries are all unknown.
    pub agreement: Option<Agreement>,
}

/// What the intact members of a committee must agree on.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Agreement {
    /// An entry is taken only if this many copies have its input.
    pub holder_count: u8,
    /// It is known to hold every acknowledged input if this many copies have no newer one.
    pub quorum: u8,
}

/// The earlier tables from whose latest states the first state of a region follows.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StatePlan {
    /// The manifest version of those tables, or 0 if no earlier log has had a round.
    pub log_version: u32,
    /// Whether `tables` is the one that has had the region's devices and elements. Otherwise it has every earlier region's.
    pub is_same_region: bool,
    /// Whether the manifest of those tables is not an ancestor of the new one, as after the theft of a key.
    pub is_diverged: bool,
    /// The ids of the tables.
    pub tables: Vec<Digest>,
    /// The binding round that those states lack.
    pub replay: Option<ReplayPlan>,
    /// Whether the result may omit a known binding round, or include one with other inputs.
    pub is_estimate: bool,
}

/// A binding round whose next state no disks hold whole, so that a log migration computes it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReplayPlan {
    /// The round.
    pub binding: BindingRound,
    /// The ids of the surviving tables with its inputs.
    pub tables: Vec<Digest>,
    /// The ids of the tables whose newest input stands in for that of a device which none of `tables` has.
    pub substitute_tables: Vec<Digest>,
}

impl StatePlan {
    /// Returns the ids of the tables that the plan reads.
    pub fn list_table_ids(&self) -> impl Iterator<Item = &Digest> {
        let replayed = self.replay.iter().flat_map(|replay| [&replay.tables, &replay.substitute_tables]);
        self.tables.iter().chain(replayed.flatten())
    }
}

/// The earlier tables from which the first table of a region follows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DerivationPlan {
    /// The region.
    pub region: ZoneId,
    /// The copies of its devices' entries.
    pub copies: Vec<Copies>,
    /// `None` if the stages' state is lost, or if the manifest continues none.
    pub state: Option<StatePlan>,
    /// The id of each table in `copies` and `state`, with the devices to fetch it from.
    pub locations: Vec<(Digest, NodeSet)>,
}

impl DerivationPlan {
    /// Returns the hash of all that the derived table depends on.
    pub fn compute_digest(&self) -> Digest {
        Digest::compute("derivation plan", &(self.region, &self.copies, &self.state))
    }

    /// Returns the digest of the manifest under which the plan replays a binding round.
    pub fn find_replayed_manifest(&self) -> Option<Digest> {
        Some(self.state.as_ref()?.replay.as_ref()?.binding.manifest)
    }

    /// Returns the ids of the tables that the plan reads, with repetitions.
    pub fn list_table_ids(&self) -> impl Iterator<Item = Digest> {
        let entry_ids = self.copies.iter().flat_map(|copies| copies.tables.iter().flatten());
        entry_ids.chain(self.state.iter().flat_map(StatePlan::list_table_ids)).copied()
    }
}

/// A proposer's request for a [`Derivation`]. Members store a bounded number of tables for each proposer, so that no
/// device can use up another's share.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct DerivationRequest {
    pub proposer: NodeId,
    pub plan: Arc<DerivationPlan>,
}

impl Signable for DerivationRequest {
    const DOMAIN: &'static str = "derivation request";

    fn get_signer(&self) -> NodeId {
        self.proposer
    }
}

/// Each signer has derived `table` by the plan with the digest `plan`, and has stored it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Derivation {
    pub plan: Digest,
    pub table: Digest,
}

impl Statement for Derivation {
    const DOMAIN: &'static str = "derivation";
}

/// One site's signatures on a [`Derivation`].
pub type DerivationCertificate = Arc<Certificate<Derivation>>;

/// The first proposal under a manifest, with all from which a council member computes it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LogMigration {
    /// The proposal.
    pub proposal: Arc<Proposal>,
    /// The reports, ascending by device.
    pub reports: Vec<Arc<Signed<Report>>>,
    /// The checkpoint that the reports select.
    pub checkpoint: Option<Arc<Checkpoint>>,
    /// The certificates of the sites that store the proposal's tables.
    pub derivations: Vec<DerivationCertificate>,
}

/// The requests of a log migration.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum LogMigrationRequest {
    /// Asks any device for its [`Report`].
    Report {
        /// Locks and decisions of an earlier log, of which one may show that the recipient's lock is void.
        ballots: Vec<Arc<Certificate<Ballot>>>,
    },
    /// Asks any device for the [`CarriedTable`] with this id.
    FetchTable(Digest),
    /// Asks a site member to have its site certify a [`Derivation`].
    Derive(Arc<Signed<DerivationRequest>>),
    /// Asks a site member for its vote on a [`Derivation`].
    SignDerivation(Arc<Signed<DerivationRequest>>),
}

/// The replies to a [`LogMigrationRequest`], apart from votes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum LogMigrationReply {
    /// A report, the checkpoints that it names, and the lock or decision of [`Report::latest`].
    Report(Arc<Signed<Report>>, Vec<Arc<Checkpoint>>, Option<Arc<Certificate<Ballot>>>),
    Table(Arc<EncodedCarriedTable>),
    Derivation(DerivationCertificate),
}
