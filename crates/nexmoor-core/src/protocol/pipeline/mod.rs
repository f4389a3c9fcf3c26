//! Derives the state of every stage from one round's certified roots.
//!
//! Each sweep's query is a hash of the roots that it depends on, so the state is a pure function of the roots,
//! and a replaced root restarts exactly what depended on it.

mod evaluation;

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

pub(crate) use self::evaluation::Obstacle;
use super::absence::has_quorum;
use super::environment::Environment;
use crate::crypto::Digest;
use crate::stage::{Context, Payload, Query, StageError, Step};
use crate::wire::{Body, Census, Certified, Header};
use crate::{Mesh, NodeId, Reason, Round};

const MAX_ERROR_CHARACTERS: usize = 200;

/// The round's best census, on which every stage rests.
pub(crate) struct Basis {
    pub root: Certified,
    pub census: Census,
    pub parameters: Vec<Option<f64>>,
    /// The excluded and missing devices, ascending.
    pub inactive: Vec<NodeId>,
    has_quorum: bool,
}

impl Basis {
    fn new(mesh: &Mesh, root: &Certified) -> Option<Self> {
        let census = root.get_census()?.clone();
        Some(Self {
            root: root.clone(),
            parameters: census.get_parameter_values(mesh),
            inactive: census.get_inactive(),
            has_quorum: has_quorum(mesh, &census.missing),
            census,
        })
    }

    pub fn get_context<'a>(&'a self, mesh: &'a Mesh) -> Context<'a> {
        let (parameters, inactive) = (&self.parameters, &self.inactive);
        Context { mesh, parameters, contributor_count: self.census.contributor_count, inactive }
    }

    /// Returns whether the devices that the census does not miss are a quorum.
    pub fn has_quorum(&self) -> bool {
        self.has_quorum
    }

    pub fn is_inactive(&self, node: NodeId) -> bool {
        self.inactive.binary_search(&node).is_ok()
    }
}

/// A sweep that has no root yet.
pub(crate) struct Sweep {
    pub stage_index: usize,
    pub id: Digest,
    /// Shared by all sweeps of this run of the stage.
    pub stream: [u8; 4],
    pub query: Query,
}

pub(crate) enum StageState {
    /// The census or an upstream stage is not settled.
    Waiting,
    Failed(StageError),
    Sweeping(Sweep),
    /// `root` is the last root that the result rests on, and `lineage` a hash of all of them.
    Done {
        result: Payload,
        root: Certified,
        lineage: Digest,
    },
}

/// Turns an oversized or non-finite payload into an error, and shortens the message of an error.
pub(crate) fn sanitize_result<T>(
    result: Result<T, StageError>,
    is_valid: impl FnOnce(&T) -> bool,
) -> Result<T, StageError> {
    match result {
        Ok(value) if is_valid(&value) => Ok(value),
        Ok(_) => Err("the processor returned a non-finite number or a payload over 16,000 bytes".into()),
        Err(StageError { reason, message }) => {
            Err(StageError { reason, message: message.chars().take(MAX_ERROR_CHARACTERS).collect() })
        }
    }
}

pub(crate) fn sanitize_step(step: Result<Step, StageError>) -> Result<Step, StageError> {
    sanitize_result(step, |(Step::Sweep(Query { data: payload, .. }) | Step::Done(payload))| {
        payload.is_valid()
    })
}

/// Returns whether a stage's results may be labeled settled and read downstream.
pub(crate) fn is_trusted(environment: &Environment, stage_index: usize) -> bool {
    environment.stages[stage_index].is_verifiable() || environment.mesh.get_policy().assume_no_corrupt_devices
}

pub(crate) struct Pipeline {
    pub census_query: Digest,
    /// The best root of each query. A root may arrive before those that it depends on.
    roots: BTreeMap<Digest, Certified>,
    /// The roots that the stages rest on, each after its dependencies.
    pub chain: Vec<Certified>,
    /// The iteration streams of the stages that have begun on the current census.
    pub streams: Vec<[u8; 4]>,
    pub basis: Option<Basis>,
    pub stages: Vec<StageState>,
}

impl Pipeline {
    pub fn new(round: Round) -> Self {
        let census_query = Header::get_census_query(round);
        Self {
            census_query,
            roots: BTreeMap::new(),
            chain: Vec::new(),
            streams: Vec::new(),
            basis: None,
            stages: Vec::new(),
        }
    }

    pub fn get_root(&self, query: Digest) -> Option<&Certified> {
        self.roots.get(&query)
    }

    /// Stores `root` and returns true, unless its query has an equal or better one.
    pub fn insert_root(&mut self, environment: &Environment, root: &Certified) -> bool {
        if self.get_root(root.header.query).is_some_and(|held| held.get_order() >= root.get_order()) {
            return false;
        }
        self.roots.insert(root.header.query, root.clone());
        if root.header.query == self.census_query {
            self.basis = Basis::new(&environment.mesh, root);
        }
        self.chain = self.basis.iter().map(|basis| basis.root.clone()).collect();
        self.stages.clear();
        self.streams.clear();
        for stage_index in 0..environment.stages.len() {
            let state = self.resolve_stage(environment, stage_index).unwrap_or_else(StageState::Failed);
            self.stages.push(state);
        }
        true
    }

    fn resolve_stage(
        &mut self,
        environment: &Environment,
        stage_index: usize,
    ) -> Result<StageState, StageError> {
        let Some(basis) = &self.basis else { return Ok(StageState::Waiting) };
        if basis.census.contributor_count == 0 {
            return Err(StageError::new(Reason::NoContributors, "no device has an input"));
        }
        let mut lineage =
            Digest::compute("stage", &(self.census_query, basis.root.get_content(), stage_index as u32));
        for upstream in environment.mesh.get_manifest().workflow.stages[stage_index].get_upstream_indexes() {
            match &self.stages[upstream] {
                StageState::Done { lineage: upstream_lineage, .. }
                    if basis.census.is_accepted && is_trusted(environment, upstream) =>
                {
                    lineage = Digest::compute("upstream", &(lineage, upstream_lineage));
                }
                _ => return Ok(StageState::Waiting),
            }
        }
        let survey = basis.census.surveys[stage_index].clone().transpose()?;
        let context = basis.get_context(&environment.mesh);
        let mut step = sanitize_step(environment.stages[stage_index].begin(&context, survey.as_ref()))?;
        let (stream, mut last_root) = (lineage.to_prefix(), &basis.root);
        self.streams.push(stream);
        for _ in 0..=Step::MAX_SWEEP_COUNT {
            let query = match step {
                Step::Done(result) => {
                    return Ok(StageState::Done { result, root: last_root.clone(), lineage });
                }
                Step::Sweep(_) if !basis.census.is_accepted => return Ok(StageState::Waiting),
                Step::Sweep(query) => query,
            };
            let Some(root) = self.roots.get(&lineage) else {
                return Ok(StageState::Sweeping(Sweep { stage_index, id: lineage, stream, query }));
            };
            self.chain.push(root.clone());
            let Body::Step(next_step) = &root.body else { break };
            (step, last_root) = (next_step.clone()?, root);
            lineage = Digest::compute("next sweep", &(lineage, root.get_content()));
        }
        Err(StageError::new(Reason::NotConverged, "the stage did not finish within its 64 sweeps"))
    }

    /// Returns the census if the stages may run on it.
    pub fn get_accepted_basis(&self) -> Option<&Basis> {
        self.basis.as_ref().filter(|basis| basis.census.is_accepted)
    }

    pub fn get_sweeps(&self) -> impl Iterator<Item = &Sweep> {
        self.stages
            .iter()
            .filter_map(|state| if let StageState::Sweeping(sweep) = state { Some(sweep) } else { None })
    }

    /// Returns whether witnesses still work on `query`. A census can always improve.
    pub fn is_active(&self, query: Digest) -> bool {
        query == self.census_query || self.get_sweeps().any(|sweep| sweep.id == query)
    }
}
