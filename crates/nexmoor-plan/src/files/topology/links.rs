//! Turns the rows of links.csv, which may be a raw site survey, into the undirected links of a connected mesh.

use nexmoor_core::NodeId;
use nexmoor_core::manifest::{Link, MAX_NEIGHBOR_COUNT};

use super::pruning::prune_links;
use crate::deployment::{DEFAULT_DELAY_MS, DEFAULT_LOSS, find_disconnected_device};
use crate::files::{Column, DeviceIndex, Row, Table};
use crate::graph::DisjointSets;
use crate::{PlanError, format_list};

const MAX_DELAY_MS: f64 = 60_000.0;
/// From this loss on, a frame and its acknowledgment take 25 or more transmissions on average.
const HIGH_LOSS: f32 = 0.8;

pub(super) fn list_columns() -> impl Iterator<Item = Column> {
    let optional = ["loss", "delay_ms"].map(|name| Column::new_number(name).make_optional());
    ["node_a", "node_b"]
        .map(Column::new_name)
        .into_iter()
        .chain(optional)
        .chain([Column::new_name("standby").make_optional()])
}

/// One row: a link, or one of its directions.
struct Measurement<'a> {
    row: Row<'a>,
    /// The ends, ascending.
    nodes: [NodeId; 2],
    is_reversed: bool,
    loss: Option<f32>,
    delay_ms: Option<f32>,
    is_standby: bool,
}

fn describe_link(nodes: [NodeId; 2], devices: &DeviceIndex) -> String {
    let [first, second] = nodes.map(|node| &devices.names[node.to_index()]);
    format!("the link between {first} and {second}")
}

fn read_measurement<'a>(row: Row<'a>, devices: &DeviceIndex) -> Result<Measurement<'a>, PlanError> {
    let (first, second) = (row.get_device("node_a", devices)?, row.get_device("node_b", devices)?);
    if first == second {
        return Err(
            row.build_error(format!("the link joins device {} to itself", devices.names[first.to_index()]))
        );
    }
    Ok(Measurement {
        row,
        nodes: [first.min(second), first.max(second)],
        is_reversed: first > second,
        loss: row.get_bounded_number("loss", 0.0, 1.0)?.map(|loss| loss as f32),
        delay_ms: row.get_bounded_number("delay_ms", 0.0, MAX_DELAY_MS)?.map(|delay_ms| delay_ms as f32),
        is_standby: row.get_flag("standby")?,
    })
}

/// Merges the rows of one link, which are sorted by direction. The result has the same round-trip time, and the same
/// probability that a frame and its acknowledgment both arrive. Also returns the row with the higher loss.
fn merge_directions<'a>(
    rows: &[Measurement<'a>],
    devices: &DeviceIndex,
) -> Result<(Link, Row<'a>), PlanError> {
    for (earlier, later) in rows.iter().zip(&rows[1..]) {
        if earlier.is_standby != later.is_standby {
            return Err(later.row.build_error(format!(
                "{} has another standby on line {}; give both rows the same",
                describe_link(later.nodes, devices),
                earlier.row.get_line()
            )));
        }
        if earlier.is_reversed == later.is_reversed
            && (earlier.loss, earlier.delay_ms) != (later.loss, later.delay_ms)
        {
            return Err(later.row.build_error(format!(
                "{} has another loss or delay_ms for the same direction on line {}; keep one of the rows",
                describe_link(later.nodes, devices),
                earlier.row.get_line()
            )));
        }
    }
    let (first, last) = (&rows[0], &rows[rows.len() - 1]);
    let merge_values = |first: Option<f32>, last: Option<f32>, merge: fn(f64, f64) -> f64| match (first, last)
    {
        (Some(first), Some(last)) if first != last => Some(merge(first.into(), last.into()) as f32),
        _ => first.or(last),
    };
    let loss = merge_values(first.loss, last.loss, |a, b| 1.0 - ((1.0 - a) * (1.0 - b)).sqrt());
    let delay_ms = merge_values(first.delay_ms, last.delay_ms, f64::midpoint);
    let link = Link {
        nodes: first.nodes,
        loss: loss.unwrap_or(DEFAULT_LOSS),
        delay_ms: delay_ms.unwrap_or(DEFAULT_DELAY_MS),
    };
    Ok((link, if last.loss > first.loss { last.row } else { first.row }))
}

/// Returns the links of at least `min_loss` in a spanning forest of least loss. The mesh has no better path for them.
fn list_lossy_bridges(device_count: usize, links: &[Link], min_loss: f32) -> Vec<Link> {
    let (mut sets, mut links) = (DisjointSets::new(device_count), links.to_vec());
    links.sort_by(|a, b| a.loss.total_cmp(&b.loss));
    links.retain(|link| sets.merge_sets(link.nodes.map(NodeId::to_index)) && link.loss >= min_loss);
    links
}

/// Returns the standby links for which both ends have capacity beside the `planned` ones, the least lossy first, and the others.
fn fit_standby_links(
    device_count: usize,
    planned: &[Link],
    mut standby: Vec<Link>,
) -> (Vec<Link>, Vec<Link>) {
    let mut degrees = vec![0; device_count];
    planned.iter().flat_map(|link| link.nodes).for_each(|node| degrees[node.to_index()] += 1);
    standby.sort_by(|a, b| a.loss.total_cmp(&b.loss));
    standby.into_iter().partition(|link| {
        let has_capacity = link.nodes.iter().all(|node| degrees[node.to_index()] < MAX_NEIGHBOR_COUNT);
        link.nodes.iter().for_each(|node| degrees[node.to_index()] += usize::from(has_capacity));
        has_capacity
    })
}

/// Returns the planned links and the standby links, each sorted by their ends.
pub(super) fn read_links(
    table: &Table,
    nodes_table: &Table,
    devices: &DeviceIndex,
) -> Result<[Vec<Link>; 2], PlanError> {
    let mut measurements =
        table.get_rows().map(|row| read_measurement(row, devices)).collect::<Result<Vec<_>, _>>()?;
    if measurements.is_empty() && devices.names.len() > 1 {
        return Err(table.build_error("there is no link below the header".into()));
    }
    measurements.sort_by_key(|measurement| (measurement.nodes, measurement.is_reversed));
    let groups = measurements.chunk_by(|a, b| a.nodes == b.nodes);
    let (all_links, rows): (Vec<_>, Vec<_>) =
        groups.clone().map(|rows| merge_directions(rows, devices)).collect::<Result<_, _>>()?;
    let find_row = |link: &Link| rows[all_links.partition_point(|other| other.nodes < link.nodes)];
    for (column, default) in [("loss", DEFAULT_LOSS), ("delay_ms", DEFAULT_DELAY_MS)] {
        let exception =
            if table.has_column(column) { ", unless the other direction has a value" } else { "" };
        table.add_default_note(column, &format!("it is {default}{exception}"));
    }
    let asymmetric_count = groups
        .filter(|rows| {
            rows.iter().any(|other| (other.loss, other.delay_ms) != (rows[0].loss, rows[0].delay_ms))
        })
        .count();
    if asymmetric_count > 0 {
        table.add_note(format!("links whose two directions differ and were merged: {asymmetric_count}"));
    }

    let (standby, planned): (Vec<Link>, Vec<Link>) =
        all_links.iter().partition(|link| find_row(link).get_flag("standby").unwrap_or(false));
    if let Some((index, cause)) = find_disconnected_device(&devices.names, &planned)
        && let Some(row) = nodes_table.get_rows().nth(index)
    {
        let exception = if standby.is_empty() { "" } else { " that is not standby" };
        return Err(row.build_error(format!(
            "{cause}; add a link{exception} to links.csv, or delete this row if it is no device"
        )));
    }
    let device_count = devices.names.len();
    if let Some(link) = list_lossy_bridges(device_count, &planned, 1.0).first() {
        return Err(find_row(link).build_error(format!(
            "{} has loss 1, so it delivers no frame, and the mesh is disconnected without it; correct the loss or \
             add another link",
            describe_link(link.nodes, devices)
        )));
    }
    let (usable, unusable): (Vec<Link>, Vec<Link>) = planned.iter().partition(|link| link.loss < 1.0);
    table.add_line_note(
        "loss is 1, so the link is omitted",
        unusable.iter().map(|link| find_row(link).get_line()),
    );

    let (links, pruned_nodes) = prune_links(device_count, &usable);
    if !pruned_nodes.is_empty() {
        let names = format_list(pruned_nodes.iter().map(|index| &devices.names[*index]));
        let summary = format!(
            "kept the best {} of {} links, as these devices have more than {MAX_NEIGHBOR_COUNT} neighbors: {names}",
            links.len(),
            usable.len()
        );
        if let Some((_, cause)) = find_disconnected_device(&devices.names, &links) {
            return Err(
                table.build_error(format!("{summary}; then {cause}; add links between their neighbors"))
            );
        }
        table.add_note(summary);
    }
    table.add_line_note(
        &format!("warning: loss is {HIGH_LOSS} or more and the mesh has no better path, so rounds may miss the deadline"),
        list_lossy_bridges(device_count, &links, HIGH_LOSS).iter().map(|link| find_row(link).get_line()),
    );
    let (mut standby, omitted) = fit_standby_links(device_count, &links, standby);
    table.add_line_note(
        &format!("an end has {MAX_NEIGHBOR_COUNT} links already, so the standby link is omitted"),
        omitted.iter().map(|link| find_row(link).get_line()),
    );
    // A survey finds a link that has yet to appear at loss 1, which says nothing about its loss once it has.
    standby.iter_mut().filter(|link| link.loss >= 1.0).for_each(|link| link.loss = DEFAULT_LOSS);
    standby.sort_by_key(|link| link.nodes);
    Ok([links, standby])
}
