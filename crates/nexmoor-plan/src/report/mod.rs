//! What an operator should know about a plan: weak spots, predicted cost, and the links that would help most.

mod allotments;
mod blocks;
mod budget;
mod committees;
mod iterations;
mod prediction;
mod suggestions;
mod text;

use nexmoor_core::NodeId;
use nexmoor_core::robustness::find_robust_nodes;
use serde::Serialize;

pub use self::allotments::AllotmentReport;
use self::blocks::Blocks;
pub use self::budget::{DeviceBudget, ResourceUse};
pub use self::committees::CommitteeReport;
pub use self::iterations::IterationPrediction;
pub use self::prediction::Prediction;
pub use self::text::format_list;
use crate::Plan;
use crate::graph::Graph;

/// The most links that [`Report::build`] suggests.
pub const DEFAULT_SUGGESTION_COUNT: usize = 6;

/// The analysis of a plan. `Name` is the caller's type for a device's name. `Display` gives a summary.
#[derive(Clone, Debug, Serialize)]
pub struct Report<Name = String> {
    /// The manifest's version.
    pub manifest_version: u32,
    /// The size of the signed manifest, which every device stores.
    pub manifest_bytes: usize,
    /// The number of devices.
    pub device_count: usize,
    /// The number of radio links.
    pub link_count: usize,
    /// The number of standby links, which no figure of the report counts on.
    pub standby_link_count: usize,
    /// The number of zones that have no children.
    pub cell_count: usize,
    /// The number of zones on the longest path from a cell to the root.
    pub level_count: usize,
    /// The members of the first root committee.
    pub root_witnesses: Vec<Name>,
    /// The members of each region's storing sites, in the order of those sites.
    pub region_witnesses: Vec<Vec<Name>>,
    /// What each kind of committee tolerates.
    pub committees: Vec<CommitteeReport>,
    /// The further positions to which the roots and the council can move.
    pub alternate_center_count: usize,
    /// The devices that lie in no provably 3-robust region.
    pub weak_devices: Vec<Name>,
    /// The weak devices with fewer than 3 neighbors.
    pub low_degree_devices: Vec<Name>,
    /// The devices whose failure disconnects the mesh, worst first.
    pub cut_vertices: Vec<CutVertex<Name>>,
    /// The sum of their `disconnected_count`. If each device is down 1% of the time, a hundredth of this is cut off on average.
    pub exposure: usize,
    /// The modelled time and airtime.
    pub prediction: Prediction<Name>,
    /// The modelled memory, CPU time and disk writes.
    pub device_budget: DeviceBudget,
    /// New links between devices that are probably in range, the best first. Each is rated with those before it in place.
    pub suggested_links: Vec<SuggestedLink<Name>>,
    /// What each stage's processor reported.
    pub stages: Vec<StageReport>,
    /// Problems that do not prevent planning.
    pub warnings: Vec<String>,
}

/// A device whose failure disconnects the mesh.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct CutVertex<Name> {
    /// The device.
    pub device: Name,
    /// The number of other devices that are then outside the largest remaining part.
    pub disconnected_count: usize,
}

/// A link that would improve the mesh.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct SuggestedLink<Name> {
    /// The two ends.
    pub devices: [Name; 2],
    /// Their distance.
    pub distance_m: f32,
    /// The number of devices that no longer depend on a cut vertex.
    pub protected_count: usize,
    /// Whether the ends are out of range, and need a repeater midway.
    pub needs_repeater: bool,
    /// The decrease of [`Report::exposure`].
    pub avoided_exposure: usize,
    /// The modelled decrease of [`Prediction::sweep_s`].
    pub saved_s: f64,
    /// The modelled decrease of [`Prediction::round_s`], if the committees stay where they are.
    pub saved_round_s: f64,
}

/// One stage's part of the report.
#[derive(Clone, Debug, Serialize)]
pub struct StageReport {
    /// The stage's name.
    pub name: String,
    /// The processor's name.
    pub processor: String,
    /// The processor's lines.
    pub notes: Vec<String>,
    /// The cost of the exchanges between neighbors, if the stage has any that can be predicted.
    pub iterations: Option<IterationPrediction>,
}

impl StageReport {
    fn from_plan(plan: &Plan, stage_index: usize) -> Self {
        let spec = &plan.mesh.get_manifest().workflow.stages[stage_index];
        let mut notes = plan.stage_notes[stage_index].clone();
        let forecast =
            plan.stages[stage_index].forecast_iterations(&plan.mesh, spec).unwrap_or_else(|error| {
                notes.push(format!("warning: the prediction leaves out this stage's iterations: {error}"));
                None
            });
        let iterations = forecast.map(|forecast| IterationPrediction::from_forecast(&plan.mesh, &forecast));
        notes.extend(iterations.as_ref().map(IterationPrediction::format_note));
        Self { name: spec.name.clone(), processor: spec.processor.clone(), notes, iterations }
    }
}

impl<Name> Report<Name> {
    /// Analyzes `plan`. `convert_name` wraps each device name; pass `String::from` for plain strings.
    pub fn build(plan: &Plan, convert_name: impl Fn(String) -> Name) -> Self {
        Self::build_with_suggestions(plan, DEFAULT_SUGGESTION_COUNT, convert_name)
    }

    /// Like [`Self::build`], with up to `suggestion_count` suggested links.
    pub fn build_with_suggestions(
        plan: &Plan,
        suggestion_count: usize,
        convert_name: impl Fn(String) -> Name,
    ) -> Self {
        let (mesh, manifest) = (&*plan.mesh, plan.mesh.get_manifest());
        let get_name = |node: usize| convert_name(manifest.devices[node].name.to_string());
        let graph = Graph::from_links(mesh.get_node_count(), &manifest.links, &manifest.radio);
        let nodes = 0..mesh.get_node_count();
        let is_robust = find_robust_nodes(mesh, &[]);
        let disconnected_counts = Blocks::find(&graph).disconnected_counts;
        let mut cut_nodes: Vec<_> = nodes.clone().filter(|node| disconnected_counts[*node] > 0).collect();
        cut_nodes.sort_by_key(|node| std::cmp::Reverse(disconnected_counts[*node]));
        let stages: Vec<_> =
            (0..plan.stages.len()).map(|index| StageReport::from_plan(plan, index)).collect();
        let iterations: Vec<_> = stages.iter().filter_map(|stage| stage.iterations.as_ref()).collect();
        let costs: Vec<_> = plan.stage_costs.iter().flatten().copied().collect();
        let prediction = Prediction::compute(mesh, &graph, &iterations, &costs, get_name);

        let mut warnings = Vec::new();
        let unaddressed_count = manifest.devices.iter().filter(|device| device.address.is_none()).count();
        if unaddressed_count > 0 {
            warnings.push(format!(
                "{unaddressed_count} devices have no UDP address, so their neighbors cannot reach them; add an address \
                 column to nodes.csv, or pass --base-port to run the mesh on one machine"
            ));
        }
        warnings.extend(prediction.format_airtime_warning(mesh));
        let deadline_s = mesh.get_policy().deadline.as_secs_f64();
        if prediction.round_s > deadline_s {
            let round_s = prediction.round_s;
            warnings.push(format!(
                "a round takes about {round_s:.0} s, which exceeds the deadline of {deadline_s} s"
            ));
        }
        warnings
            .extend(stages.iter().filter_map(|stage| stage.iterations.as_ref()?.format_warning(&stage.name)));
        let period_s = mesh.get_policy().period.as_secs_f64();
        for (stage, cost) in stages.iter().zip(&plan.stage_costs) {
            warnings.extend(cost.filter(|cost| cost.time_s > period_s).map(|cost| {
                format!(
                    "stage {} is not expected to settle: it takes about {:.0} s, and the period is {period_s} s; choose \
                     a faster method or a longer period",
                    stage.name, cost.time_s
                )
            }));
        }
        let count_levels = |node| mesh.get_path_to_root(mesh.get_cell(node)).count();
        let configuration = mesh.get_first_configuration();
        let list_names = |nodes: &[NodeId]| nodes.iter().map(|node| get_name(node.to_index())).collect();
        Self {
            manifest_version: manifest.version,
            manifest_bytes: plan.signed_manifest.get_bytes().len(),
            device_count: nodes.len(),
            link_count: manifest.links.len(),
            alternate_center_count: manifest.alternates.centers.len(),
            standby_link_count: manifest.standby_links.len(),
            cell_count: manifest.zones.iter().filter(|zone| zone.children.is_empty()).count(),
            level_count: mesh.get_nodes().map(count_levels).max().unwrap_or(0),
            root_witnesses: list_names(&configuration.roots[0].members),
            region_witnesses: configuration
                .regions
                .iter()
                .map(|sites| list_names(&sites.list_members()))
                .collect(),
            committees: committees::list_committee_reports(mesh),
            weak_devices: nodes.clone().filter(|node| !is_robust[*node]).map(get_name).collect(),
            low_degree_devices: nodes.filter(|node| graph.get_edges(*node).len() < 3).map(get_name).collect(),
            cut_vertices: (cut_nodes.into_iter())
                .map(|node| CutVertex {
                    device: get_name(node),
                    disconnected_count: disconnected_counts[node],
                })
                .collect(),
            exposure: disconnected_counts.iter().sum(),
            suggested_links: suggestions::suggest_links(
                mesh,
                graph,
                (prediction.round_s, suggestion_count),
                get_name,
            ),
            prediction,
            device_budget: DeviceBudget::from_plan(plan),
            stages,
            warnings,
        }
    }
}
