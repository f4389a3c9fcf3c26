//! Without a wells file, the k-th device pumps at row k. This module finds evidence against that order.

use nexmoor_core::manifest::SparseMatrix;

pub(super) const ROW_ORDER_REMEDY: &str = "If the k-th device of nodes.csv does pump at row k, pass --rows-in-node-order or set rows_in_node_order = true";
/// The most rows whose couplings are compared with the positions.
const MAX_SAMPLE_COUNT: usize = 256;
/// How many standard deviations must separate the nearest possible couplings from random ones for any verdict.
/// That takes about 25 devices. In a smaller mesh, a few long couplings between farms can dominate.
const MIN_SEPARATION: f64 = 12.0;

/// Returns whether the devices of coupled rows are closer to being random pairs than to being nearest neighbors.
///
/// Groundwater flows between adjacent cells, so in the right order a row is coupled to nearby devices. The measure is
/// the rank of a coupled device by distance, as a share of the devices, which no uneven density distorts.
pub(super) fn are_couplings_unrelated_to_positions(matrix: &SparseMatrix, positions: &[[f32; 2]]) -> bool {
    let device_count = positions.len();
    if matrix.get_row_count() != device_count {
        return false;
    }
    let (mut rank_sum, mut nearest_rank_sum, mut coupling_count) = (0, 0, 0);
    for row in (0..device_count).step_by(device_count.div_ceil(MAX_SAMPLE_COUNT)) {
        let [x, y] = positions[row];
        let get_distance = |column: usize| (positions[column][0] - x).hypot(positions[column][1] - y);
        let mut distances = Vec::from_iter((0..device_count).filter(|other| *other != row).map(get_distance));
        distances.sort_unstable_by(f32::total_cmp);
        let entries = matrix.get_row_entries(row as u32);
        let coupled = entries.filter(|(column, value)| *column as usize != row && *value != 0.0);
        for (index, (column, _)) in coupled.enumerate() {
            // Equal distances get their lowest rank, so devices without positions contradict nothing.
            rank_sum += distances.partition_point(|distance| *distance < get_distance(column as usize));
            (nearest_rank_sum, coupling_count) = (nearest_rank_sum + index, coupling_count + 1);
        }
    }
    let max_rank = device_count.saturating_sub(2) as f64;
    let (nearest, random) = (nearest_rank_sum as f64, coupling_count as f64 * max_rank / 2.0);
    let deviation = max_rank * (coupling_count as f64 / 12.0).sqrt();
    random - nearest > MIN_SEPARATION * deviation && rank_sum as f64 > nearest.midpoint(random)
}
