//! Completes a round for which a device waits at a member that lacks some of it, or finds that it has to run again.

use alloc::vec::Vec;

use super::state::{evaluate_cells, find_lacking_details};
use crate::manifest::Committee;
use crate::pipeline::computation::Computation;
use crate::rpc::ProbeTarget;
use crate::runtime::Runtime;
use crate::state_sync::Fetch;
use crate::timer::Timer;
use crate::transport::Audience;
use crate::wire::{Dependency, Item};
use crate::{Instant, ZoneId};

/// What has become of a round for which a device waits.
#[derive(Clone, Copy, Default)]
pub(super) struct Recovery {
    /// Whether no member has the details of an iteration.
    pub is_iteration_lost: bool,
    /// Whether only a new round can give the region's devices an outcome.
    pub has_failed: bool,
}

/// Returns whether no earlier site than this member's can lead, which it tests again and again from `since` on.
/// Otherwise one fetch at a site that has not computed the round would have every stage run again.
fn poll_first_site(runtime: &mut Runtime, region: ZoneId, since: Instant) -> bool {
    let (configuration, environment) = (runtime.get_configuration(), &runtime.environment);
    let (sites, interval) =
        (configuration.get_sites(&environment.mesh, region), environment.timing.get_round_timeout());
    let leader = sites.list_members().into_iter().find(|member| runtime.can_lead(sites, *member));
    let leader = leader.filter(|leader| sites.find_index(*leader) != sites.find_index(environment.node));
    if let Some(leader) = leader {
        let serial = runtime.environment.poll_interval_count(Timer::FirstSiteProbe, since, interval);
        runtime.publish_probe(ProbeTarget::FirstSite(region), serial.into(), Audience::Any, || {
            Vec::from([leader])
        });
    }
    leader.is_none()
}

/// Fetches the values of the binding round's iteration, which cannot be computed again, if this member leads a site that lacks
/// them. They then outlast the site that has led the iteration. A member that `is_releasing` waits only for
/// commits that may be on their way from the computing site.
pub(super) fn copy_details(
    runtime: &mut Runtime,
    computation: &Computation,
    (region, site): (ZoneId, &Committee),
    is_releasing: bool,
) -> Option<()> {
    let id = find_lacking_details(computation, region)?;
    let timing = runtime.environment.timing;
    let start = computation.last_progress
        + if is_releasing { timing.get_timeout(0) } else { timing.get_phase_timeout() };
    (computation.snapshot.header.binding_cycle == Some(runtime.environment.get_cycle_position().cycle)
        && runtime.select_leader(&site.members) == Some(runtime.environment.node)
        && runtime.environment.poll_deadline(Timer::DetailsCopy, start))
    .then_some(())?;
    let sites = computation.configuration.get_sites(&runtime.environment.mesh, region);
    let holders = if is_releasing { sites.list_computing_members() } else { sites.list_members() };
    Fetch { id, dependencies: Vec::from([Dependency::Details(id, region)]), holders, data: Vec::new() }
        .publish_fetch(runtime);
    Some(())
}

/// Fetches the phase results or the details that `site` lacks, as after a restart. A device has waited since `fetch_time`.
pub(super) fn advance_recovery(
    runtime: &mut Runtime,
    computation: &mut Computation,
    (region, site): (ZoneId, &Committee),
    fetch_time: Instant,
) -> Recovery {
    let (environment, timing) = (&runtime.environment, runtime.environment.timing);
    if evaluate_cells(environment, computation, region).is_some() && computation.evaluator.is_complete() {
        return Recovery::default();
    }
    let members = computation.configuration.get_sites(&environment.mesh, region).list_members();
    let since = fetch_time.max(computation.last_progress);
    let stall_time = since + computation.get_iteration_time(environment) + timing.get_round_timeout();
    let is_latest = computation.proposal.round == runtime.get_latest_proposal().round;
    let mut is_iteration_lost = false;
    if let Some(id) = find_lacking_details(computation, region) {
        let dependencies = Vec::from([Dependency::Details(id, region)]);
        is_iteration_lost =
            Fetch { id, dependencies, holders: members, data: Vec::new() }.publish_fetch(runtime);
    } else if runtime.environment.poll_deadline(Timer::ComputationFetch, since + timing.get_timeout(0)) {
        let leader = runtime.select_leader(&runtime.get_configuration().list_proposers());
        let fetch = Fetch {
            id: computation.digest,
            dependencies: Vec::from([computation.describe_lacking_phases()]),
            holders: [
                leader.as_slice(),
                &site.members,
                &computation.configuration.list_proposers(),
                &members,
            ]
            .concat(),
            // The leading proposer may lack a replaced binding decision, and no other runs its stages again.
            data: Vec::from_iter(computation.decision.clone().filter(|_| !is_latest).map(Item::Decision)),
        };
        fetch.publish_fetch(runtime);
    }
    let is_stalled = computation.regions.contains_key(&region)
        && runtime.environment.poll_deadline(Timer::RegionStall, stall_time);
    let has_failed =
        (is_stalled || (is_iteration_lost && is_latest)) && poll_first_site(runtime, region, fetch_time);
    Recovery { is_iteration_lost, has_failed }
}
