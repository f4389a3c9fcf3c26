//! Plans block Jacobi: its units, its overlap and its timeout.

use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;

use nexmoor_core::manifest::Medium;
use nexmoor_core::{Mesh, ZoneId};

use crate::linear::block_jacobi::BlockJacobiPlan;
use crate::linear::block_jacobi::subdomain::{Decomposition, Extent, Subdomain, build_subdomains};
use crate::linear::encoding::get_max_magnitude;
use crate::linear::jacobi::JacobiPlan;
use crate::linear::prediction::{Cost, MAX_EXCHANGE_COUNT, Model};
use crate::linear::system::{System, get_level_count};

/// The deepest overlap. See journal/decisions/block-jacobi.md for this and the limits below.
pub(in crate::linear) const MAX_OVERLAP: u32 = 32;
/// The most rows of a unit that is not a cell, since its commit goes to the other site members in one piece.
const MAX_UNIT_ROW_COUNT: usize = 700;
/// The default overlap keeps a subdomain within this many rows and this share of the system, so that no host
/// solves the whole system, and a unit within this many peers, each of which gets its own publications.
const MAX_SUBDOMAIN_ROW_COUNT: usize = 2_500;
const MAX_SUBDOMAIN_SHARE: f64 = 0.75;
const MAX_PEER_COUNT: usize = 16;
/// A subdomain of this many rows is allowed whatever its share, as a smaller one would need dozens of exchanges.
const MAX_WHOLE_SYSTEM_ROW_COUNT: usize = 64;
/// The deepest overlap that the planner considers for the units of `jacobi`. A deeper one has too many peers.
const MAX_SHALLOW_OVERLAP: u32 = 10;
/// `jacobi` takes regions as units only if none solves more than this share of the rows, so that the solve stays distributed.
const MAX_REGION_SHARE: f64 = 1.0 / 3.0;
/// The first attempt's timeout over its predicted length, with two spare exchanges.
const TIMEOUT_FACTOR: f64 = 1.1;

/// Returns the largest units whose rows are few enough, and which leave at least two of them, without overlap.
fn select_units(mesh: &Mesh, system: &System) -> Decomposition {
    let mut decomposition = Decomposition {
        max_device_count: mesh.get_node_count() as u32 / 2,
        overlap: 0,
        has_shard_units: false,
    };
    let is_too_large = |unit: &ZoneId| {
        !mesh.get_zone(*unit).children.is_empty()
            && system.get_zone_rows(mesh, *unit).count() > MAX_UNIT_ROW_COUNT
    };
    while let Some(unit) = decomposition.get_units(mesh).find(is_too_large) {
        decomposition.max_device_count = mesh.get_zone_nodes(unit).len() as u32 - 1;
    }
    decomposition
}

/// Returns the deepest overlap within the limits with which one exchange does not already reach `target`, and its
/// subdomains. Distant peers, whose values are the slowest, then have so little influence that they publish once.
fn select_overlap(
    mesh: &Mesh,
    system: &System,
    units: Decomposition,
    target: f64,
) -> Option<(Decomposition, Vec<Subdomain>)> {
    let share_row_count = (MAX_SUBDOMAIN_SHARE * f64::from(system.get_original_row_count())) as usize;
    let max_row_count = share_row_count.max(MAX_WHOLE_SYSTEM_ROW_COUNT);
    let is_within_limits = |decomposition: &Decomposition| {
        let mut extents = units.get_units(mesh).map(|unit| Extent::new(mesh, system, *decomposition, unit));
        extents.all(|extent| {
            let solved_rows = extent.rows[..extent.solved_count].iter();
            solved_rows.filter(|row| **row < system.get_original_row_count()).count() <= max_row_count
                && extent.solved_count <= MAX_SUBDOMAIN_ROW_COUNT
                && extent.peers.len() <= MAX_PEER_COUNT
        })
    };
    let candidates: Vec<_> = (0..=MAX_OVERLAP).map(|overlap| Decomposition { overlap, ..units }).collect();
    let candidates = &candidates[..candidates.partition_point(is_within_limits).max(1)];
    let compute_gain = |decomposition: &Decomposition| {
        let subdomains = build_subdomains(mesh, system, *decomposition)?;
        Some(get_max_magnitude(subdomains.iter().map(Subdomain::get_exchange_gain)))
    };
    let count =
        candidates.partition_point(|candidate| compute_gain(candidate).is_some_and(|gain| gain > target));
    let mut index = count.saturating_sub(1);
    // In a small, stiff system the gain can jump from almost 1 to 0 with the overlap that covers it.
    if candidates.get(count).and_then(compute_gain).is_some()
        && compute_gain(&candidates[index]).is_some_and(|gain| gain > libm::cbrt(target))
    {
        index = count;
    }
    Some((candidates[index], build_subdomains(mesh, system, candidates[index])?))
}

/// Returns the overlap with which the exchanges take the fewest bytes, and its subdomains. Those bytes collide on the few links
/// between farms, so they decide the time. Where frames do not collide, the time of the exchanges weighs as much.
fn select_cheapest_overlap(
    mesh: &Mesh,
    model: &Model<'_>,
    system: &System,
    units: Decomposition,
    target: f64,
) -> Option<(Decomposition, Vec<Subdomain>)> {
    let is_ideal = mesh.get_manifest().radio.medium == Medium::Ideal;
    let candidates = (0..=MAX_SHALLOW_OVERLAP).map_while(|overlap| {
        let decomposition = Decomposition { overlap, ..units };
        let subdomains = build_subdomains(mesh, system, decomposition)?;
        let is_small =
            subdomains.iter().all(|subdomain| subdomain.extent.solved_count <= MAX_SUBDOMAIN_ROW_COUNT);
        is_small.then(|| {
            let cost = model.predict_iteration(system, &subdomains, units.has_shard_units, target).cost;
            (cost.bytes * if is_ideal { cost.seconds } else { 1.0 }, decomposition, subdomains)
        })
    });
    candidates
        .min_by(|first, second| first.0.total_cmp(&second.0))
        .map(|(_, units, subdomains)| (units, subdomains))
}

/// Returns whether the shards can be the units: there are several, and each one's rows fit one commit.
pub(super) fn can_host_shards(mesh: &Mesh, system: &System) -> bool {
    let is_small = |shard: &ZoneId| system.get_zone_rows(mesh, *shard).count() <= MAX_UNIT_ROW_COUNT;
    mesh.get_shards().len() > 1 && mesh.get_shards().iter().all(is_small)
}

/// The units of a block Jacobi.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum BlockKind {
    Shards,
    /// Zones of up to a region, with a shallow overlap.
    Regions,
    /// Zones of up to a region, with the deepest overlap that a host can solve.
    DeepZones,
}

/// A planned block Jacobi.
pub(super) struct PlannedBlocks {
    pub plan: BlockJacobiPlan,
    /// For the report.
    pub line: String,
    pub cost: Cost,
    /// The time of the whole round.
    pub round_seconds: f64,
}

/// Returns the method, or why it cannot run.
pub(super) fn plan_block_jacobi(
    mesh: &Mesh,
    model: &Model<'_>,
    system: &System,
    (kind, overlap): (BlockKind, Option<u32>),
    JacobiPlan { residual_gain, expected_floor, target: iteration_target, .. }: JacobiPlan,
) -> Result<PlannedBlocks, String> {
    let has_shard_units = kind == BlockKind::Shards;
    // The contraction that the hosts are expected to need, in error budgets.
    let target_ratio = match (expected_floor > 0.0, system.has_varying_part()) {
        (true, true) => 10.0,
        (true, false) => 1.0,
        (false, _) => iteration_target.floor,
    };
    let max_cell_count = system.get_rows().map(|row| {
        let mut cells: Vec<_> =
            system.get_coupled_rows(row).iter().chain([&row]).map(|row| system.get_row_cell(*row)).collect();
        cells.sort_unstable();
        cells.dedup();
        cells.len()
    });
    let max_term_count = (max_cell_count.max().unwrap_or(1) * get_level_count(mesh)) as f64;
    let (units, error_budget) = (
        Decomposition { has_shard_units, ..select_units(mesh, system) },
        iteration_target.error / residual_gain,
    );
    let target = error_budget * target_ratio;
    let selection = match overlap.map(|overlap| Decomposition { overlap, ..units }) {
        Some(given) => build_subdomains(mesh, system, given).map(|subdomains| (given, subdomains)),
        None if kind == BlockKind::DeepZones => select_overlap(mesh, system, units, target),
        None => select_cheapest_overlap(mesh, model, system, units, target),
    };
    let (decomposition, subdomains) = selection.ok_or("the equations of a zone are too dense to factor")?;
    let max_row_count = (MAX_REGION_SHARE * system.get_row_count() as f64) as usize;
    if kind == BlockKind::Regions
        && subdomains.iter().any(|subdomain| subdomain.extent.solved_count > max_row_count)
    {
        return Err("one region would solve much of the system".into());
    }
    let iteration = model.predict_iteration(system, &subdomains, has_shard_units, target);
    let timeout_hops =
        (TIMEOUT_FACTOR * f64::from(iteration.exchange_count + 2) * iteration.exchange_hops) as u32;
    let plan = BlockJacobiPlan {
        decomposition,
        residual_gain,
        error_budget,
        max_term_count,
        expected_floor,
        timeout_hops,
        target: iteration_target,
    };
    let check = model.predict_check(system, plan.get_value_bytes().into()).1;
    let cost =
        Cost { seconds: iteration.cost.seconds + check.seconds, bytes: iteration.cost.bytes + check.bytes };
    let line = format!(
        "{}{} exchanges between {} {} with overlap {}",
        if iteration.exchange_count == MAX_EXCHANGE_COUNT { "over " } else { "" },
        iteration.exchange_count,
        units.get_units(mesh).count(),
        if has_shard_units { "shards" } else { "zones" },
        decomposition.overlap,
    );
    Ok(PlannedBlocks { plan, line, cost, round_seconds: iteration.round_seconds })
}
