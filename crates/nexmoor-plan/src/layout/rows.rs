//! Decides which device holds each row of a sparse matrix, in a given mesh or in one that exists only to solve it.

use std::collections::{BTreeSet, VecDeque};

use nexmoor_core::manifest::SparseMatrix;

use super::bisect::{Balance, bisect_graph};
use crate::graph::Graph;

/// Links that follow couplings are added up to this many neighbors.
const MAX_DEGREE: usize = 8;

/// An assignment of rows to devices, with a connected mesh in which coupled rows are close.
#[derive(Clone, Debug)]
pub struct RowPartition {
    /// The index of each row's device. Every device has at least one row.
    pub row_devices: Vec<u32>,
    /// The links, each listed once. The mesh stays connected without any devices that are not adjacent in index.
    pub edges: Vec<(u32, u32)>,
}

fn build_coupling_graph(matrix: &SparseMatrix) -> Graph {
    let list_edges =
        |row| matrix.get_row_entries(row as u32).map(move |(column, _)| (row, column as usize, 1));
    Graph::from_edges(matrix.get_row_count(), (0..matrix.get_row_count()).flat_map(list_edges))
}

/// Returns the index of the device that holds each row of `matrix`. `wells` has the rows of each device's wells.
///
/// Each device's rows grow outward from its wells along the couplings, and the device with the fewest goes next.
pub(crate) fn assign_rows(matrix: &SparseMatrix, wells: &SparseMatrix) -> Vec<u32> {
    let (couplings, devices) = (build_coupling_graph(matrix), 0..wells.get_row_count());
    let list_wells = |device| wells.get_row_entries(device as u32).map(|well| well.0 as usize).collect();
    let mut frontiers: Vec<VecDeque<usize>> = devices.clone().map(list_wells).collect();
    // Pairs of a row count and a device. An idle device has an empty frontier.
    let (mut active, mut idle): (BTreeSet<_>, _) =
        (devices.map(|device| (0, device)).collect(), BTreeSet::new());
    let (mut row_devices, mut rows) = (vec![None; matrix.get_row_count()], 0..matrix.get_row_count());
    loop {
        while let Some((row_count, device)) = active.pop_first() {
            let frontier = &mut frontiers[device];
            if let Some(row) =
                std::iter::from_fn(|| frontier.pop_front()).find(|row| row_devices[*row].is_none())
            {
                row_devices[row] = Some(device as u32);
                frontier.extend(couplings.get_edges(row).iter().map(|edge| edge.0));
                active.insert((row_count + 1, device));
            } else {
                idle.insert((row_count, device));
            }
        }
        // A part of the matrix without any well.
        let (Some(row), Some(entry)) = (rows.find(|row| row_devices[*row].is_none()), idle.pop_first())
        else {
            return row_devices.into_iter().flatten().collect();
        };
        frontiers[entry.1].push_back(row);
        active.insert(entry);
    }
}

/// Appends the rows of each of `device_count` devices to `parts`, by recursive bisection of the couplings.
fn split_rows(couplings: &Graph, rows: Vec<usize>, device_count: usize, parts: &mut Vec<Vec<usize>>) {
    if device_count == 1 {
        return parts.push(rows);
    }
    let subgraph = couplings.induce_subgraph(&rows);
    let components = subgraph.find_components(|_| true);
    let bridges = components.windows(2).map(|pair| (pair[0][0], pair[1][0], 1));
    let connected = Graph::from_edges(rows.len(), subgraph.iterate_edges().chain(bridges));
    let is_first = bisect_graph(&connected, &vec![1; rows.len()], Balance::for_parts(device_count), 0);
    let select_rows = |side: bool| -> Vec<usize> {
        rows.iter().zip(&is_first).filter(|(_, is_first)| **is_first == side).map(|(row, _)| *row).collect()
    };
    let (mut first, mut second) = (select_rows(true), select_rows(false));
    // A dense graph has no balanced cut that beats an unbalanced one, and any split of it is as good.
    if first.len().min(second.len()) * 8 < rows.len() {
        (first, second) = (rows[..rows.len() / 2].to_vec(), rows[rows.len() / 2..].to_vec());
    }
    let first_count = ((device_count * first.len() + rows.len() / 2) / rows.len()).clamp(1, device_count - 1);
    split_rows(couplings, first, first_count, parts);
    split_rows(couplings, second, device_count - first_count, parts);
}

/// Partitions the rows of `matrix` over `device_count` devices, limited to the range from 1 to the row count.
pub fn partition_rows(matrix: &SparseMatrix, device_count: usize) -> RowPartition {
    let (row_count, couplings, mut parts) =
        (matrix.get_row_count(), build_coupling_graph(matrix), Vec::new());
    split_rows(&couplings, (0..row_count).collect(), device_count.min(row_count).max(1), &mut parts);
    let mut row_devices = vec![0; row_count];
    (0..).zip(&parts).for_each(|(device, rows)| rows.iter().for_each(|row| row_devices[*row] = device));

    let device_edges = couplings
        .iterate_edges()
        .map(|(a, b, weight)| (row_devices[a] as usize, row_devices[b] as usize, weight));
    let mut candidates: Vec<_> = Graph::from_edges(parts.len(), device_edges)
        .iterate_edges()
        .filter(|edge| edge.1 - edge.0 > 2)
        .collect();
    candidates.sort_by_key(|edge| std::cmp::Reverse(edge.2));
    // Links to the next two indexes connect the mesh whatever the couplings are.
    let chain = (0..parts.len()).flat_map(|device| [(device, device + 1, 0), (device, device + 2, 0)]);
    let (mut degrees, mut edges) = (vec![0; parts.len()], Vec::new());
    for (first, second, _) in chain.filter(|edge| edge.1 < parts.len()).chain(candidates) {
        if degrees[first].max(degrees[second]) < MAX_DEGREE {
            degrees[first] += 1;
            degrees[second] += 1;
            edges.push((first as u32, second as u32));
        }
    }
    RowPartition { row_devices, edges }
}
