//! Runs whole rounds as the runtime would, without a network: the forecast, the guess, a retry and the other phases.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::sync::Arc;

use nexmoor_core::stage::{
    Algorithm, Conclusion, Context, Estimate, InputSample, Member, Operand, Payload, Query, Resolution,
    Settled, SpeculatedTerms, Speculation, StageError, Step, Verdict,
};
use nexmoor_core::{Mesh, NodeId, ZoneId};

/// Each device's input, or `None` for a device that does not contribute.
type Inputs = [Option<Vec<f64>>];
/// One payload for each stage.
pub type Payloads = Vec<Option<Payload>>;

#[derive(Clone, Default)]
pub struct Guess {
    pub stages: Payloads,
    pub has_forecast: bool,
}

#[derive(Debug, Default)]
pub struct Round {
    /// Each stage's estimate at each device.
    pub estimates: Vec<Vec<Estimate>>,
    pub phase_count: usize,
    /// The conclusions in the proposal.
    pub conclusions: Vec<Option<Conclusion>>,
    /// The size of each region's guess, pre-aggregations and reductions, and of its reductions in a retry.
    pub summary_bytes: Vec<usize>,
    pub retry_bytes: Vec<usize>,
    /// The size of all cell results.
    pub cell_bytes: usize,
}

/// Runs a chain of stages, each of which reads the one before it.
pub struct Pipeline {
    pub mesh: Mesh,
    pub stages: Arc<[Arc<dyn Algorithm>]>,
}

fn count_bytes(payloads: &Payloads) -> usize {
    payloads.iter().flatten().map(Payload::get_byte_count).sum()
}

impl Pipeline {
    pub fn get_context<'a>(&'a self, parameters: &'a [Option<f64>], contributor_count: u32) -> Context<'a> {
        Context {
            mesh: &self.mesh,
            parameters,
            contributor_count,
            inactive: &[],
            cycle: None,
            state: Default::default(),
        }
    }

    fn map_stages(&self, mut compute: impl FnMut(usize, &dyn Speculation) -> Option<Payload>) -> Payloads {
        self.stages
            .iter()
            .enumerate()
            .map(|(index, stage)| compute(index, stage.get_speculation()?))
            .collect()
    }

    /// Returns the devices of `zone`, with their `upstream` values if there are any.
    fn list_members<'a>(
        &self,
        zone: ZoneId,
        inputs: &'a Inputs,
        upstream: Option<&Vec<Estimate>>,
    ) -> Vec<Member<'a>> {
        let build_member = |node: &NodeId| Member {
            stored: Default::default(),
            node: *node,
            input: inputs[node.to_index()].as_deref(),
            upstream: Vec::from_iter(
                upstream.map(|values| Settled::from_uncertified(values[node.to_index()].clone())),
            ),
        };
        self.mesh.get_zone_nodes(zone).iter().map(build_member).collect()
    }

    /// Returns the mesh's forecast, from the `previous` inputs and those that have `arrived`.
    pub fn compute_forecast(&self, previous: &Inputs, arrived: &Inputs) -> Payloads {
        let context = self.get_context(&[], 0);
        self.map_stages(|_, stage| {
            let forecast_shard = |shard: &ZoneId| {
                let pairs = self
                    .list_members(*shard, previous, None)
                    .into_iter()
                    .zip(self.list_members(*shard, arrived, None));
                stage.forecast(
                    &context,
                    &Vec::from_iter(pairs.map(|(previous, current)| InputSample { previous, current })),
                )
            };
            let merge =
                |forecasts: Vec<Payload>| stage.merge_forecasts(&context, &Vec::from_iter(&forecasts));
            let forecast_region = |region: &ZoneId| {
                merge(self.mesh.get_region_shards(*region).iter().filter_map(forecast_shard).collect())
            };
            merge(self.mesh.get_regions().iter().filter_map(forecast_region).collect())
        })
    }

    pub fn build_guess(
        &self,
        parameters: &[Option<f64>],
        previous: Option<&Round>,
        forecast: Option<&Payloads>,
    ) -> Guess {
        let stages = self.map_stages(|index, stage| {
            let state = previous.and_then(|round| Some(&round.conclusions[index].as_ref()?.state));
            stage.guess(
                &self.get_context(parameters, 0),
                state,
                forecast.and_then(|forecast| forecast[index].as_ref()),
            )
        });
        Guess { stages, has_forecast: forecast.is_some_and(|forecast| count_bytes(forecast) > 0) }
    }

    fn reduce_region(
        &self,
        context: &Context<'_>,
        guess: &Guess,
        region: ZoneId,
        (inputs, finished): (&Inputs, Option<&Vec<Estimate>>),
    ) -> Payloads {
        let expand_member =
            |member: Member<'_>| Vec::from([Operand::from_upstream(0).read_scalar(&member).unwrap()]);
        let mut expansion = finished
            .map(|_| self.list_members(region, inputs, finished).into_iter().map(expand_member).collect());
        let members = self.list_members(region, inputs, None);
        self.map_stages(|index, stage| {
            let (guess, upstream) = (guess.stages.get(index)?.as_ref()?, expansion.take());
            let reduction;
            (reduction, expansion) =
                stage.reduce_region(context, guess, region, &members, upstream.as_ref())?;
            assert!(reduction.is_valid(), "{reduction:?}");
            Some(reduction)
        })
    }

    /// Returns the part of its guess that each region reads, and its reductions. The inputs come with the values of
    /// the finished stage that a retry reads.
    fn reduce_regions(
        &self,
        context: &Context<'_>,
        guesses: &[Guess],
        inputs: (&Inputs, Option<&Vec<Estimate>>),
    ) -> Vec<(Guess, Payloads)> {
        let context = &Context { parameters: &[], contributor_count: 0, ..*context };
        let reduce_region = |(region, guess): (&ZoneId, &Guess)| {
            let stages = self.map_stages(|index, stage| {
                stage.restrict_guess(context, guess.stages.get(index)?.as_ref()?, *region)
            });
            let guess = Guess { stages, ..*guess };
            let reductions = self.reduce_region(context, &guess, *region, inputs);
            (guess, reductions)
        };
        self.mesh.get_regions().iter().zip(guesses.iter().cycle()).map(reduce_region).collect()
    }

    /// Concludes the stages that follow the first, whose value is `common`. A retry has no `surveys`.
    fn conclude_stages(
        &self,
        context: &Context<'_>,
        regions: &[(Guess, Payloads)],
        common: &Estimate,
        surveys: Option<&Payloads>,
    ) -> Vec<Option<Conclusion>> {
        let constant = Resolution { coordinates: vec![Vec::new(); regions.len()], ..Resolution::default() };
        let mut resolution = surveys.is_none().then_some(constant);
        let conclude_stage = |(index, stage): (usize, &Arc<dyn Algorithm>)| {
            // A retry concludes only the stages that it has a guess for.
            (surveys.is_some() || regions[0].0.stages[index].is_some()).then_some(())?;
            let (upstream, conclusion);
            upstream = resolution.take();
            let regions = regions
                .iter()
                .map(|(guess, reductions)| guess.stages.get(index)?.as_ref().zip(reductions[index].as_ref()));
            let terms = SpeculatedTerms {
                regions: regions.collect(),
                survey: surveys.and_then(|surveys| surveys[index].as_ref()),
                common: Member {
                    stored: Default::default(),
                    node: NodeId(0),
                    input: None,
                    upstream: vec![Settled::from_uncertified(common.clone())],
                },
                upstream: upstream.as_ref(),
                is_retry: surveys.is_none(),
            };
            (conclusion, resolution) = stage.get_speculation()?.conclude(context, &terms);
            Some(conclusion)
        };
        self.stages.iter().enumerate().map(conclude_stage).collect()
    }

    fn reduce_zone<'a>(
        &self,
        (stage, context, query): (&dyn Algorithm, &Context<'_>, &Query),
        zone: ZoneId,
        list_members: &dyn Fn(ZoneId) -> Vec<Member<'a>>,
        details: &mut BTreeMap<ZoneId, Payload>,
    ) -> Result<Payload, StageError> {
        let children = self.mesh.get_zone(zone).children.iter();
        let children =
            children.map(|child| self.reduce_zone((stage, context, query), *child, list_members, details));
        let children: Vec<Payload> = children.collect::<Result<_, _>>()?;
        let reduction = match children.is_empty() {
            true => stage.reduce_cell(context, query, zone, &list_members(zone), &[])?,
            false => stage.reduce_zone(context, query, zone, &Vec::from_iter(children.iter().map(Some)))?,
        };
        details.extend(reduction.detail.map(|detail| (zone, detail)));
        Ok(reduction.upward)
    }

    /// Returns the finished pre-aggregation of the stage at `index`, and adds each region's part to `byte_counts`.
    fn compute_survey(
        &self,
        context: &Context<'_>,
        index: usize,
        inputs: &Inputs,
        byte_counts: &mut [usize],
    ) -> Option<Payload> {
        let (survey, mut terms) = (self.stages[index].get_survey()?, Vec::new());
        let merge = |terms: Vec<Payload>| {
            (!terms.is_empty()).then(|| survey.merge(context, &Vec::from_iter(&terms)).unwrap())
        };
        for (region, byte_count) in self.mesh.get_regions().iter().zip(byte_counts) {
            let members =
                self.list_members(*region, inputs, None).into_iter().filter(|member| member.input.is_some());
            let term = merge(members.map(|member| survey.map(context, &member).unwrap()).collect());
            *byte_count += term.as_ref().map_or(0, Payload::get_byte_count);
            terms.extend(term);
        }
        Some(survey.finish(context, merge(terms)?).unwrap())
    }

    /// Runs a round in which the regions use `guesses` in turn. The first stage must have a common value.
    pub fn run_round(
        &self,
        inputs: &Inputs,
        parameters: &[Option<f64>],
        guesses: &[Guess],
    ) -> Result<Round, StageError> {
        let context = &self.get_context(parameters, inputs.iter().flatten().count() as u32);
        let regions = self.reduce_regions(context, guesses, (inputs, None));
        let mut round = Round {
            summary_bytes: regions
                .iter()
                .map(|(guess, own)| count_bytes(&guess.stages) + count_bytes(own))
                .collect(),
            ..Round::default()
        };
        let surveys = Payloads::from_iter((0..self.stages.len()).map(|index| {
            let is_replaced =
                regions.iter().any(|(guess, reductions)| guess.has_forecast && reductions[index].is_some());
            (!is_replaced).then(|| self.compute_survey(context, index, inputs, &mut round.summary_bytes))?
        }));
        let mut conclusions = vec![None; self.stages.len()];
        for (index, stage) in self.stages.iter().enumerate() {
            if index == 1 {
                conclusions = self.conclude_stages(context, &regions, &round.estimates[0][0], Some(&surveys));
                round.conclusions.clone_from(&conclusions);
            }
            while let Some(Conclusion { verdict: Verdict::Retry(own), .. }) = &conclusions[index] {
                let stages = self.map_stages(|other, stage| match other.cmp(&index) {
                    Ordering::Less => None,
                    Ordering::Equal => Some(own.clone()),
                    Ordering::Greater => {
                        stage.guess(context, conclusions[other].as_ref().map(|held| &held.state), None)
                    }
                });
                let finished = round.estimates.last().filter(|_| index > 1);
                let regions = self.reduce_regions(
                    context,
                    &[Guess { stages, has_forecast: false }],
                    (inputs, finished),
                );
                round.retry_bytes = regions.iter().map(|(_, own)| count_bytes(own)).collect();
                conclusions = self.conclude_stages(context, &regions, &round.estimates[0][0], None);
                round.phase_count += 1;
            }
            let conclusion = conclusions[index].clone().unwrap_or_default();
            let estimates = self.run_stage(
                &**stage,
                context,
                inputs,
                (&conclusion, surveys[index].as_ref()),
                &mut round,
            )?;
            round.estimates.push(estimates);
        }
        Ok(round)
    }

    fn run_stage(
        &self,
        stage: &dyn Algorithm,
        context: &Context<'_>,
        inputs: &Inputs,
        (conclusion, survey): (&Conclusion, Option<&Payload>),
        round: &mut Round,
    ) -> Result<Vec<Estimate>, StageError> {
        let list_members = |zone| self.list_members(zone, inputs, round.estimates.last());
        let (mut details, mut cell_results) = (BTreeMap::new(), BTreeMap::new());
        let mut step = match conclusion.verdict.clone() {
            Verdict::Hit(result) => {
                for region in self.mesh.get_regions() {
                    let speculation = stage.get_speculation().unwrap();
                    let results = speculation
                        .evaluate_region(context, conclusion, *region, &|| Ok(list_members(*region)))?;
                    cell_results.extend(self.mesh.get_zone_cells(*region).zip(results));
                }
                Step::Done(result)
            }
            Verdict::Resume(data) => Step::Sweep(Query { data, iteration: None }),
            Verdict::Miss => stage.begin(context, survey)?,
            Verdict::Retry(_) => unreachable!("the retries have ended"),
        };
        while let Step::Sweep(query) = &step {
            assert!(round.phase_count < Step::MAX_SWEEP_COUNT, "{query:?}");
            round.phase_count += 1;
            let total =
                self.reduce_zone((stage, context, query), ZoneId::ROOT, &list_members, &mut details)?;
            step = stage.finish(context, query, total)?;
        }
        let Step::Done(result) = step else { unreachable!() };
        for cell in self.mesh.get_zone_cells(ZoneId::ROOT).filter(|_| !details.is_empty()) {
            let mut path = Vec::from_iter(self.mesh.get_path_to_root(cell).map(|zone| &details[&zone]));
            path.reverse();
            cell_results.insert(cell, stage.evaluate_cell(context, &result, cell, &path)?);
        }
        round.cell_bytes += cell_results.values().map(Payload::get_byte_count).sum::<usize>();
        let mut members = list_members(ZoneId::ROOT);
        members.sort_by_key(|member| member.node);
        let evaluate = |member: &Member<'_>| {
            let cell_result = cell_results.get(&self.mesh.get_cell(member.node)).cloned().unwrap_or_default();
            stage.evaluate(context, &result, &cell_result, member)
        };
        members.iter().map(evaluate).collect()
    }
}
