//! Reduces a subtree of zones: a region from its cells, or the mesh from its regions.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::crypto::Digest;
use crate::stage::{Algorithm, Context, Payload, Query, Reduction, StageError, sanitize_result};
use crate::{Mesh, ZoneId};

/// The detail of each zone.
pub(super) type Details = BTreeMap<ZoneId, Arc<Payload>>;

pub(super) fn hash_detail(detail: &Payload) -> Digest {
    Digest::compute("detail", detail)
}

pub(super) fn hash_details(details: &Details) -> Digest {
    Digest::compute("details", details)
}

/// Returns the details from the root down to `cell`, or `None` if `find_detail` lacks one.
pub(super) fn list_path_details<'a>(
    mesh: &Mesh,
    cell: ZoneId,
    find_detail: impl Fn(ZoneId) -> Option<&'a Arc<Payload>>,
) -> Option<Vec<&'a Payload>> {
    let path = mesh.get_path_to_root(cell).map(|zone| Some(&**find_detail(zone)?));
    let mut path: Vec<&Payload> = path.collect::<Option<_>>()?;
    path.reverse();
    Some(path)
}

/// Returns the upward value of `zone`, and adds the details beneath it to `details`. `reduce_leaf` returns the
/// reduction of each zone at which the recursion stops.
pub(super) fn reduce_tree(
    (algorithm, context, query): (&dyn Algorithm, &Context<'_>, &Query),
    zone: ZoneId,
    reduce_leaf: &dyn Fn(ZoneId) -> Option<Result<Reduction, StageError>>,
    details: &mut Details,
) -> Result<Payload, StageError> {
    let reduction = reduce_leaf(zone).unwrap_or_else(|| {
        let children = context.mesh.get_zone(zone).children.iter();
        let children: Vec<Payload> = children
            .map(|child| reduce_tree((algorithm, context, query), *child, reduce_leaf, details))
            .collect::<Result<_, _>>()?;
        algorithm.reduce_zone(context, query, zone, &children.iter().map(Some).collect::<Vec<_>>())
    });
    // Without an iteration, each member computes these values by itself, so they need not fit a message.
    let is_local = query.iteration.is_none() && context.is_reduced_locally(zone);
    let is_cell = context.mesh.get_zone(zone).children.is_empty();
    let is_valid_payload = |payload: &Payload, is_local: bool| {
        payload.is_valid() || (is_local && payload.reals.iter().all(|real| real.is_finite()))
    };
    let is_valid = |reduction: &Reduction| {
        is_valid_payload(&reduction.upward, is_local)
            && reduction.detail.iter().all(|detail| is_valid_payload(detail, is_local && is_cell))
    };
    let Reduction { upward, detail } = sanitize_result(reduction, is_valid)?;
    details.extend(detail.map(|detail| (zone, Arc::new(detail))));
    Ok(upward)
}
