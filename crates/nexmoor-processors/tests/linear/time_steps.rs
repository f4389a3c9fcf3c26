//! Many time steps of a transient aquifer, against an exact solver that runs since the first.

use std::collections::BTreeMap;
use std::sync::Arc;

use nexmoor_core::manifest::{Policy, Setting};
use nexmoor_core::stage::{
    Algorithm, Context, FinishedDevice, Member, Payload, Query, StageValues, StateFacts, StateTime, Step,
};
use nexmoor_core::wire::StateStatus;
use nexmoor_core::{Mesh, NodeId, ZoneId};

use crate::problem::{Matrix, Problem, Random, build_mesh};

const SIDE: usize = 4;
const ROW_COUNT: usize = SIDE * SIDE;
const YEAR_CYCLE_COUNT: u64 = 365 * 288;

/// A stage with its state, and the exact heads.
struct Aquifer {
    mesh: Mesh,
    algorithm: Arc<dyn Algorithm>,
    elements: Vec<Vec<f64>>,
    status: StateStatus,
    cycle: u64,
    matrix: Matrix,
    /// The inverse of `matrix` plus the storage, by column.
    inverse: Vec<Vec<f64>>,
    recharge: Vec<f64>,
    /// Each head as a sum of two numbers, of which the second holds the rounding of the first.
    heads: Vec<[f64; 2]>,
}

impl Aquifer {
    /// Returns an aquifer with `matrix`, whose rows have up to 100 times `min_storage`. One row has none.
    fn new(matrix: Matrix, min_storage: f64) -> Self {
        let mut random = Random(5);
        let mut storage = random.draw_vector(ROW_COUNT, min_storage..100.0 * min_storage);
        storage[6] = 0.0;
        let initial = random.draw_vector(ROW_COUNT, 45.0..55.0);
        let compute_recharge = |row: &BTreeMap<usize, f64>| 0.5 + 50.0 * row.values().sum::<f64>();
        let recharge = Vec::from_iter(matrix.0.iter().map(compute_recharge));
        let mut spec = Problem { constant: recharge.clone(), ..Problem::new(matrix.clone(), "direct") }
            .with_setting("storage", Setting::Vector(storage.clone().into()))
            .with_setting("initial", Setting::Vector(initial.clone().into()))
            .to_spec();
        let mut manifest = build_mesh(SIDE, 0, Policy::default().period).get_manifest().clone();
        manifest.workflow.stages.push(spec.clone());
        let (mesh, registry) = (Mesh::new(manifest).unwrap(), nexmoor_processors::build_registry());
        let factory = registry.get_factory(&spec).unwrap();
        factory.prepare(&mesh, &mut spec).unwrap();
        let mut step_matrix = matrix.clone();
        storage.iter().enumerate().for_each(|(row, storage)| step_matrix.add_entry(row, row, *storage));
        let solve_column =
            |column| step_matrix.solve(&Vec::from_iter((0..ROW_COUNT).map(|row| f64::from(row == column))));
        Self {
            algorithm: factory.build(&mesh, &spec).unwrap(),
            elements: initial.iter().map(|head| vec![*head, 0.0]).collect(),
            status: StateStatus::Initial,
            cycle: 6_000_000,
            inverse: (0..ROW_COUNT).map(solve_column).collect(),
            heads: initial.iter().map(|head| [*head, 0.0]).collect(),
            mesh,
            matrix,
            recharge,
        }
    }

    /// Advances the exact heads by a cycle. It solves for their change, which is small beside them.
    fn advance_exactly(&mut self, sources: &[f64]) {
        let compute_imbalance = |row: usize| {
            let entries = self.matrix.0[row].iter();
            let outflow =
                entries.map(|(column, value)| value * (self.heads[*column][0] + self.heads[*column][1]));
            self.recharge[row] + sources[row] - outflow.sum::<f64>()
        };
        let imbalances = Vec::from_iter((0..ROW_COUNT).map(compute_imbalance));
        for (row, [high, low]) in self.heads.iter_mut().enumerate() {
            let change = *low
                + self.inverse.iter().zip(&imbalances).map(|(column, term)| column[row] * term).sum::<f64>();
            let sum = *high + change;
            (*high, *low) = (sum, change - (sum - *high));
        }
        self.cycle += 1;
    }

    fn skip_cycles(&mut self, count: u64) {
        (0..count).for_each(|_| self.advance_exactly(&[0.0; ROW_COUNT]));
    }

    fn list_path<'a>(&self, details: &'a BTreeMap<ZoneId, Payload>, cell: ZoneId) -> Vec<&'a Payload> {
        let mut path = Vec::from_iter(self.mesh.get_path_to_root(cell).filter_map(|zone| details.get(&zone)));
        path.reverse();
        path
    }

    fn reduce_zone(
        &self,
        (context, query, members): (&Context<'_>, &Query, &[Member<'_>]),
        zone: ZoneId,
        previous: &BTreeMap<ZoneId, Payload>,
        details: &mut BTreeMap<ZoneId, Payload>,
    ) -> Payload {
        let children = self.mesh.get_zone(zone).children.iter();
        let children = Vec::from_iter(
            children.map(|child| self.reduce_zone((context, query, members), *child, previous, details)),
        );
        let reduction = if children.is_empty() {
            let members = self.mesh.get_zone_nodes(zone).iter().map(|node| members[node.to_index()].clone());
            let path = Vec::from_iter(self.list_path(previous, zone).into_iter().map(Some));
            self.algorithm.reduce_cell(context, query, zone, &Vec::from_iter(members), &path)
        } else {
            self.algorithm.reduce_zone(context, query, zone, &Vec::from_iter(children.iter().map(Some)))
        };
        let reduction = reduction.unwrap();
        details.extend(reduction.detail.map(|detail| (zone, detail)));
        reduction.upward
    }

    /// Runs a binding round with `sources`, and asserts that each answer's bound and that of the state hold. Returns the largest
    /// error of the state, its bound and the number of phases.
    fn run_round(&mut self, sources: &[f64]) -> (f64, f64, usize) {
        self.advance_exactly(sources);
        let (statuses, algorithm) = ([self.status], &*self.algorithm);
        let state = StateFacts { statuses: &statuses, surveys: &[] };
        let context = &Context { cycle: Some(self.cycle), state, ..Context::for_survey(&self.mesh) };
        let members = Vec::from_iter(self.elements.iter().zip(0..).map(|(elements, index)| Member {
            stored: vec![StageValues { previous: Vec::new(), elements: elements.clone() }].into(),
            ..Member::new(NodeId(index), Some(&sources[index as usize..][..1]))
        }));
        let (mut step, mut details, mut phase_count) =
            (algorithm.begin(context, None).unwrap(), BTreeMap::new(), 0);
        while let Step::Sweep(query) = &step {
            let previous = std::mem::take(&mut details);
            let total = self.reduce_zone((context, query, &members), ZoneId::ROOT, &previous, &mut details);
            (step, phase_count) = (algorithm.finish(context, query, total).unwrap(), phase_count + 1);
        }
        let (Step::Done(result), Some(stage)) = (&step, algorithm.get_state()) else {
            panic!("the stage has no state")
        };
        let (error_bound, mut largest_error) = (stage.bound_error(context, result), 0.0_f64);
        for cell in self.mesh.get_zone_cells(ZoneId::ROOT) {
            let cell_result =
                &algorithm.evaluate_cell(context, result, cell, &self.list_path(&details, cell)).unwrap();
            for row in self.mesh.get_zone_nodes(cell).iter().map(|node| node.to_index()) {
                let (member, [high, low]) = (&members[row], self.heads[row]);
                let estimate = algorithm.evaluate(context, result, cell_result, member).unwrap();
                assert!(estimate.relative_error <= 1e-6, "cycle {}: {estimate:?}", self.cycle);
                assert!(
                    (estimate.values[0] - high).abs() <= estimate.relative_error * high,
                    "{high}: {estimate:?}"
                );
                let device =
                    FinishedDevice { member, result, cell_result, evaluate_stage: &|_| Err("".into()) };
                self.elements[row] = stage.compute_elements(context, &device).unwrap();
                largest_error = largest_error.max((self.elements[row][0] - high - low).abs());
            }
        }
        assert!(largest_error <= error_bound, "cycle {}: {largest_error} exceeds {error_bound}", self.cycle);
        self.status = StateStatus::Timed(StateTime::new(self.cycle, error_bound));
        (largest_error, error_bound, phase_count)
    }
}

/// Returns a basin without leakage, in which no error decays.
fn build_closed_basin() -> Matrix {
    let mut random = Random(3);
    Matrix::build_diffusion(SIDE, 0.0, || 1.0 + 5.0 * random.draw_fraction())
}

#[test]
fn the_bound_covers_a_year_of_steps_and_stays_within_the_tolerance() {
    let (mut aquifer, mut random) = (Aquifer::new(build_closed_basin(), 100.0), Random(9));
    let results = (0..YEAR_CYCLE_COUNT).map(|_| aquifer.run_round(&random.draw_vector(ROW_COUNT, -1.0..0.0)));
    let (error, error_bound, _) = results.last().unwrap();
    println!("error {error:e}, bound {error_bound:e}");
    assert!(error_bound < 0.1 * 1e-6 * 50.0);
}

#[test]
fn the_bound_covers_the_steps_of_every_gap() {
    for (matrix, min_storage) in
        [(build_closed_basin(), 1e4), (build_closed_basin(), 20.0), (Matrix::build_advection(SIDE, 0.5), 0.1)]
    {
        let mut aquifer = Aquifer::new(matrix, min_storage);
        for count in [0, 1, 2, 3, 4, 9, 17, 33, 144, 1000, 50_000] {
            aquifer.skip_cycles(count);
            let (error, error_bound, phase_count) = aquifer.run_round(&[-1.0; ROW_COUNT]);
            println!(
                "storage {min_storage}, gap {count}: error {error:e}, bound {error_bound:e}, {phase_count} phases"
            );
        }
    }
}
