//! Test systems on a grid of devices, and the reference solver.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use nexmoor_core::manifest::{
    Device, InputField, Link, Policy, Radio, Setting, SparseMatrix, StageSpec, Workflow, Zone,
};
use nexmoor_core::{Manifest, Mesh, NodeId, ZoneId};

pub struct Random(pub u64);

impl Random {
    /// Returns a uniform sample of [0, 1).
    pub fn draw_fraction(&mut self) -> f64 {
        self.0 = self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (self.0 >> 11) as f64 / (1_u64 << 53) as f64
    }

    pub fn draw_vector(&mut self, length: usize, range: Range<f64>) -> Vec<f64> {
        (0..length).map(|_| range.start + (range.end - range.start) * self.draw_fraction()).collect()
    }
}

fn list_grid_edges(side: usize) -> impl Iterator<Item = (usize, usize)> {
    let horizontal = (0..side * side).filter(move |node| node % side + 1 < side).map(|node| (node, node + 1));
    horizontal.chain((side..side * side).map(move |node| (node - side, node)))
}

fn add_zone(zones: &mut Vec<Zone>, side: usize, rows: Range<usize>, columns: Range<usize>) -> ZoneId {
    let id = zones.len();
    let get_node = |row: usize, column: usize| NodeId((row * side + column) as u32);
    let (middle_row, middle_column) = (rows.start.midpoint(rows.end), columns.start.midpoint(columns.end));
    zones.push(Zone { site: vec![get_node(middle_row, middle_column)], ..Zone::default() });
    if rows.len() * columns.len() <= 12 {
        zones[id].members =
            rows.flat_map(|row| columns.clone().map(move |column| get_node(row, column))).collect();
    } else {
        for half in [rows.start..middle_row, middle_row..rows.end] {
            for quarter in [columns.start..middle_column, middle_column..columns.end] {
                let child = add_zone(zones, side, half.clone(), quarter);
                zones[id].children.push(child);
            }
        }
    }
    ZoneId(id as u32)
}

/// Returns a square grid of devices with the input field `source`, in a quadtree of zones.
pub fn build_mesh(side: usize, region_size: u32, period: std::time::Duration) -> Mesh {
    let policy =
        Policy { region_size, period, deadline: std::time::Duration::from_secs(120), ..Policy::default() };
    let mut zones = Vec::new();
    add_zone(&mut zones, side, 0..side, 0..side);
    let build_device = |index: usize| Device {
        name: index.to_string().into(),
        group: "".into(),
        position: [0.0; 2],
        address: None,
        signing_key: Default::default(),
        link_key: Default::default(),
        aggregation_key: None,
        input_maximums: Vec::new(),
        is_repeater: false,
    };
    let build_link = |(a, b)| Link { nodes: [NodeId(a as u32), NodeId(b as u32)], loss: 0.2, delay_ms: 30.0 };
    let source = InputField { name: "source".into(), minimum: -1e9, maximum: 1e9, at_most_field: None };
    Mesh::new(Manifest {
        version: 1,
        operator_key: Default::default(),
        delegation: Default::default(),
        lineage: Default::default(),
        radio: Radio::new(Some(150_000), 1200),
        devices: (0..side * side).map(build_device).collect(),
        links: list_grid_edges(side).map(build_link).collect(),
        standby_links: Vec::new(),
        alternates: Default::default(),
        zones,
        workflow: Workflow { inputs: vec![source], policy, ..Workflow::default() },
    })
    .unwrap()
}

#[derive(Clone)]
pub struct Matrix(pub Vec<BTreeMap<usize, f64>>);

impl Matrix {
    pub fn add_entry(&mut self, row: usize, column: usize, value: f64) {
        *self.0[row].entry(column).or_default() += value;
    }

    /// Returns a diffusion operator with no-flow boundaries, plus `storage` on the diagonal.
    pub fn build_diffusion(side: usize, storage: f64, mut draw_conductance: impl FnMut() -> f64) -> Self {
        let mut matrix = Self((0..side * side).map(|row| BTreeMap::from([(row, storage)])).collect());
        for (first, second) in list_grid_edges(side) {
            let conductance = draw_conductance();
            for (row, column) in [(first, second), (second, first)] {
                matrix.add_entry(row, row, conductance);
                matrix.add_entry(row, column, -conductance);
            }
        }
        matrix
    }

    /// Returns the central-difference advection-diffusion operator with fixed boundary values. It is the Poisson
    /// matrix at a cell Peclet number of 0, and is not an H-matrix well above 2.
    pub fn build_advection(side: usize, peclet_number: f64) -> Self {
        let mut matrix = Self((0..side * side).map(|row| BTreeMap::from([(row, 4.0)])).collect());
        for (first, second) in list_grid_edges(side) {
            matrix.add_entry(first, second, -1.0 + peclet_number / 2.0);
            matrix.add_entry(second, first, -1.0 - peclet_number / 2.0);
        }
        matrix
    }

    fn to_setting(&self) -> Setting {
        let mut sparse = SparseMatrix { row_offsets: vec![0], ..SparseMatrix::default() };
        for row in &self.0 {
            sparse.columns.extend(row.keys().map(|column| *column as u32));
            sparse.values.extend(row.values());
            sparse.row_offsets.push(sparse.columns.len() as u32);
        }
        Setting::Matrix(Arc::new(sparse))
    }

    fn eliminate(&self, right_hand_side: &[f64]) -> Vec<f64> {
        let size = self.0.len();
        let mut rows = vec![vec![0.0; size + 1]; size];
        for (index, row) in rows.iter_mut().enumerate() {
            self.0[index].iter().for_each(|(column, value)| row[*column] = *value);
            row[size] = right_hand_side[index];
        }
        for pivot in 0..size {
            let best =
                (pivot..size).max_by(|a, b| rows[*a][pivot].abs().total_cmp(&rows[*b][pivot].abs())).unwrap();
            rows.swap(pivot, best);
            let (above, below) = rows.split_at_mut(pivot + 1);
            for row in below.iter_mut().filter(|row| row[pivot] != 0.0) {
                let factor = row[pivot] / above[pivot][pivot];
                row.iter_mut()
                    .zip(&above[pivot])
                    .skip(pivot)
                    .for_each(|(value, above)| *value -= factor * above);
            }
        }
        let mut solution = vec![0.0; size];
        for (index, row) in rows.iter().enumerate().rev() {
            let known: f64 = (index + 1..size).map(|column| row[column] * solution[column]).sum();
            solution[index] = (row[size] - known) / row[index];
        }
        solution
    }

    /// Solves by Gaussian elimination and one refinement with a compensated residual.
    pub fn solve(&self, right_hand_side: &[f64]) -> Vec<f64> {
        let solution = self.eliminate(right_hand_side);
        let compute_residual = |(row, expected): (&BTreeMap<usize, f64>, &f64)| {
            let (mut sum, mut compensation) = (*expected, 0.0);
            for (column, value) in row {
                let term = -value * solution[*column];
                let next = sum + term;
                compensation += (-value).mul_add(solution[*column], -term)
                    + (sum - (next - (next - sum)))
                    + (term - (next - sum));
                sum = next;
            }
            sum + compensation
        };
        let residual: Vec<f64> = self.0.iter().zip(right_hand_side).map(compute_residual).collect();
        solution.iter().zip(self.eliminate(&residual)).map(|(value, correction)| value + correction).collect()
    }
}

/// `matrix * x = constant + source`, with the source as each device's input.
#[derive(Clone)]
pub struct Problem {
    pub side: usize,
    pub region_size: u32,
    pub period: std::time::Duration,
    pub matrix: Matrix,
    pub constant: Vec<f64>,
    pub sources: Vec<Option<f64>>,
    pub row_devices: Vec<usize>,
    /// The share of each device's source at each row. Without it, a device's well is the row that it holds.
    pub wells: Option<Matrix>,
    pub settings: BTreeMap<String, Setting>,
}

impl Problem {
    /// Returns a problem with one row per device, and right-hand sides of both signs.
    pub fn new(matrix: Matrix, method: &str) -> Self {
        let (size, mut random) = (matrix.0.len(), Random(7));
        Self {
            side: size.isqrt(),
            period: Policy::default().period,
            // The direct method quantizes only outside regions.
            region_size: if method == "direct" { 0 } else { Policy::default().region_size },
            constant: random.draw_vector(size, -1.0..1.0),
            sources: random.draw_vector(size, -1.0..1.0).into_iter().map(Some).collect(),
            row_devices: (0..size).collect(),
            wells: None,
            settings: [("method".into(), Setting::Text(method.into()))].into(),
            matrix,
        }
    }

    /// Returns a well-conditioned problem whose solution stays near 50.
    pub fn build_aquifer(side: usize, method: &str) -> Self {
        let mut random = Random(3);
        let matrix = Matrix::build_diffusion(side, 1.5, || 1.0 + 5.0 * random.draw_fraction());
        Self { constant: random.draw_vector(side * side, 70.0..80.0), ..Self::new(matrix, method) }
    }

    pub fn with_setting(mut self, key: &str, setting: Setting) -> Self {
        self.settings.insert(key.into(), setting);
        self
    }

    pub fn to_spec(&self) -> StageSpec {
        let mut settings = BTreeMap::from([
            ("matrix".into(), self.matrix.to_setting()),
            ("constant".into(), Setting::Vector(self.constant.clone().into())),
            ("field".into(), Setting::Text("source".into())),
            (
                "row_devices".into(),
                Setting::Vector(self.row_devices.iter().map(|device| *device as f64).collect()),
            ),
        ]);
        settings.extend(self.wells.iter().map(|wells| ("wells".into(), wells.to_setting())));
        settings.extend(self.settings.clone());
        StageSpec { name: "x".into(), processor: "linear_solve".into(), upstream: Vec::new(), settings }
    }

    /// Returns the share of `device` at each of its wells' rows.
    pub fn get_wells(&self, device: usize) -> BTreeMap<usize, f64> {
        let rows = (0..self.row_devices.len()).filter(|row| self.row_devices[*row] == device);
        self.wells
            .as_ref()
            .map_or_else(|| rows.map(|row| (row, 1.0)).collect(), |wells| wells.0[device].clone())
    }

    pub fn solve_exactly(&self) -> Vec<f64> {
        let mut right_hand_side = self.constant.clone();
        for (device, source) in self.sources.iter().enumerate() {
            for (row, share) in self.get_wells(device) {
                right_hand_side[row] += share * source.unwrap_or(0.0);
            }
        }
        self.matrix.solve(&right_hand_side)
    }
}
