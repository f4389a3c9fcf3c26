//! Tests of the planner through its public interface.

mod addresses;
mod aggregation;
mod ambiguities;
mod caps;
mod columns;
mod files;
mod input_changes;
mod keys;
mod layout;
mod limits;
mod links;
mod matrix_market;
mod repeaters;
mod report;
mod robustness;
mod workflow;

use nexmoor_core::manifest::Workflow;
use nexmoor_core::stage::Registry;
use nexmoor_plan::files::TableReader;
use nexmoor_plan::{Deployment, KeySource, Plan, PlanError, build_plan};
use tempfile::TempDir;

type Edges = Vec<(u32, u32)>;

fn write_files(files: &[(&str, &str)]) -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    files.iter().for_each(|(name, content)| std::fs::write(directory.path().join(name), content).unwrap());
    directory
}

fn write_compressed(path: &std::path::Path, content: &[u8], repetition_count: usize) {
    let mut bytes = Vec::new();
    std::io::copy(&mut flate2::read::GzEncoder::new(content, flate2::Compression::fast()), &mut bytes)
        .unwrap();
    std::fs::write(path, bytes.repeat(repetition_count)).unwrap();
}

/// Returns the deployment of `files`, and the notes on them.
fn read_files(files: &[(&str, &str)]) -> Result<(Deployment, Vec<String>), PlanError> {
    let reader = TableReader::default();
    Ok((Deployment::read_with_reader(write_files(files).path(), &[], &reader)?, reader.list_notes()))
}

fn plan_deployment(deployment: &Deployment) -> Plan {
    build_plan(deployment, &Registry::default(), KeySource::Seeded(1)).unwrap()
}

fn plan_edges(node_count: u32, edges: &[(u32, u32)]) -> Plan {
    plan_deployment(&Deployment::from_edges(node_count, edges.iter().copied(), Workflow::default()))
}

fn build_chain(node_count: u32) -> Edges {
    (1..node_count).map(|node| (node - 1, node)).collect()
}

fn build_grid(width: u32, height: u32) -> Edges {
    let horizontal = (0..width * height).filter(|node| node % width > 0).map(|node| (node - 1, node));
    horizontal.chain((width..width * height).map(|node| (node - width, node))).collect()
}

/// A seeded pseudo-random generator.
struct Random(u64);

impl Random {
    fn draw_below(&mut self, bound: u32) -> u32 {
        self.0 = self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (self.0 >> 33) as u32 % bound
    }

    /// Returns a random tree plus up to `extra_count` edges, with at most 16 neighbors for each node.
    fn build_graph(&mut self, node_count: u32, extra_count: u32) -> Edges {
        let mut degrees = vec![0; node_count as usize];
        let mut edges = std::collections::BTreeSet::new();
        for index in 1..node_count + extra_count {
            let second = if index < node_count { index } else { self.draw_below(node_count) };
            let first =
                (0..20).map(|_| self.draw_below(second.max(1))).find(|node| degrees[*node as usize] < 16);
            if let Some(first) = first
                && first != second
                && degrees[second as usize] < 16
                && edges.insert((first, second))
            {
                degrees[first as usize] += 1;
                degrees[second as usize] += 1;
            }
        }
        edges.into_iter().collect()
    }
}

/// Returns the sizes of the components of the subgraph on the nodes for which `is_included` holds.
fn list_component_sizes(plan: &Plan, is_included: impl Fn(nexmoor_core::NodeId) -> bool) -> Vec<usize> {
    let mut unvisited: std::collections::BTreeSet<_> =
        plan.mesh.get_nodes().filter(|node| is_included(*node)).collect();
    let mut sizes = Vec::new();
    while let Some(start) = unvisited.pop_first() {
        let (mut stack, mut size) = (vec![start], 0);
        while let Some(node) = stack.pop() {
            size += 1;
            stack.extend(
                plan.mesh
                    .get_neighbors(node)
                    .iter()
                    .map(|edge| edge.node)
                    .filter(|node| unvisited.remove(node)),
            );
        }
        sizes.push(size);
    }
    sizes
}

#[track_caller]
fn assert_error(error: impl ToString, expected_parts: &[&str]) {
    let message = error.to_string();
    assert!(
        expected_parts.iter().all(|part| message.contains(part)),
        "{message:?} lacks one of {expected_parts:?}"
    );
}
