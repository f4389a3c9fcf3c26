//! Without a wells file, the k-th device pumps at row k. This module finds evidence against that order.

use nexmoor_core::manifest::SparseMatrix;

pub(super) const ROW_ORDER_REMEDY: &str = "If the k-th device of nodes.csv does pump at row k, pass --rows-in-node-order or set rows_in_node_order = true";
/// The most rows whose couplings are compared with the positions.
const MAX_SAMPLE_COUNT: usize = 256;
/// How many standard deviations must separate the nearest possible couplings from random ones for any verdict.
/// That takes about 25 devices. In a smaller mesh, a few long couplings between farms can dominate.
const MIN_SEPARATION: f64 = 12.0;
/// By how many standard deviations the order of the names must fit better than that of the file.
const MIN_IMPROVEMENT: f64 = 4.0;

/// The ranks of coupled devices by their distance, which no uneven density distorts. Groundwater flows between adjacent
/// cells, so in the right order a row is coupled to nearby devices.
struct CouplingRanks {
    sum: f64,
    /// The sum for nearest neighbors, and the mean and the standard deviation of that for random pairs.
    nearest_sum: f64,
    random_sum: f64,
    deviation: f64,
}

/// Ranks the couplings if the device at the k-th of `positions` has row k.
fn rank_couplings(matrix: &SparseMatrix, positions: &[[f32; 2]]) -> Option<CouplingRanks> {
    let device_count = Some(positions.len()).filter(|count| *count == matrix.get_row_count())?;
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
    Some(CouplingRanks {
        sum: rank_sum as f64,
        nearest_sum: nearest_rank_sum as f64,
        random_sum: coupling_count as f64 * max_rank / 2.0,
        deviation: max_rank * (coupling_count as f64 / 12.0).sqrt(),
    })
}

/// Returns a key by which `V-2` precedes `V-10`.
fn build_name_key(name: &str) -> Vec<(usize, &[u8])> {
    let runs = name.as_bytes().chunk_by(|left, right| left.is_ascii_digit() == right.is_ascii_digit());
    runs.map(|run| (if run[0].is_ascii_digit() { run.len() } else { 0 }, run)).collect()
}

/// Returns what contradicts that the k-th of `names`, at the k-th of `positions`, has row k. The couplings may be closer to
/// random pairs than to nearest neighbors. A small mesh or a mild sort shows only in the comparison with the order of the
/// names, in which a file often begins.
pub(super) fn find_order_evidence(
    matrix: &SparseMatrix,
    names: &[String],
    positions: &[[f32; 2]],
) -> Option<&'static str> {
    let CouplingRanks { sum, nearest_sum, random_sum, deviation } = rank_couplings(matrix, positions)?;
    if random_sum - nearest_sum > MIN_SEPARATION * deviation && sum > nearest_sum.midpoint(random_sum) {
        return Some("the matrix then couples distant devices rather than nearby ones");
    }
    let mut devices = Vec::from_iter(names.iter().zip(positions));
    devices.sort_by_cached_key(|(name, _)| build_name_key(name));
    let sorted = rank_couplings(matrix, &Vec::from_iter(devices.into_iter().map(|(_, position)| *position)))?;
    (sum - sorted.sum > MIN_IMPROVEMENT * deviation)
        .then_some("the matrix fits the positions far better if the devices are in the order of their names")
}
