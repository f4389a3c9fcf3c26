//! Reads the devices' positions in meters, from `x_m` and `y_m` or else from `latitude` and `longitude`.

use crate::PlanError;
use crate::files::{Column, Row, Table};

const MAX_COORDINATE_M: f64 = 1e9;
const EARTH_RADIUS_M: f64 = 6_371_008.8;

/// Returns one position for each row.
pub(super) fn read_positions(table: &mut Table) -> Result<Vec<[f32; 2]>, PlanError> {
    const PLANAR: [&str; 2] = ["x_m", "y_m"];
    const GEOGRAPHIC: [&str; 2] = ["latitude", "longitude"];
    if !PLANAR.iter().any(|name| table.has_column(name)) {
        GEOGRAPHIC.iter().try_for_each(|name| table.add_column(Column::new_number(name).make_optional()))?;
        if GEOGRAPHIC.iter().any(|name| table.has_column(name)) {
            GEOGRAPHIC
                .iter()
                .for_each(|name| table.add_default_note(name, "the position is the mesh's center"));
            return read_geographic_positions(table);
        }
        table.add_note(
            "there are no columns x_m and y_m, or latitude and longitude, so positions are 0".into(),
        );
    } else {
        PLANAR.iter().for_each(|name| table.add_default_note(name, "it is 0"));
    }
    let read_position = |row: Row| {
        let [x, y] = PLANAR.map(|name| row.get_bounded_number(name, -MAX_COORDINATE_M, MAX_COORDINATE_M));
        Ok([x?, y?].map(|value| value.unwrap_or(0.0) as f32))
    };
    table.get_rows().map(read_position).collect()
}

fn read_geographic_positions(table: &Table) -> Result<Vec<[f32; 2]>, PlanError> {
    let read_point = |row: Row| {
        let latitude = row.get_bounded_number("latitude", -90.0, 90.0)?;
        Ok(latitude.zip(row.get_bounded_number("longitude", -180.0, 360.0)?).map(<[f64; 2]>::from))
    };
    let points = table.get_rows().map(read_point).collect::<Result<Vec<_>, PlanError>>()?;
    let median = [0, 1].map(|axis| {
        let mut angles: Vec<f64> = points.iter().flatten().map(|point| point[axis]).collect();
        angles.sort_by(f64::total_cmp);
        angles.get(angles.len() / 2).copied().unwrap_or(0.0)
    });
    // A rounded origin rarely moves when a device is added, so the next manifest differs in few chunks.
    let origin = median.map(f64::round);
    Ok(points.into_iter().map(|point| project_point(point.unwrap_or(median), origin)).collect())
}

/// Returns the meters east and north of `origin`, in the orthographic projection of a sphere.
fn project_point(point: [f64; 2], origin: [f64; 2]) -> [f32; 2] {
    let (sine, cosine) = libm::sincos(point[0].to_radians());
    let (origin_sine, origin_cosine) = libm::sincos(origin[0].to_radians());
    let (east_sine, east_cosine) = libm::sincos((point[1] - origin[1]).to_radians());
    [cosine * east_sine, origin_cosine * sine - origin_sine * cosine * east_cosine]
        .map(|coordinate| (EARTH_RADIUS_M * coordinate) as f32)
}
