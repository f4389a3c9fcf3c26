//! Runs a workflow's reducers over a balanced zone tree as the runtime would, without a network.

use std::sync::Arc;

use nexmoor_core::manifest::{Device, Zone};
use nexmoor_core::stage::{
    Algorithm, Context, Estimate, Member, Payload, Registry, SettingError, Settled, StageError, Step,
};
use nexmoor_core::{Manifest, Mesh, NodeId, ZoneId};
use nexmoor_plan::{RADIO_PROFILES, parse_workflow};

const CELL_SIZE: usize = 16;

/// Each device's input, or `None` for a device that does not contribute.
pub type Inputs = [Option<Vec<f64>>];

/// The largest upward payload at each depth of the zone tree, from the root.
pub type SweepBytes = Vec<usize>;

#[derive(Debug)]
pub struct StageRun {
    pub estimates: Vec<Estimate>,
    pub survey_bytes: SweepBytes,
    /// The phases after input collection.
    pub sweeps: Vec<SweepBytes>,
}

pub struct Driver {
    mesh: Mesh,
    stages: Arc<[Arc<dyn Algorithm>]>,
}

fn add_zone(zones: &mut Vec<Zone>, nodes: &[NodeId]) -> ZoneId {
    let index = zones.len();
    zones.push(Zone { site: vec![nodes[0]], ..Zone::default() });
    if nodes.len() <= CELL_SIZE {
        zones[index].members = nodes.into();
    } else {
        zones[index].children =
            nodes.chunks(nodes.len().div_ceil(4)).map(|part| add_zone(zones, part)).collect();
    }
    ZoneId(index as u32)
}

fn record_payload(bytes: &mut SweepBytes, depth: usize, payload: &Payload) {
    bytes.resize(bytes.len().max(depth + 1), 0);
    bytes[depth] = bytes[depth].max(payload.get_byte_count());
}

impl Driver {
    pub fn new(workflow: &str, node_count: usize, registry: &Registry) -> Result<Self, SettingError> {
        let build_device = |index: usize| Device {
            name: index.to_string().into(),
            group: "".into(),
            position: [0.0; 2],
            address: None,
            signing_key: [0; 32],
            link_key: [0; 32],
            aggregation_key: None,
            input_maximums: Vec::new(),
            is_repeater: false,
        };
        let mut zones = Vec::new();
        add_zone(&mut zones, &(0..node_count as u32).map(NodeId).collect::<Vec<_>>());
        let manifest = Manifest {
            version: 1,
            operator_key: [0; 32],
            delegation: Default::default(),
            lineage: Default::default(),
            radio: RADIO_PROFILES[0].1,
            devices: (0..node_count).map(build_device).collect(),
            links: Vec::new(),
            standby_links: Vec::new(),
            alternates: Default::default(),
            zones,
            workflow: parse_workflow(workflow).unwrap(),
        };
        let mesh = Mesh::new(manifest).unwrap();
        Ok(Self { stages: registry.build_stages(&mesh)?, mesh })
    }

    /// Runs all stages, and returns the run of the last one.
    pub fn run_round(&self, inputs: &Inputs, parameters: &[Option<f64>]) -> Result<StageRun, StageError> {
        let contributor_count = inputs.iter().flatten().count() as u32;
        let context = Context {
            mesh: &self.mesh,
            parameters,
            contributor_count,
            inactive: &[],
            cycle: None,
            state: Default::default(),
        };
        let mut runs: Vec<StageRun> = Vec::new();
        for (spec, stage) in self.mesh.get_manifest().workflow.stages.iter().zip(self.stages.iter()) {
            let members = self.mesh.get_nodes().map(|node| {
                let estimates =
                    spec.upstream.iter().map(|index| &runs[usize::from(*index)].estimates[node.to_index()]);
                let upstream = estimates.cloned().map(Settled::from_uncertified).collect();
                Member {
                    node,
                    input: inputs[node.to_index()].as_deref(),
                    upstream,
                    stored: Default::default(),
                }
            });
            let run = self.run_stage(stage.as_ref(), &context, &members.collect::<Vec<_>>())?;
            runs.push(run);
        }
        Ok(runs.pop().unwrap())
    }

    fn run_stage(
        &self,
        stage: &dyn Algorithm,
        context: &Context<'_>,
        members: &[Member<'_>],
    ) -> Result<StageRun, StageError> {
        let mut run = StageRun { estimates: Vec::new(), survey_bytes: Vec::new(), sweeps: Vec::new() };
        let mut survey_result = None;
        if let Some(survey) = stage.get_survey() {
            let early_context = Context { parameters: &[], contributor_count: 0, ..*context };
            let total = self.reduce_tree(ZoneId::ROOT, &mut run.survey_bytes, &|zone, children| {
                let cell_members =
                    self.mesh.get_zone(zone).members.iter().map(|node| &members[node.to_index()]);
                let terms = cell_members.filter(|member| member.input.is_some()).map(|member| {
                    survey.map(&early_context, &Member { upstream: Vec::new(), ..member.clone() })
                });
                let terms = terms.collect::<Result<Vec<_>, _>>()?;
                let terms: Vec<&Payload> = terms.iter().chain(children.iter().flatten().copied()).collect();
                (!terms.is_empty()).then(|| survey.merge(&early_context, &terms)).transpose()
            })?;
            survey_result = Some(survey.finish(context, total.unwrap())?);
        }
        let mut step = stage.begin(context, survey_result.as_ref())?;
        let result = loop {
            let query = match step {
                Step::Sweep(query) => query,
                Step::Done(result) => break result,
            };
            assert!(query.data.is_valid() && run.sweeps.len() < Step::MAX_SWEEP_COUNT, "{query:?}");
            let mut bytes = Vec::new();
            let total = self.reduce_tree(ZoneId::ROOT, &mut bytes, &|zone, children| {
                let nodes = &self.mesh.get_zone(zone).members;
                let reduction = match nodes.first() {
                    Some(first) => stage.reduce_cell(
                        context,
                        &query,
                        zone,
                        &members[first.to_index()..][..nodes.len()],
                        &[],
                    ),
                    None => stage.reduce_zone(context, &query, zone, children),
                };
                Ok(Some(reduction?.upward))
            })?;
            run.sweeps.push(bytes);
            step = stage.finish(context, &query, total.unwrap())?;
        };
        assert!(result.is_valid(), "{result:?}");
        run.estimates = members
            .iter()
            .map(|member| stage.evaluate(context, &result, &Payload::default(), member))
            .collect::<Result<_, _>>()?;
        Ok(run)
    }

    fn reduce_tree(
        &self,
        zone: ZoneId,
        bytes: &mut SweepBytes,
        reduce_zone: &impl Fn(ZoneId, &[Option<&Payload>]) -> Result<Option<Payload>, StageError>,
    ) -> Result<Option<Payload>, StageError> {
        let children = self
            .mesh
            .get_zone(zone)
            .children
            .iter()
            .map(|child| self.reduce_tree(*child, bytes, reduce_zone));
        let children = children.collect::<Result<Vec<_>, _>>()?;
        let payload = reduce_zone(zone, &children.iter().map(Option::as_ref).collect::<Vec<_>>())?;
        if let Some(payload) = &payload {
            let is_local = Context::for_survey(&self.mesh).is_reduced_locally(zone);
            let is_finite = payload.reals.iter().all(|real| real.is_finite());
            assert!(payload.is_valid() || (is_local && is_finite), "invalid payload {payload:?}");
            record_payload(bytes, self.mesh.get_path_to_root(zone).count() - 1, payload);
        }
        Ok(payload)
    }
}
