//! The root's requests to the regions before a proposal, and what it has heard from each.

use super::gathering::RegionStatus;
use super::scheduler::Plan;
use super::summaries::{HeldSummary, Summaries};
use crate::crypto::Digest;
use crate::rpc::{OutboundRequest, RetryPolicy, Topic};
use crate::runtime::Runtime;
use crate::transport::Audience;
use crate::wire::{Membership, RequestBody, Threshold};
use crate::{Instant, Mesh, NodeId, ZoneId};

/// Returns the first reachable proposer, if this device takes a turn beside it.
pub(super) fn find_passed_proposer(runtime: &Runtime) -> Option<NodeId> {
    let first = runtime.select_leader(&runtime.get_configuration().list_proposers());
    first.filter(|first| *first != runtime.environment.node)
}

/// Returns the member whose full poll does not count: the first one in a retry, or if it has failed as the proposer.
fn find_skipped_leader(runtime: &Runtime, region: ZoneId, plan: &Plan) -> Option<NodeId> {
    let (passed, is_retry) = (find_passed_proposer(runtime), plan.retried_regions.contains(&region));
    (is_retry || passed.is_some()).then_some(())?;
    let members = runtime.get_configuration().get_sites(&runtime.environment.mesh, region).list_members();
    let members = runtime.transport.list_reachable(&runtime.environment, &members);
    members.first().copied().filter(|first| members.len() > 1 && (is_retry || Some(*first) == passed))
}

/// Returns the status of `region`, of which `best` is the best summary for `plan`.
pub(super) fn describe_region(
    runtime: &Runtime,
    summaries: &Summaries,
    plan: &Plan,
    (region, best): (ZoneId, Option<&HeldSummary>),
) -> RegionStatus {
    let find_collector = |held: &HeldSummary| held.find_collector(&runtime.environment.mesh, plan.cycle);
    let held = summaries.list_summaries().filter(|held| held.summary.region == region && plan.is_full_poll);
    let is_heard = (held.filter_map(find_collector))
        .any(|collector| Some(collector) != find_skipped_leader(runtime, region, plan));
    let is_outdated = is_heard && best.is_some_and(|held| find_collector(held).is_none());
    RegionStatus {
        region,
        absent_count: best.map(|held| held.summary.membership.absent.get_count()),
        is_unheard: plan.is_full_poll && (!is_heard || is_outdated),
        is_outdated,
        is_disabled: false,
        silent_since: runtime
            .get_latest_proposal()
            .unreadable_regions
            .contains(&region)
            .then_some(Instant(0)),
    }
}

/// Asks a computing site of `region` to summarize its newest table. The `previous_leader` of a summary is asked first,
/// since it may have stood in for a member that still withholds its work.
pub(super) fn request_summary(
    runtime: &mut Runtime,
    region: ZoneId,
    is_full_poll: bool,
    previous_leader: Option<NodeId>,
) {
    let (configuration, mesh, timing) =
        (runtime.get_configuration(), runtime.environment.mesh.clone(), runtime.environment.timing);
    let query = runtime.build_query(region, is_full_poll);
    let mut members = configuration.get_sites(&mesh, region).list_summarizing_members();
    members.sort_by_key(|member| Some(*member) != previous_leader);
    runtime.publish_request(
        Topic::Summarize(region),
        Digest::compute("summarize", &(region, &query)),
        || RequestBody::Summarize { region, query },
        |item| OutboundRequest {
            policy: RetryPolicy {
                failover_time: timing.get_phase_timeout() / 2,
                avoids_detours: true,
                ..RetryPolicy::DEFAULT
            },
            ..OutboundRequest::new(Audience::Any, members, item)
        },
    );
}

/// Returns whether some member is among the signers of every certificate that meets `threshold`.
fn depends_on_one_member(mesh: &Mesh, threshold: &Threshold) -> bool {
    let members = &threshold.members;
    (0..members.len())
        .any(|index| !threshold.is_met(mesh, &[&members[..index], &members[index + 1..]].concat()))
}

pub(super) fn request_full_poll(runtime: &mut Runtime, region: ZoneId, plan: &Plan) {
    let (configuration, mesh, timing) =
        (runtime.get_configuration(), runtime.environment.mesh.clone(), runtime.environment.timing);
    let (round, cycle, lead) = (runtime.get_next_round(), plan.cycle, plan.start - runtime.environment.now);
    let (id, skipped) =
        (Digest::compute("collect", &(round, region, cycle)), find_skipped_leader(runtime, region, plan));
    let list_leaders = || {
        let sites = configuration.get_sites(&mesh, region);
        let mut members = sites.list_members();
        members.retain(|member| Some(*member) != skipped);
        // Another leader of the same site gains nothing if one corrupt member can withhold that site's certificates.
        let fragile_site = skipped
            .and_then(|leader| sites.find_site(leader))
            .filter(|site| depends_on_one_member(&mesh, &Threshold::for_batch(&mesh, sites, site)));
        members.sort_by_key(|member| fragile_site.is_some_and(|site| site.contains(*member)));
        members
    };
    runtime.publish_request(
        Topic::Collect(region),
        id,
        || RequestBody::Collect { round, region, cycle },
        |item| OutboundRequest {
            policy: RetryPolicy {
                // A repetition at the end of the window would share the radio with the records and the summaries.
                work_time: if lead.is_zero() { lead } else { lead + timing.get_round_time() / 2 },
                failover_time: lead + timing.get_round_timeout(),
                ..RetryPolicy::DEFAULT
            },
            ..OutboundRequest::new(Audience::Any, list_leaders(), item)
        },
    );
}

/// Has another member poll each region that the latest round has carried, and that has sent nothing since. Its devices
/// may be unheard only because its leader is corrupt.
pub(super) fn poll_carried_regions(runtime: &mut Runtime, summaries: &Summaries) -> Option<()> {
    let (mesh, header) =
        (runtime.environment.mesh.clone(), runtime.get_latest_proposal().get_header()?.clone());
    let Membership { absent, excluded, suspended, .. } =
        Some(&header.membership).filter(|membership| !membership.absent.is_empty())?;
    let is_unheard = |node: &NodeId| [absent, excluded, suspended].iter().any(|nodes| nodes.contains(*node));
    let plan = Plan {
        is_full_poll: true,
        is_scheduled: false,
        cycle: None,
        start: runtime.environment.now,
        retried_regions: mesh.get_regions().iter().copied().collect(),
    };
    for region in mesh.get_regions() {
        if mesh.get_zone_nodes(*region).iter().all(is_unheard)
            && summaries.list_summaries().all(|held| held.summary.region != *region)
        {
            request_full_poll(runtime, *region, &plan);
        }
    }
    Some(())
}
