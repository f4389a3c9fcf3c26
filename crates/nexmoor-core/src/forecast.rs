//! Carries each region's forecast of a window's inputs to the root, and the root's guess back to the sites that summarize.
//! A region's leader computes the forecast from the early batches of its shards.
//!
//! Nothing here is certified or repeated: a wrong or lost message only makes the round run its phases.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use crate::crypto::Digest;
use crate::environment::Environment;
use crate::feedback::read_state;
use crate::log::compute_early_lead;
use crate::runtime::Runtime;
use crate::speculation::{build_guess, compute_forecast, find_speculation, limit_guess, merge_forecasts};
use crate::time::Duration;
use crate::timer::Timer;
use crate::transport::Audience;
use crate::wire::{Guess, InputForecast, Reading, Record, RequestBody};
use crate::{NodeId, ZoneId};

/// A region forecasts as soon as it holds the readings of one in this many devices of each shard.
const MIN_SAMPLE_DIVISOR: usize = 8;

/// A shard with readings of this share of its devices after the window is taken to be complete.
const COLLECTED_PERCENT: usize = 85;

/// From this many devices on, the early batches of a first cycle are a sample whose box lists at most a third of the devices.
const MIN_PRELIMINARY_NODE_COUNT: usize = 3000;

/// The guess that a proposer has sent for a cycle.
pub(crate) struct ReceivedGuess {
    pub cycle: u64,
    pub guess: Guess,
    /// The position of its author among the proposers.
    rank: usize,
}

/// Returns the cycle whose scheduled round is still to come.
pub(crate) fn find_open_cycle(runtime: &Runtime) -> Option<u64> {
    let cycle = runtime.environment.get_cycle_position().cycle;
    (!runtime.get_latest_proposal().used_cycles.contains(cycle)).then_some(cycle)
}

/// Keeps the guess of `author`, unless an earlier proposer has sent one.
pub(crate) fn handle_guess(runtime: &mut Runtime, author: NodeId, cycle: u64, guess: &Guess) -> Option<()> {
    let rank =
        runtime.get_configuration().list_proposers().iter().position(|proposer| *proposer == author)?;
    find_open_cycle(runtime).filter(|open| *open == cycle)?;
    runtime.guess.take_if(|held| held.cycle != cycle || rank <= held.rank);
    runtime.guess.get_or_insert_with(|| ReceivedGuess {
        cycle,
        guess: limit_guess(&runtime.environment, guess),
        rank,
    });
    Some(())
}

/// In a mesh without shards, a phase takes less time than these messages would.
fn has_forecasts(environment: &Environment) -> bool {
    environment.mesh.has_collecting_sites()
        && (0..environment.stages.len()).any(|index| find_speculation(environment, index).is_some())
}

/// Returns whether `offset` has passed since the start of the cycle.
fn poll_offset(environment: &mut Environment, timer: Timer, offset: Duration) -> bool {
    environment.poll_deadline(
        timer,
        environment.now + offset.saturating_sub(environment.get_cycle_position().elapsed),
    )
}

/// Returns whether no round has had a result yet, so that the tables hold no inputs to forecast from.
fn is_first_cycle(runtime: &Runtime) -> bool {
    let mut conclusions =
        runtime.get_latest_proposal().snapshot.iter().flat_map(|snapshot| &snapshot.speculation.conclusions);
    conclusions.all(Option::is_none)
}

/// Returns whether the summary of a full poll waits for the root's guess, which it does for a few seconds if the previous round
/// supplies no `own_guess`.
pub(crate) fn poll_guess_wait(runtime: &mut Runtime, own_guess: &Guess) -> bool {
    let (position, lead) =
        (runtime.environment.get_cycle_position(), compute_early_lead(&runtime.environment));
    // The last forecast has to reach the root, and the guess this site.
    let end =
        position.window + (lead * 6 / 5).max(lead / 3 + runtime.environment.timing.get_crossing_time() * 2);
    has_forecasts(&runtime.environment)
        && own_guess.stages.is_empty()
        && !position.is_in_window
        && find_open_cycle(runtime).is_some()
        && runtime.find_root_guess().is_none()
        && !poll_offset(&mut runtime.environment, Timer::GuessTimeout, end)
}

fn is_current(environment: &Environment, reading: &Reading) -> bool {
    let start = environment.mesh.get_policy().get_cycle_start(environment.get_cycle_position().cycle);
    reading.submitted_s >= start.as_secs()
}

/// Returns whether the next round is unlikely to count the input of `node`.
fn is_left_out(runtime: &Runtime, node: NodeId) -> bool {
    runtime.get_latest_proposal().get_header().is_some_and(|header| {
        header.membership.excluded.contains(node) || header.membership.suspended.contains(node)
    })
}

/// Returns the values of `record` if they are a reading of this window.
fn find_current_values<'a>(environment: &Environment, record: Option<&'a Record>) -> Option<&'a [f64]> {
    let reading = &record?.input.as_ref()?.reading;
    reading.values.as_deref().filter(|_| is_current(environment, reading))
}

/// Returns whether the window has ended and so many readings of `shard` have arrived that its other devices are likely silent.
fn is_collected<'a>(
    runtime: &Runtime,
    shard: ZoneId,
    find_record: impl Fn(NodeId) -> Option<&'a Record>,
) -> bool {
    let (environment, nodes) = (&runtime.environment, runtime.environment.mesh.get_zone_nodes(shard));
    let readings = nodes.iter().filter_map(|node| find_current_values(environment, find_record(*node)));
    !environment.get_cycle_position().is_in_window
        && readings.count() * 100 >= nodes.len() * COLLECTED_PERCENT
}

/// Returns the forecast of `region` from its decided table and the records that `find_record` returns.
fn forecast_region<'a>(
    runtime: &Runtime,
    region: ZoneId,
    find_record: impl Fn(NodeId) -> Option<&'a Record>,
) -> Option<InputForecast> {
    let (environment, mesh, table) =
        (&runtime.environment, &runtime.environment.mesh, runtime.find_decided_table(region)?);
    let state = read_state(environment, (region, table), None);
    let values = state.iter().flat_map(|state| state.list_device_values(environment, region));
    let stored_values = BTreeMap::from_iter(mesh.get_zone_nodes(region).iter().copied().zip(values));
    let forecast_shard = |shard: &ZoneId| {
        let nodes = mesh.get_zone_nodes(*shard).iter().filter(|node| {
            !is_left_out(runtime, **node)
                && !find_record(**node).is_some_and(|record| record.proves_fault(mesh))
        });
        let inputs = nodes.map(|&node| {
            let decided =
                table.get_entry(mesh, node).input.as_ref().and_then(|input| input.values.as_deref());
            (node, decided, find_current_values(environment, find_record(node)))
        });
        let inputs = Vec::from_iter(inputs);
        // After a round with inputs, a shard that has never sent one is more likely cut off than late.
        let is_open = !is_collected(runtime, *shard, &find_record)
            && (is_first_cycle(runtime) || inputs.iter().any(|(_, _, current)| current.is_some()));
        let is_expected = |(node, decided, current): &(NodeId, Option<&[f64]>, Option<&[f64]>)| {
            decided.or(*current).is_some() || (is_open && runtime.transport.is_reachable(environment, *node))
        };
        compute_forecast(
            environment,
            inputs.into_iter().filter(is_expected),
            &stored_values,
            runtime.get_latest_proposal(),
        )
    };
    let forecasts = Vec::from_iter(mesh.get_region_shards(region).iter().map(forecast_shard));
    Some(merge_forecasts(environment, &Vec::from_iter(&forecasts)))
}

/// The readings on which a region's forecast rests.
#[derive(Clone, Copy)]
enum Sample {
    /// Those of the early batches, so that the guess precedes the summaries.
    Early,
    /// Nearly all. A first cycle has no earlier inputs, so an early sample lists twice as many devices in the summaries.
    Complete,
}

impl Sample {
    /// Returns the samples of this cycle's forecasts, each with the time into the cycle at which its forecast is overdue.
    fn list_schedule(runtime: &Runtime) -> Vec<(Self, Duration)> {
        let environment = &runtime.environment;
        let (window, lead) = (environment.get_cycle_position().window, compute_early_lead(environment));
        if !is_first_cycle(runtime) {
            return Vec::from([(Self::Early, window - lead * 2 / 5)]);
        }
        let is_large = environment.mesh.get_node_count() >= MIN_PRELIMINARY_NODE_COUNT;
        Vec::from_iter(
            is_large
                .then_some((Self::Early, window))
                .into_iter()
                .chain([(Self::Complete, window + lead / 3)]),
        )
    }

    /// Returns whether `find_record` returns this sample of each shard of `region`.
    fn is_held<'a>(
        self,
        runtime: &Runtime,
        region: ZoneId,
        find_record: impl Fn(NodeId) -> Option<&'a Record>,
    ) -> bool {
        let (environment, mesh) = (&runtime.environment, &runtime.environment.mesh);
        mesh.get_region_shards(region).iter().all(|shard| match self {
            Self::Early => {
                let nodes = mesh.get_zone_nodes(*shard);
                let readings =
                    nodes.iter().filter_map(|node| find_current_values(environment, find_record(*node)));
                *shard == region || readings.count() * MIN_SAMPLE_DIVISOR >= nodes.len()
            }
            Self::Complete => is_collected(runtime, *shard, &find_record),
        })
    }
}

/// The messages of one cycle.
#[derive(Default)]
struct Exchange {
    cycle: u64,
    /// By region: the latest forecast, and the number of those that have arrived.
    forecasts: BTreeMap<ZoneId, (InputForecast, usize)>,
    /// By region: the number of forecasts that this device has sent.
    sent_counts: BTreeMap<ZoneId, usize>,
    /// The proposer that has last asked this device for a full poll.
    requester: Option<NodeId>,
    /// The latest guess that this device has sent, and the least number of a region's forecasts at that time.
    sent_guess: Option<(Guess, usize)>,
}

#[derive(Default)]
pub(crate) struct Forecaster {
    exchange: Exchange,
}

impl Forecaster {
    /// Returns the exchange of the cycle whose scheduled round is still to come.
    fn find_exchange(&mut self, runtime: &Runtime) -> Option<&mut Exchange> {
        let cycle = find_open_cycle(runtime)?;
        if self.exchange.cycle != cycle {
            self.exchange = Exchange { cycle, ..Exchange::default() };
        }
        Some(&mut self.exchange)
    }

    /// Notes that `author` has asked for a full poll. It knows before this device that it has taken the lead.
    pub fn note_full_poll(&mut self, runtime: &Runtime, author: NodeId) -> Option<()> {
        runtime.get_configuration().list_proposers().contains(&author).then_some(())?;
        self.find_exchange(runtime)?.requester = Some(author);
        Some(())
    }

    /// Keeps the forecast of `zone`, if `author` leads that region.
    pub fn handle_forecast(
        &mut self,
        runtime: &Runtime,
        author: NodeId,
        (zone, cycle): (ZoneId, u64),
        forecast: &InputForecast,
    ) -> Option<()> {
        let members = runtime.get_configuration().get_sites(&runtime.environment.mesh, zone).list_members();
        let exchange = self.find_exchange(runtime).filter(|exchange| exchange.cycle == cycle)?;
        // A later member stands in only where the first has sent nothing.
        if members.first() == Some(&author)
            || (members.contains(&author) && !exchange.forecasts.contains_key(&zone))
        {
            let count = exchange.forecasts.get(&zone).map_or(0, |(_, count)| *count);
            exchange.forecasts.insert(zone, (forecast.clone(), count.saturating_add(1)));
        }
        Some(())
    }

    /// Sends the guess to the computing sites, once every region's forecast has arrived, and again once every region has
    /// refined it.
    fn send_guess(&mut self, runtime: &mut Runtime) -> Option<()> {
        let (environment, configuration) = (&runtime.environment, runtime.get_configuration());
        let forecasts =
            environment.mesh.get_regions().iter().map(|region| self.exchange.forecasts.get(region));
        let (forecasts, counts): (Vec<_>, Vec<usize>) =
            forecasts.map(|held| held.map(|(forecast, count)| (forecast, *count))).collect::<Option<_>>()?;
        let (least_count, most_count) = (*counts.iter().min()?, *counts.iter().max()?);
        // A guess for each refined region would cross the batches several times.
        self.exchange
            .sent_guess
            .as_ref()
            .is_none_or(|(_, count)| *count < least_count || least_count == most_count)
            .then_some(())?;
        let forecast = merge_forecasts(environment, &forecasts);
        let guess = build_guess(
            environment,
            runtime.get_latest_proposal(),
            &runtime.build_operator_values(),
            Some(&forecast),
        );
        let previous = self.exchange.sent_guess.replace((guess.clone(), least_count));
        previous.is_none_or(|(previous, _)| previous != guess).then_some(())?;
        // Any of them may come to lead the summary, and one region without the guess costs a phase.
        let sites = configuration
            .regions
            .iter()
            .flat_map(|sites| sites.0.iter().skip(usize::from(sites.0.len() > 1)));
        let recipients =
            Vec::from_iter(sites.flat_map(|site| &site.members).copied().chain([environment.node]));
        let request =
            runtime.sign_request(Digest::default(), RequestBody::Guess { cycle: self.exchange.cycle, guess });
        runtime.send_item(Audience::Each, &recipients, &request);
        Some(())
    }

    /// Sends what is due. `find_record` returns the record that this device holds as the leader of a region.
    pub fn advance_forecasts<'a>(
        &mut self,
        runtime: &mut Runtime,
        find_record: impl Fn(ZoneId, NodeId) -> Option<&'a Record>,
    ) -> Option<()> {
        let (mesh, configuration) = (runtime.environment.mesh.clone(), runtime.get_configuration());
        has_forecasts(&runtime.environment).then_some(())?;
        self.find_exchange(runtime)?;
        let (position, lead) =
            (runtime.environment.get_cycle_position(), compute_early_lead(&runtime.environment));
        poll_offset(&mut runtime.environment, Timer::Forecast, position.window - lead).then_some(())?;
        let schedule = Sample::list_schedule(runtime);
        for (region, sites) in mesh.get_regions().iter().zip(&configuration.regions) {
            let find_record = |node| find_record(*region, node);
            let sent_count = self.exchange.sent_counts.get(region).copied().unwrap_or(0);
            if let Some(&(sample, end)) = schedule.get(sent_count)
                && position.elapsed < position.window + lead
                && runtime.find_rank(&sites.list_members()) == Some(0)
                && (sample.is_held(runtime, *region, find_record)
                    || poll_offset(&mut runtime.environment, Timer::Forecast, end))
                && let Some(forecast) = forecast_region(runtime, *region, find_record)
            {
                self.exchange.sent_counts.insert(*region, sent_count + 1);
                runtime.environment.request_pass();
                let body = RequestBody::Forecast { zone: *region, cycle: self.exchange.cycle, forecast };
                let request = runtime.sign_request(Digest::default(), body);
                // The way on which the root's request has arrived is known to work.
                let proposers = self.exchange.requester.into_iter().chain(configuration.list_proposers());
                let proposer = runtime.select_leader(&Vec::from_iter(proposers));
                runtime.send_item(Audience::Each, proposer.as_slice(), &request);
            }
        }
        self.send_guess(runtime)
    }
}
