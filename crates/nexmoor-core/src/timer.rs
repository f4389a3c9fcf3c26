//! Names the protocol's timers, and traces their expiries.
//!
//! The layers store their own deadlines, and arm a [`Timer`] for each in every pass in which they still wait for it.
//!
//! Invariant: tracing changes no deadline and adds no pass.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use serde::Serialize;

use crate::Instant;

/// What a deadline is for. Each variant says what holds once the timer has expired. The links and the transfer of
/// manifests have timeouts of their own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize)]
#[non_exhaustive]
pub enum Timer {
    // The schedule and the mesh time.
    /// The input window or the cycle ends.
    CycleBoundary,
    /// The preparation of the scheduled round begins.
    ScheduledRoundLead,
    /// A shard or a region sends its forecast of the window's inputs.
    Forecast,
    /// A summary stops waiting for the root's guess.
    GuessTimeout,
    /// A neighbor's mesh time has differed for long enough to poll.
    ClockDisagreement,
    /// The next clock poll may start.
    ClockPollBackoff,
    /// A clock poll ends with the replies that it has.
    ClockPollTimeout,

    // A device's records and disk.
    /// A record with an unchecked time is signed again.
    RecordAgeRefresh,
    /// A device stops waiting for the reading that its window has not brought.
    ReadingTimeout,
    /// A changed record may be sent.
    RecordRateLimit,
    /// The last copy of a further reading is sent before the input window ends.
    RecordLastRetry,
    /// A confirmed record is sent again, since no outcome has shown it.
    ReceiptExpiry,
    /// A device asks the next member to lead, since its records have had no effect.
    RecordStall,
    /// A write has taken long enough to count as slow.
    SlowWrite,
    /// A write has taken long enough to count as failed.
    WriteTimeout,
    /// A failed disk is tested again.
    DiskTest,

    // A collecting site.
    /// A batch with pending records closes.
    BatchClose,
    /// A leader that holds a batch for the proposer's request announces it again.
    NoticeRenewal,
    /// That batch closes without a request.
    BatchRequestTimeout,
    /// The leader may report again that too few sites can store its batch.
    SuspectReport,
    /// A storing leader sends its followers a preview without the early batches that it lacks.
    TablePreview,
    /// A full poll starts to poll the unheard devices.
    FullPollStart,
    /// A full poll may close.
    FullPollEnd,
    /// A full poll stops waiting for the late devices and shards.
    FullPollGrace,
    /// A collecting leader polls the overdue devices again, or a storing leader the shards that its batch lacks.
    PollRepetition,
    /// A collecting leader sends its signers a chunk that is not full.
    ChunkFlush,
    /// The leader may send the next receipts and hints.
    RecordReceipt,
    /// A restarted leader asks for the records that it had confirmed.
    TakeoverAnnouncement,
    /// A full poll without a round stops holding back a waiting client's batch.
    FullPollProposalTimeout,

    // A proposer.
    /// The operator's commands have stopped for long enough to start a round.
    CommandDebounce,
    /// The `absence_timeout` of a missing device ends.
    AbsenceTimeout,
    /// A round other than the scheduled one may start.
    RoundAdmission,
    /// A full poll under other leaders follows a round with missing devices.
    MissingDeviceRetry,
    /// A full poll carries the late regions.
    RegionCarry,
    /// A full poll carries the regions whose sites cannot answer.
    DisabledRegionCarry,
    /// A round stops waiting for announced batches.
    NoticeTimeout,
    /// A proposer asks all members of its root to probe the suspects, and not only its first signers.
    WitnessHedge,
    /// A full poll without a quorum counts as stalled.
    GatheringStall,
    /// A summary is late, compared with those of the other regions.
    SummaryOverdue,
    /// The planned start of a round has come.
    RoundStart,
    /// A round stops waiting for a requested summary.
    SummaryTimeout,
    /// The stages of the latest round count as stalled.
    ComputationStall,
    /// A round may suspend a reachable device.
    SuspensionGrace,
    /// After an outage, a round may list devices as missing, or values as unknown.
    PartialRoundDelay,
    /// A waiting proposer probes the earlier ones.
    ProposerProbe,
    /// The turn passes to the next proposer.
    ProposerTurn,
    /// A proposer stops waiting for another proposer's first view.
    RivalViewTimeout,
    /// An idle proposer polls the regions that a round has carried.
    CarriedRegionPoll,
    /// A root member stops probing for another.
    ProbeTaskExpiry,
    /// A region's report of failed sites expires.
    SuspectReportExpiry,
    /// A root member may endorse another unproductive round.
    UnproductiveRoundLimit,
    /// The proposer asks for a release that the sites have probably made unasked.
    ReleaseRequest,
    /// The proposer spreads the progress of a round.
    ProgressBroadcast,
    /// Another proposer runs a replaced binding round again.
    BindingRoundRerun,

    // The council.
    /// The poll of the empty disks before the start of a mesh ends.
    StartPollTimeout,
    /// The input window of the cycle that a proposal binds ends.
    BindingVote,
    /// A relay stops waiting for the votes behind it.
    VoteMerge,
    /// Another proposer may replace the current view.
    ViewTimeout,
    /// This proposer's turn to shorten the chain of councils begins.
    CountersignTurn,
    /// A refused proposer may open a later view.
    ViewBackoff,
    /// The derivations of a log migration count as stalled.
    DerivationTimeout,
    /// The turn to lead a log migration passes to the next proposer.
    MigrationTurn,

    // The stages.
    /// A phase without an iteration counts as stalled.
    PhaseTimeout,
    /// A site stops waiting for the commits of an iteration.
    CommitTimeout,
    /// A site member fetches the phase results that it lacks.
    ComputationFetch,
    /// A later site probes the leader of the first.
    FirstSiteProbe,
    /// A later site finds that the first has made no progress.
    RegionStall,
    /// A site releases the outcome of an incomplete round.
    PartialRelease,
    /// The council has usually voted, so a probe may leave, which would collide with its votes.
    CouncilVote,
    /// A site may answer the next fetches of an outcome.
    FetchRelease,
    /// The host of a shard's unit drops a task that has not been repeated.
    UnitTaskExpiry,
    /// A council member lets any proposer conclude an overdue iteration.
    IterationTakeover,
    /// A site that has not led an iteration fetches a copy of its values.
    DetailsCopy,
    /// A unit of an iteration may update.
    UnitUpdate,
    /// A unit samples its estimate.
    UnitEstimate,
    /// A unit commits although it has not converged.
    UnitCommit,

    // A device's answers.
    /// The next scheduled round counts as overdue.
    RoundOverdue,
    /// The neighbors are told of a new outcome.
    OutcomeAnnouncement,
    /// The outcome of a held decision counts as lost.
    OutcomeTimeout,
    /// The rest of an incomplete outcome counts as lost.
    OutcomeStall,
    /// The next neighbor is asked for a lacking outcome.
    OutcomeRequest,
    /// A lacking outcome is fetched.
    OutcomeFetch,

    // Requests and fetches.
    /// An outbound request is repeated, or turns to its next recipient.
    RequestTimeout,
    /// A request for a certificate also goes to spare members.
    SignerHedge,
    /// The traffic that has waited for the end of the binding round, or of a burst, is sent.
    DeferredTraffic,
    /// A member fetches the decision of an outcome that it holds.
    DecisionFetch,
    /// A spare member fetches a table that the first member of its site has had the time to get.
    SpareTableFetch,
    /// A deferred item's dependencies are fetched.
    DependencyFetch,
    /// A backlogged device may answer the next fetches.
    FetchReplyLimit,

    // Neighbors and link reports.
    /// A requested challenge of a neighbor is due.
    ChallengeRequest,
    /// A neighbor that has flooded its link is readmitted.
    FloodPenalty,
    /// A challenged neighbor counts as silent.
    ChallengeTimeout,
    /// A neighbor's protocol violation expires.
    ViolationPenalty,
    /// A neighbor that has returned repeatedly counts as stable again.
    InstabilityPenalty,
    /// A neighbor is challenged again.
    ChallengeRetry,
    /// The links to the neighbors that lead are probed.
    LeaderProbe,
    /// This device's link report is about to expire.
    LinkReportRenewal,
    /// A report leaves for the collecting leader, or a step of a survey or of a move of committees is due.
    LinkSurvey,
    /// Traffic that has crossed a link stops overriding the reports of its failure.
    CrossedLinkExpiry,
    /// A changed link report may be sent.
    LinkReportRateLimit,

    // The archive and delivery reports.
    /// Downloads may use the radio again.
    ArchivePause,
    /// A download without a client is dropped.
    DownloadIdle,
    /// A requested chunk counts as lost.
    ChunkTimeout,
    /// The next chunk may be requested.
    ChunkRateLimit,
    /// The budget allows the next delivery report.
    DeliveryReportRateLimit,
    /// This device's turn to send its delivery report begins.
    DeliveryReportDelay,
    /// A collector closes its batch of delivery reports.
    DeliveryBatch,
    /// A replica may hand over its delivery reports.
    DeliveryHandover,
    /// A replica may write the reports that it has gathered.
    ReplicaWrite,
    /// This device's turn to sample its links and to report a change begins.
    HealthReportDelay,

    // Publish and subscribe.
    /// The next value of a tag may be sent.
    ValueRateLimit,
    /// A subscriber's lease ends.
    LeaseExpiry,
    /// The publisher may send its next message.
    PublisherRateLimit,
    /// A subscriber acknowledges its latest value.
    ValueAcknowledgment,
    /// A subscription without a client ends.
    SubscriptionExpiry,
    /// A subscription's request is due.
    SubscriptionRenewal,
}

/// The earliest deadline of each timer that has been armed since the latest pass began.
#[derive(Default)]
pub(crate) struct TimerTrace(BTreeMap<Timer, Instant>);

impl TimerTrace {
    pub fn arm_timer(&mut self, timer: Timer, deadline: Instant) {
        self.0.entry(timer).and_modify(|armed| *armed = deadline.min(*armed)).or_insert(deadline);
    }

    /// Disarms all timers for a pass at `now`, and returns those that have expired, the earliest first.
    pub fn take_expired_timers(&mut self, now: Instant) -> Vec<Timer> {
        let mut expired = Vec::from_iter(self.0.iter().filter(|(_, deadline)| **deadline <= now));
        expired.sort_by_key(|(_, deadline)| **deadline);
        let timers = expired.into_iter().map(|(timer, _)| *timer).collect();
        self.0.clear();
        timers
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_timer_expires_once_at_its_earliest_deadline() {
        let mut trace = TimerTrace::default();
        for (timer, time) in [(Timer::BatchClose, 20), (Timer::BatchClose, 90), (Timer::ViewTimeout, 10)] {
            trace.arm_timer(timer, Instant(time));
        }
        assert_eq!(trace.take_expired_timers(Instant(20)), [Timer::ViewTimeout, Timer::BatchClose]);
        assert_eq!(trace.take_expired_timers(Instant(100)), []);
    }

    #[test]
    fn a_timer_that_a_pass_does_not_arm_again_never_expires() {
        let mut trace = TimerTrace::default();
        trace.arm_timer(Timer::BatchClose, Instant(20));
        assert_eq!([19, 20].map(|time| trace.take_expired_timers(Instant(time))), [[], []]);
    }
}
