//! The linear system of one stage: its matrix, its right-hand side and the device that owns each row.
//!
//! A [`System`] is validated: every index in it is in range and every value is finite.

use alloc::collections::BTreeSet;
use alloc::format;
use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;

use nexmoor_core::manifest::SparseMatrix;
use nexmoor_core::stage::{Bounded, Context, Member, Operand, SettingError, Settings, StageError};
use nexmoor_core::{Mesh, NodeId, Reason, ZoneId};

use super::sparse::{get_row_scale, validate_matrix};
use super::storage::Storage;
use super::varying::{check_value_count, read_varying};
use super::wells::{RowRole, attach_wells, read_wells};
use crate::reducers::Ball;

/// Lists of indexes, stored contiguously.
pub(super) struct IndexLists {
    offsets: Vec<u32>,
    items: Vec<u32>,
}

impl IndexLists {
    /// Groups `(list, item)` pairs. Each list is ascending and has no duplicates.
    pub fn from_pairs(list_count: usize, pairs: impl Iterator<Item = (u32, u32)>) -> Self {
        let mut pairs: Vec<_> = pairs.collect();
        pairs.sort_unstable();
        pairs.dedup();
        let offsets = (0..=list_count as u32).map(|list| pairs.partition_point(|pair| pair.0 < list) as u32);
        Self { offsets: offsets.collect(), items: pairs.iter().map(|pair| pair.1).collect() }
    }

    pub fn get_list(&self, list: u32) -> &[u32] {
        &self.items[self.offsets[list as usize] as usize..self.offsets[list as usize + 1] as usize]
    }
}

/// `matrix * x = constant + varying_scale * varying`, with the rows that [`attach_wells`] appends.
pub(super) struct System {
    matrix: Arc<SparseMatrix>,
    constant: Option<Arc<[f64]>>,
    /// Present if the system is one time step. `matrix` includes it.
    pub storage: Option<Storage>,
    varying: Option<Operand>,
    varying_scale: f64,
    /// Present if the system's flows are volumes in this many seconds, and the varying part is a volume in one cycle.
    period_s: Option<f64>,
    original_row_count: u32,
    is_m_matrix: bool,
    /// Present if the stage has wells.
    row_roles: Option<Vec<RowRole>>,
    row_cells: Vec<ZoneId>,
    row_devices: Vec<NodeId>,
    device_rows: IndexLists,
    /// The off-diagonal pattern of the matrix plus its transpose.
    coupled_rows: IndexLists,
}

fn read_row_devices(settings: &mut Settings<'_>, row_count: usize) -> Result<Vec<NodeId>, SettingError> {
    let device_count = settings.get_mesh().get_node_count();
    let Some(indexes) = settings.get_vector("row_devices")? else {
        if row_count == device_count {
            return Ok(settings.get_mesh().get_nodes().collect());
        }
        let message = format!(
            "the matrix has {row_count} rows and the mesh has {device_count} devices; expected one row per \
             device, or the node_id and row of each device in wells.csv, or the setting row_devices"
        );
        return Err(settings.build_error("matrix", message));
    };
    let is_index = |index: &f64| f64::from(*index as u32) == *index && *index < device_count as f64;
    let message = match indexes.iter().find(|index| !is_index(index)) {
        Some(index) => format!("found {index}; expected device indexes from 0 to {}", device_count - 1),
        None if indexes.len() != row_count => {
            format!("found {} values; expected {row_count}, one per row", indexes.len())
        }
        None => return Ok(indexes.iter().map(|index| NodeId(*index as u32)).collect()),
    };
    Err(settings.build_error("row_devices", message))
}

/// Returns whether the other entries of `row` are at most 0, and its diagonal entry certainly covers their sum.
fn is_m_matrix_row(matrix: &SparseMatrix, row: u32) -> bool {
    let entries = || matrix.get_row_entries(row);
    entries().all(|(column, value)| column == row || value <= 0.0)
        && entries().map(|(_, value)| Ball::from(value)).sum::<Ball>().get_lower_bound() >= 0.0
}

impl System {
    pub fn read(settings: &mut Settings<'_>) -> Result<Self, SettingError> {
        Self::read_time_step(settings, 1.0)
    }

    /// Reads the system whose storage term is that of a step of `cycle_count` regular cycles.
    pub fn read_time_step(settings: &mut Settings<'_>, cycle_count: f64) -> Result<Self, SettingError> {
        let mesh = settings.get_mesh();
        let mut matrix = settings.require("matrix", Settings::get_matrix)?;
        let row_count =
            validate_matrix(&matrix).map_err(|message| settings.build_error("matrix", message))?;
        let mut row_devices = read_row_devices(settings, row_count)?;
        let constant = settings.get_vector("constant")?;
        if let Some(constant) = constant.as_ref().filter(|constant| constant.len() != row_count) {
            let message = format!("found {} values; expected {row_count}, one per row", constant.len());
            return Err(settings.build_error("constant", message));
        }
        let period_s = settings.get_positive_number("period_s")?;
        let storage = Storage::read(settings, &mut matrix, cycle_count, period_s)?;
        let wells = read_wells(settings, row_count)?;
        let row_roles = wells.map(|wells| attach_wells(&wells, &mut matrix, &mut row_devices));
        let couplings = (0..row_devices.len() as u32).flat_map(|row| {
            let entries = matrix.get_row_entries(row).filter(move |entry| entry.0 != row && entry.1 != 0.0);
            entries.flat_map(move |(column, _)| [(row, column), (column, row)])
        });
        let ownerships = row_devices.iter().zip(0..).map(|(device, row)| (device.0, row));
        // Answers repeat this setting, and the solve does not depend on it.
        settings.get_positive_number("head_tolerance_m")?;
        Ok(Self {
            constant,
            storage,
            varying: read_varying(settings)?,
            varying_scale: settings.get_number("upstream_scale")?.unwrap_or(1.0),
            period_s,
            row_cells: row_devices.iter().map(|device| mesh.get_cell(*device)).collect(),
            device_rows: IndexLists::from_pairs(mesh.get_node_count(), ownerships),
            coupled_rows: IndexLists::from_pairs(row_devices.len(), couplings),
            original_row_count: row_count as u32,
            is_m_matrix: (0..row_devices.len() as u32).all(|row| is_m_matrix_row(&matrix, row)),
            row_roles,
            row_devices,
            matrix,
        })
    }

    pub fn get_row_count(&self) -> usize {
        self.row_cells.len()
    }

    pub fn get_rows(&self) -> core::ops::Range<u32> {
        0..self.get_row_count() as u32
    }

    /// Returns the number of rows of the setting `matrix`, which precede the appended rows.
    pub fn get_original_row_count(&self) -> u32 {
        self.original_row_count
    }

    /// Returns whether the inverse is provably non-negative, and so bounds that of every principal submatrix.
    pub fn is_m_matrix(&self) -> bool {
        self.is_m_matrix
    }

    pub fn has_wells(&self) -> bool {
        self.row_roles.is_some()
    }

    pub fn get_row_role(&self, row: u32) -> RowRole {
        let default = RowRole { share: 1.0, is_answer: true, ..RowRole::default() };
        self.row_roles.as_ref().map_or(default, |roles| roles[row as usize])
    }

    /// Returns whether the value of `row` is in the answer of the device that holds it.
    pub fn is_answer_row(&self, row: u32) -> bool {
        self.get_row_role(row).is_answer
    }

    /// Returns whether the value of `row` is an element of the original solution. No other value may set the floor
    /// of a relative error.
    pub fn is_solution_row(&self, row: u32) -> bool {
        !self.get_row_role(row).is_transfer
    }

    /// Returns the row of the setting `matrix` whose value the solution `row` has.
    pub fn get_original_row(&self, row: u32) -> u32 {
        self.get_row_role(row).copied_row.unwrap_or(row)
    }

    /// Returns whether each round is one time step from the previous binding round's solution.
    pub fn has_storage(&self) -> bool {
        self.storage.is_some()
    }

    /// Returns the part of the right-hand side of each row of `member` that does not vary within a round.
    pub fn list_fixed_terms(&self, member: &Member<'_>) -> Vec<Bounded> {
        match &self.storage {
            Some(storage) => storage.compute_terms(self, member),
            None => {
                self.get_device_rows(member.node).iter().map(|row| self.get_constant(*row).into()).collect()
            }
        }
    }

    /// Returns whether the varying part is the first upstream stage.
    pub fn reads_first_upstream(&self) -> bool {
        self.varying == Some(Operand::from_upstream(0))
    }

    pub fn has_varying_part(&self) -> bool {
        self.varying.is_some()
    }

    /// Returns the column and value of each stored entry of `row`.
    pub fn get_entries(&self, row: u32) -> impl Iterator<Item = (u32, f64)> + '_ {
        self.matrix.get_row_entries(row)
    }

    pub fn get_entry(&self, row: u32, column: u32) -> f64 {
        let range = self.matrix.get_row_range(row);
        let position = self.matrix.columns[range.clone()].binary_search(&column);
        position.map_or(0.0, |position| self.matrix.values[range.start + position])
    }

    /// See [`get_row_scale`].
    pub fn get_row_scale(&self, row: u32) -> f64 {
        get_row_scale(&self.matrix, row)
    }

    pub fn get_constant(&self, row: u32) -> f64 {
        self.constant.as_ref().and_then(|constant| constant.get(row as usize).copied()).unwrap_or(0.0)
    }

    /// Returns the other rows that share an entry with `row`, in either direction.
    pub fn get_coupled_rows(&self, row: u32) -> &[u32] {
        self.coupled_rows.get_list(row)
    }

    /// Returns the number of ordered pairs of coupled rows.
    pub fn get_coupling_count(&self) -> usize {
        self.coupled_rows.items.len()
    }

    /// Returns the index of the pair of `row` and its coupled row `column`.
    pub fn find_coupling(&self, row: u32, column: u32) -> usize {
        self.coupled_rows.offsets[row as usize] as usize
            + self.get_coupled_rows(row).partition_point(|other| *other < column)
    }

    /// Returns the other devices that hold a row coupled to one of `node`, ascending.
    pub fn list_coupled_devices(&self, node: NodeId) -> Vec<NodeId> {
        let rows = self.get_device_rows(node).iter().flat_map(|row| self.get_coupled_rows(*row));
        let devices: BTreeSet<NodeId> = rows.map(|row| self.get_row_device(*row)).collect();
        devices.into_iter().filter(|device| *device != node).collect()
    }

    pub fn get_row_device(&self, row: u32) -> NodeId {
        self.row_devices[row as usize]
    }

    pub fn get_row_cell(&self, row: u32) -> ZoneId {
        self.row_cells[row as usize]
    }

    pub fn get_device_rows(&self, node: NodeId) -> &[u32] {
        self.device_rows.get_list(node.0)
    }

    /// Returns the rows of the devices beneath `zone`, device by device.
    pub fn get_zone_rows<'a>(&'a self, mesh: &'a Mesh, zone: ZoneId) -> impl Iterator<Item = u32> + 'a {
        mesh.get_zone_nodes(zone).iter().flat_map(|node| self.get_device_rows(*node)).copied()
    }

    /// Returns the factor of the varying part. Until a new `period` starts, a cycle has another length than `period_s`.
    pub fn compute_varying_scale(&self, context: &Context<'_>) -> f64 {
        if let Some(storage) = self.storage.as_ref().filter(|_| context.mesh.get_policy().has_timed_state()) {
            return self.varying_scale / storage.get_cycle_length(context);
        }
        let Some((period_s, cycle)) = self.period_s.zip(context.cycle) else { return self.varying_scale };
        let (_, cycle_length) = context.mesh.get_policy().get_cycle_lengths(cycle);
        self.varying_scale * (period_s / cycle_length.as_secs_f64())
    }

    /// Returns the right-hand side of the rows of `member`.
    pub fn read_device_terms(
        &self,
        context: &Context<'_>,
        member: &Member<'_>,
    ) -> Result<Vec<Bounded>, StageError> {
        self.add_varying_terms(context, member, self.list_fixed_terms(member))
    }

    /// Returns the `fixed` term of each row of `member`, plus the varying part.
    pub fn add_varying_terms(
        &self,
        context: &Context<'_>,
        member: &Member<'_>,
        fixed: Vec<Bounded>,
    ) -> Result<Vec<Bounded>, StageError> {
        let (rows, varying_scale) = (self.get_device_rows(member.node), self.compute_varying_scale(context));
        let varying = match (&self.varying, member.input) {
            (Some(operand), Some(_)) => {
                let varying = operand.read_vector(member)?;
                check_value_count(context.mesh, self, member.node, varying.len())
                    .map_err(|message| StageError::new(Reason::ProcessorError, message))?;
                varying
            }
            _ => vec![Bounded::default()],
        };
        let terms = rows.iter().zip(fixed).zip(varying.iter().cycle());
        Ok(terms
            .map(|((row, fixed), varying)| self.compute_term(*row, fixed, varying_scale, *varying))
            .collect())
    }

    /// Returns `constant` plus the part of a device's `varying` value that applies to its `row`.
    pub fn compute_term(&self, row: u32, constant: Bounded, varying_scale: f64, varying: Bounded) -> Bounded {
        let scale = varying_scale * self.get_row_role(row).share;
        let term = scale * varying.value;
        let value = constant.value + term;
        let rounding_error = if term == 0.0 { 0.0 } else { f64::EPSILON * (term.abs() + value.abs()) };
        Bounded {
            value,
            absolute_error: scale.abs() * varying.absolute_error + rounding_error + constant.absolute_error,
        }
    }

    /// Returns the right-hand side of the rows of `cell`, in the order of [`Self::get_zone_rows`]. A device that
    /// is not a contributor in `members` has a varying part of 0.
    pub fn read_right_hand_side(
        &self,
        context: &Context<'_>,
        cell: ZoneId,
        members: &[Member<'_>],
    ) -> Result<Vec<Bounded>, StageError> {
        let mut right_hand_side = Vec::new();
        for node in context.mesh.get_zone_nodes(cell) {
            let without_input = Member::new(*node, None);
            let member = members.iter().find(|member| member.node == *node).unwrap_or(&without_input);
            right_hand_side.extend(self.read_device_terms(context, member)?);
        }
        Ok(right_hand_side)
    }
}

/// Returns every zone, parents first.
pub(super) fn get_zones(mesh: &Mesh) -> impl DoubleEndedIterator<Item = ZoneId> + use<> {
    (0..mesh.get_manifest().zones.len() as u32).map(ZoneId)
}

/// Returns every zone that has no children, ascending.
pub(super) fn get_cells(mesh: &Mesh) -> impl Iterator<Item = ZoneId> + '_ {
    get_zones(mesh).filter(|zone| mesh.get_zone(*zone).children.is_empty())
}

/// Returns the region that holds `zone`, or `None` for a zone above the regions.
pub(super) fn find_region(mesh: &Mesh, zone: ZoneId) -> Option<ZoneId> {
    mesh.get_path_to_root(zone).find(|ancestor| mesh.find_region_index(*ancestor).is_some())
}

/// Returns the number of ancestors of `zone`.
pub(super) fn get_depth(mesh: &Mesh, zone: ZoneId) -> usize {
    mesh.get_path_to_root(zone).count() - 1
}

/// Returns the number of zones on the longest path from the root to a cell.
pub(super) fn get_level_count(mesh: &Mesh) -> usize {
    1 + get_cells(mesh).map(|cell| get_depth(mesh, cell)).max().unwrap_or(0)
}
