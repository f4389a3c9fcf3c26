//! Runs a stage as the runtime would, with random delays and losses in the iteration and a hook for corrupt hosts.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use nexmoor_core::stage::{
    Algorithm, Context, Estimate, Iteration, IterationStart, Member, Payload, Placement, Query, Sample,
    SettingError, Step,
};
use nexmoor_core::{Mesh, NodeId, ZoneId};

use crate::problem::{Problem, Random, build_mesh};

/// Alters a publication (`false`) or a commit (`true`) of a unit's first host, or withholds it.
pub type Tamper<'a> = &'a dyn Fn(ZoneId, bool, Payload) -> Option<Payload>;

pub struct Driver {
    pub problem: Problem,
    pub mesh: Mesh,
    pub algorithm: Arc<dyn Algorithm>,
    pub report: Vec<String>,
    /// The probability that a pending publication is delivered in one step of the iteration.
    pub delivery_probability: f64,
    pub max_sweep_count: usize,
    /// The cycle of the round.
    pub cycle: Option<u64>,
    /// Whether the hosts that units have moved to are tampered with too.
    pub corrupts_moved_units: bool,
    commits: BTreeMap<ZoneId, Payload>,
    pub saved_states: BTreeMap<ZoneId, Payload>,
    pub publication_count: usize,
    pub queries: Vec<Query>,
    /// Each unit's move count and iteration.
    hosts: BTreeMap<ZoneId, (u8, Box<dyn Iteration>)>,
    /// What each unit has started from.
    operands: BTreeMap<ZoneId, Option<Payload>>,
    /// The latest publication for each receiver and publisher, which the runtime sends again in each phase.
    published: BTreeMap<ZoneId, BTreeMap<u32, Payload>>,
    random: Random,
}

impl Driver {
    pub fn new(problem: Problem) -> Result<Self, SettingError> {
        Self::with_planned_period(problem.period, problem)
    }

    /// Plans as if the period were `planned_period`, as release 0.3.0 did, which ignored the period.
    pub fn with_planned_period(
        planned_period: std::time::Duration,
        problem: Problem,
    ) -> Result<Self, SettingError> {
        let (mesh, mut spec) =
            (build_mesh(problem.side, problem.region_size, problem.period), problem.to_spec());
        let registry = nexmoor_processors::build_registry();
        let factory = registry.get_factory(&spec)?;
        Ok(Self {
            report: factory
                .prepare(&build_mesh(problem.side, problem.region_size, planned_period), &mut spec)?,
            algorithm: factory.build(&mesh, &spec)?,
            delivery_probability: 0.3,
            max_sweep_count: 8,
            cycle: None,
            corrupts_moved_units: false,
            commits: BTreeMap::new(),
            saved_states: BTreeMap::new(),
            publication_count: 0,
            queries: Vec::new(),
            hosts: BTreeMap::new(),
            operands: BTreeMap::new(),
            published: BTreeMap::new(),
            random: Random(11),
            problem,
            mesh,
        })
    }

    fn get_context(&self) -> Context<'_> {
        Context {
            mesh: &self.mesh,
            parameters: &[],
            contributor_count: 1,
            inactive: &[],
            cycle: self.cycle,
            state: Default::default(),
        }
    }

    fn get_member(&self, node: NodeId) -> Member<'_> {
        let input = self.problem.sources[node.to_index()].as_ref().map(std::slice::from_ref);
        Member::new(node, input)
    }

    fn get_members(&self, zone: ZoneId) -> Vec<Member<'_>> {
        self.mesh.get_zone_nodes(zone).iter().map(|node| self.get_member(*node)).collect()
    }

    /// Returns the unit of the iteration that holds `node`. A device's own unit has the device's number.
    pub fn get_unit(&self, node: NodeId) -> ZoneId {
        let Ok(Step::Sweep(query)) = self.algorithm.begin(&self.get_context(), None) else {
            panic!("the stage does not begin with a sweep")
        };
        let zone = query.iteration.unwrap().placement.get_unit(&self.mesh, self.mesh.get_cell(node));
        zone.unwrap_or(ZoneId(node.0))
    }

    fn start_hosts(&mut self, query: &Query) {
        let moves: BTreeMap<_, _> = query.iteration.iter().flat_map(|plan| plan.moves.clone()).collect();
        for unit in self.mesh.get_nodes().map(|node| self.get_unit(node)).collect::<BTreeSet<_>>() {
            let move_count = moves.get(&unit.0).copied().unwrap_or(0);
            let placement = query.iteration.as_ref().unwrap().placement;
            let is_shard = placement == Placement::Shard;
            let operand = is_shard.then(|| {
                self.algorithm
                    .prepare_unit(&self.get_context(), query, unit, &self.get_members(unit))
                    .unwrap()
            });
            let has_new_operand =
                self.operands.insert(unit, operand.clone()).is_none_or(|held| held != operand);
            if has_new_operand || self.hosts.get(&unit).is_none_or(|host| host.0 != move_count) {
                if move_count > 0 {
                    self.saved_states.remove(&unit);
                }
                let members = &match placement.is_per_device() {
                    true => vec![self.get_member(NodeId(unit.0))],
                    false => self.get_members(unit),
                };
                let start = IterationStart {
                    query,
                    unit: unit.0,
                    is_binding: true,
                    members: if is_shard { &[] } else { members },
                    operand: operand.as_ref(),
                    saved_state: self.saved_states.get(&unit),
                };
                let iteration = self.algorithm.start_iteration(&self.get_context(), &start).unwrap();
                self.published.values_mut().for_each(|values| drop(values.remove(&unit.0)));
                self.hosts.insert(unit, (move_count, iteration));
            }
        }
    }

    fn run_iteration(&mut self, query: &Query, step_count: u32, tamper: Tamper<'_>) {
        self.start_hosts(query);
        let mut commits = BTreeMap::<ZoneId, Option<Payload>>::new();
        // The newest undelivered publication for each receiver and publisher.
        let mut pending = self.published.clone();
        for step in 0..=step_count {
            for (unit, (move_count, iteration)) in &mut self.hosts {
                let alter = |is_commit, value| {
                    if *move_count == 0 || self.corrupts_moved_units {
                        tamper(*unit, is_commit, value)
                    } else {
                        Some(value)
                    }
                };
                let is_delivered =
                    |_: &u32, _: &mut Payload| self.random.draw_fraction() < self.delivery_probability;
                let arrivals: Vec<_> =
                    pending.entry(*unit).or_default().extract_if(.., is_delivered).collect();
                if step > 0 && step < step_count && arrivals.is_empty() {
                    continue;
                }
                let (publisher, version, age) = (NodeId(0), Default::default(), Duration::ZERO);
                let samples = arrivals.iter().map(|(peer, value)| Sample {
                    peer: *peer,
                    publisher,
                    version,
                    age,
                    is_new: true,
                    value,
                });
                let update = iteration.update(query, &samples.collect::<Vec<_>>()).unwrap();
                for publication in update.publications {
                    assert!(publication.value.is_valid());
                    self.publication_count += 1;
                    if let Some(value) = alter(false, publication.value) {
                        for peer in publication.peer.map_or_else(|| iteration.get_peers(), |peer| vec![peer])
                        {
                            for values in [&mut pending, &mut self.published] {
                                values.entry(ZoneId(peer)).or_default().insert(unit.0, value.clone());
                            }
                        }
                    }
                }
                if update.is_converged || step == step_count {
                    commits.entry(*unit).or_insert_with(|| {
                        self.saved_states.insert(*unit, iteration.save_state());
                        alter(true, iteration.get_commit())
                    });
                }
            }
            if commits.len() == self.hosts.len() {
                break;
            }
        }
        self.commits = commits.into_iter().filter_map(|(unit, commit)| Some((unit, commit?))).collect();
    }

    fn reduce(
        &self,
        query: &Query,
        zone: ZoneId,
        details: &mut BTreeMap<ZoneId, Payload>,
    ) -> Option<Payload> {
        let is_absent = |node: &NodeId| self.problem.sources[node.to_index()].is_none();
        if query.iteration.is_none() && self.mesh.get_zone_nodes(zone).iter().all(is_absent) {
            return None;
        }
        let children = self.mesh.get_zone(zone).children.iter();
        let children: Vec<_> = children.map(|child| self.reduce(query, *child, details)).collect();
        let reduction = if children.is_empty() {
            let nodes = self.mesh.get_zone_nodes(zone).iter().filter(|_| query.iteration.is_some());
            let units: BTreeSet<_> = nodes.map(|node| self.get_unit(*node)).collect();
            self.algorithm.reduce_cell(
                &self.get_context(),
                query,
                zone,
                &self.get_members(zone),
                &units.into_iter().map(|unit| self.commits.get(&unit)).collect::<Vec<_>>(),
            )
        } else {
            self.algorithm.reduce_zone(
                &self.get_context(),
                query,
                zone,
                &children.iter().map(Option::as_ref).collect::<Vec<_>>(),
            )
        };
        let reduction = reduction.unwrap();
        assert!(reduction.upward.is_valid() && reduction.detail.as_ref().is_some_and(Payload::is_valid));
        details.extend(reduction.detail.map(|detail| (zone, detail)));
        Some(reduction.upward)
    }

    /// Returns the estimate of each contributor, or `None` if the stage has not ended after `max_sweep_count`.
    pub fn run_round(&mut self, tamper: Tamper<'_>) -> Option<BTreeMap<NodeId, Estimate>> {
        (self.hosts, self.published, self.queries, self.publication_count) = Default::default();
        let (mut step, mut details) =
            (self.algorithm.begin(&self.get_context(), None).unwrap(), BTreeMap::new());
        let result = loop {
            match step {
                Step::Done(result) => break result,
                Step::Sweep(_) if self.queries.len() == self.max_sweep_count => return None,
                Step::Sweep(query) => {
                    if let Some(plan) = &query.iteration {
                        let step_count =
                            f64::from(plan.timeout_hops) * 0.3 / self.delivery_probability.max(0.01);
                        self.run_iteration(&query, step_count as u32, tamper);
                    }
                    let total = self.reduce(&query, ZoneId::ROOT, &mut details).unwrap();
                    step = self.algorithm.finish(&self.get_context(), &query, total).unwrap();
                    self.queries.push(query);
                }
            }
        };
        let evaluate = |node| {
            let (context, cell) = (self.get_context(), self.mesh.get_cell(node));
            let mut path: Vec<_> = self.mesh.get_path_to_root(cell).map(|zone| &details[&zone]).collect();
            path.reverse();
            let cell_result = self.algorithm.evaluate_cell(&context, &result, cell, &path).unwrap();
            (node, self.algorithm.evaluate(&context, &result, &cell_result, &self.get_member(node)).unwrap())
        };
        Some(
            self.mesh
                .get_nodes()
                .filter(|node| self.problem.sources[node.to_index()].is_some())
                .map(evaluate)
                .collect(),
        )
    }

    /// Runs a round, and asserts that `method` gives every device a bound that is true and within the tolerance.
    pub fn assert_round_settles(&mut self, method: &str, tamper: Tamper<'_>) {
        let exact = self.problem.solve_exactly();
        let floor = 1e-3 * exact.iter().fold(0.0_f64, |largest, value| largest.max(value.abs()));
        for (node, estimate) in self.run_round(tamper).expect("the stage did not end") {
            let wells = self.problem.get_wells(node.to_index());
            assert_eq!((estimate.method, estimate.values.len()), (method, wells.len()));
            assert!(estimate.relative_error <= 1e-6, "{node:?}: {estimate:?}");
            for (expected, actual) in wells.keys().map(|row| exact[*row]).zip(&estimate.values) {
                let error = (actual - expected).abs();
                assert!(
                    error <= estimate.absolute_error,
                    "{node:?}: expected {expected}, found {estimate:?}"
                );
                assert!(
                    error <= estimate.relative_error * expected.abs().max(floor),
                    "{node:?}: {estimate:?}"
                );
            }
        }
    }
}

pub fn keep_payload(_unit: ZoneId, _is_commit: bool, payload: Payload) -> Option<Payload> {
    Some(payload)
}

#[track_caller]
pub fn assert_refused(problem: Problem, key: &str, cause: &str) {
    let error = Driver::new(problem).err().expect("the problem was accepted");
    assert!(error.key == key && error.message.contains(cause), "{error}");
}

/// Plans `problem` and asserts that one round without corrupt hosts settles by `method`.
pub fn assert_settles(problem: Problem, method: &str) -> Driver {
    let mut driver = Driver::new(problem).unwrap();
    driver.assert_round_settles(method, &keep_payload);
    driver
}

pub fn scale_payload(mut payload: Payload, factor: f64) -> Option<Payload> {
    payload.reals.iter_mut().for_each(|real| *real *= factor);
    Some(payload).filter(Payload::is_valid)
}
