//! Carries the forecast of a window's inputs up the tree, and the root's guess back to the sites that summarize.
//!
//! Nothing here is certified or repeated: a wrong or lost message only makes the round run its phases.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;

use crate::crypto::Digest;
use crate::environment::Environment;
use crate::runtime::Runtime;
use crate::speculation::{build_guess, compute_forecast, find_speculation, limit_guess, merge_forecasts};
use crate::time::Duration;
use crate::timer::Timer;
use crate::transport::Audience;
use crate::wire::{Guess, InputForecast, Reading, Record, RequestBody};
use crate::{NodeId, ZoneId};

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

/// Returns how long before the window's end the shards forecast. The guess has to overtake the last records.
fn compute_lead(environment: &Environment) -> Duration {
    (environment.timing.get_crossing_time() * 2).min(environment.get_cycle_position().window * 2 / 5)
}

/// Returns whether `offset` has passed since the start of the cycle.
fn poll_offset(environment: &mut Environment, timer: Timer, offset: Duration) -> bool {
    environment.poll_deadline(
        timer,
        environment.now + offset.saturating_sub(environment.get_cycle_position().elapsed),
    )
}

/// Returns whether no earlier round supplies a guess, so that the next round misses unless the forecast is complete.
fn needs_forecast(runtime: &Runtime) -> bool {
    let mut conclusions =
        runtime.get_latest_proposal().snapshot.iter().flat_map(|snapshot| &snapshot.speculation.conclusions);
    conclusions.all(Option::is_none)
}

/// Returns whether the summary of a full poll waits for the root's guess, which it does for a few seconds if it needs one.
pub(crate) fn poll_guess_wait(runtime: &mut Runtime) -> bool {
    let position = runtime.environment.get_cycle_position();
    let end = position.window + compute_lead(&runtime.environment) * 3 / 2;
    has_forecasts(&runtime.environment)
        && needs_forecast(runtime)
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

/// The messages of one cycle.
#[derive(Default)]
struct Exchange {
    cycle: u64,
    /// The forecasts of shards, and those of regions. A region of one shard is both.
    forecasts: [BTreeMap<ZoneId, InputForecast>; 2],
    sent_zones: BTreeSet<ZoneId>,
    sent_guess: Option<Guess>,
}

#[derive(Default)]
pub(crate) struct Forecaster {
    /// At a collecting site: each device's latest reading of an earlier cycle, and its latest reading.
    readings: BTreeMap<NodeId, (Option<Reading>, Reading)>,
    /// The devices whose latest record proves a fault, so that the round will exclude them.
    faulty_nodes: BTreeSet<NodeId>,
    exchange: Exchange,
}

impl Forecaster {
    /// Notes a verified record at a collecting site.
    pub fn note_record(&mut self, environment: &Environment, record: Option<&Record>) {
        let Some(record) = record else { return };
        let held = self.readings.remove(&record.node);
        let previous = held.and_then(
            |(previous, latest)| if is_current(environment, &latest) { previous } else { Some(latest) },
        );
        self.faulty_nodes.remove(&record.node);
        self.faulty_nodes.extend(record.proves_fault(&environment.mesh).then_some(record.node));
        let input = record.input.as_ref().filter(|_| !self.faulty_nodes.contains(&record.node));
        self.readings.extend(input.map(|input| (record.node, (previous, input.reading.clone()))));
    }

    /// Returns the exchange of the cycle whose scheduled round is still to come.
    fn find_exchange(&mut self, runtime: &Runtime) -> Option<&mut Exchange> {
        let cycle = find_open_cycle(runtime)?;
        if self.exchange.cycle != cycle {
            self.exchange = Exchange { cycle, ..Exchange::default() };
        }
        Some(&mut self.exchange)
    }

    /// Keeps the forecast of `zone`, if `author` leads that shard or region.
    pub fn handle_forecast(
        &mut self,
        runtime: &Runtime,
        author: NodeId,
        (zone, cycle): (ZoneId, u64),
        forecast: &InputForecast,
    ) -> Option<()> {
        let configuration = runtime.get_configuration();
        let (level, members) = match configuration.collecting_sites.get(&zone) {
            Some(site) => (0, site.members.clone()),
            None => (1, configuration.get_sites(&runtime.environment.mesh, zone).list_members()),
        };
        let exchange = self.find_exchange(runtime).filter(|exchange| exchange.cycle == cycle)?;
        // A later member stands in only where the first has sent nothing.
        if members.first() == Some(&author)
            || (members.contains(&author) && !exchange.forecasts[level].contains_key(&zone))
        {
            exchange.forecasts[level].insert(zone, forecast.clone());
        }
        Some(())
    }

    fn send_forecast(
        &mut self,
        runtime: &mut Runtime,
        zone: ZoneId,
        forecast: InputForecast,
        parents: &[NodeId],
    ) {
        self.exchange.sent_zones.insert(zone);
        let body = RequestBody::Forecast { zone, cycle: self.exchange.cycle, forecast };
        let request = runtime.sign_request(Digest::default(), body);
        // The way on which the parent's poll has arrived is known to work.
        runtime.send_item(Audience::Each, runtime.select_leader(parents).as_slice(), &request);
    }

    fn forecast_shard(&self, runtime: &Runtime, shard: ZoneId) -> InputForecast {
        let environment = &runtime.environment;
        let nodes = environment.mesh.get_zone_nodes(shard).iter();
        let nodes = nodes.filter(|node| !is_left_out(runtime, **node) && !self.faulty_nodes.contains(node));
        let inputs = nodes.map(|node| match self.readings.get(node) {
            Some((previous, latest)) if is_current(environment, latest) => (
                *node,
                previous.as_ref().and_then(|reading| reading.values.as_deref()),
                latest.values.as_deref(),
            ),
            held => (*node, held.and_then(|(_, latest)| latest.values.as_deref()), None),
        });
        compute_forecast(environment, inputs)
    }

    /// Merges the shards' forecasts. The table and the records that `find_record` returns stand for any that is lacking.
    fn forecast_region<'a>(
        &self,
        runtime: &Runtime,
        region: ZoneId,
        find_record: impl Fn(ZoneId, NodeId) -> Option<&'a Record>,
    ) -> Option<InputForecast> {
        let (environment, mesh, table) =
            (&runtime.environment, &runtime.environment.mesh, runtime.find_decided_table(region)?);
        let (shards, forecasts) = (mesh.get_region_shards(region), &self.exchange.forecasts[0]);
        let lacking = shards.iter().filter(|shard| !forecasts.contains_key(shard));
        let nodes = lacking
            .flat_map(|shard| mesh.get_zone_nodes(*shard))
            .filter(|node| !is_left_out(runtime, **node));
        let inputs = nodes.map(|&node| {
            let decided =
                table.get_entry(mesh, node).input.as_ref().and_then(|input| input.values.as_deref());
            let reading = find_record(region, node).and_then(|record| Some(&record.input.as_ref()?.reading));
            (
                node,
                decided,
                reading
                    .filter(|reading| is_current(environment, reading))
                    .and_then(|reading| reading.values.as_deref()),
            )
        });
        let rest = compute_forecast(environment, inputs);
        Some(merge_forecasts(
            environment,
            &Vec::from_iter(shards.iter().filter_map(|shard| forecasts.get(shard)).chain([&rest])),
        ))
    }

    /// Sends the guess to the computing sites, once every region's forecast has arrived.
    fn send_guess(&mut self, runtime: &mut Runtime) -> Option<()> {
        let (environment, configuration) = (&runtime.environment, runtime.get_configuration());
        let forecasts =
            environment.mesh.get_regions().iter().map(|region| self.exchange.forecasts[1].get(region));
        let forecast = merge_forecasts(environment, &forecasts.collect::<Option<Vec<_>>>()?);
        let guess = build_guess(
            environment,
            runtime.get_latest_proposal(),
            &runtime.build_operator_values(),
            Some(&forecast),
        );
        (self.exchange.sent_guess.replace(guess.clone()).as_ref() != Some(&guess)).then_some(())?;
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
        let (position, lead) = (runtime.environment.get_cycle_position(), compute_lead(&runtime.environment));
        poll_offset(&mut runtime.environment, Timer::Forecast, position.window - lead).then_some(())?;
        let region_end =
            if needs_forecast(runtime) { position.window + lead / 2 } else { position.window - lead / 4 };
        for (shard, site) in configuration.collecting_sites.iter().filter(|_| position.is_in_window) {
            if !self.exchange.sent_zones.contains(shard) && runtime.find_rank(&site.members) == Some(0) {
                let parents = configuration.get_sites(&mesh, mesh.get_shard_region(*shard)).list_members();
                self.send_forecast(runtime, *shard, self.forecast_shard(runtime, *shard), &parents);
            }
        }
        for (region, sites) in mesh.get_regions().iter().zip(&configuration.regions) {
            let is_heard = |shard: &ZoneId| shard == region || self.exchange.forecasts[0].contains_key(shard);
            if !self.exchange.sent_zones.contains(region)
                && position.elapsed < position.window + lead
                && runtime.find_rank(&sites.list_members()) == Some(0)
                && (mesh.get_region_shards(*region).iter().all(is_heard)
                    || poll_offset(&mut runtime.environment, Timer::Forecast, region_end))
                && let Some(forecast) = self.forecast_region(runtime, *region, &find_record)
            {
                self.send_forecast(runtime, *region, forecast, &configuration.list_proposers());
            }
        }
        self.send_guess(runtime)
    }
}
