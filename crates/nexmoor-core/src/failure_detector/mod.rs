//! This device's view of which peers have failed. It selects leaders and routes, and evicts nobody.

mod watch;

pub(crate) use self::watch::{LeaderWatch, compute_probe_interval};
use crate::runtime::Runtime;
use crate::timer::Timer;

/// Returns a bit for each neighbor that leads a committee which a round without failures needs: a collecting site, one of a
/// region's first two sites, or the first root.
fn compute_leader_mask(runtime: &Runtime) -> u16 {
    let configuration = runtime.get_configuration();
    let sites = configuration.regions.iter().flat_map(|sites| sites.0.iter().take(2));
    let committees = sites.chain(configuration.collecting_sites.values()).chain(configuration.roots.first());
    runtime.transport.forwarder.neighbors.compute_mask(|neighbor| {
        let mut own = committees.clone().filter(|committee| committee.contains(neighbor.node));
        own.any(|committee| runtime.find_first_reachable(&committee.members) == Some(neighbor.node))
    })
}

/// Has the links to the leaders probed until the binding round `is_complete` at this device.
pub(crate) fn watch_leaders(runtime: &mut Runtime, is_complete: bool) {
    let (environment, mut watch) =
        (&runtime.environment, core::mem::take(&mut runtime.transport.forwarder.watch));
    let times = [
        compute_probe_interval(&environment.mesh.get_manifest().radio),
        environment.timing.get_round_timeout(),
    ];
    let now = (environment.now, environment.get_cycle_position());
    if let Some(time) = watch.advance_watch(now, times, is_complete, || compute_leader_mask(runtime)) {
        runtime.environment.poll_deadline(Timer::LeaderProbe, time);
    }
    runtime.transport.forwarder.watch = watch;
}
