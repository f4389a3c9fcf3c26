//! Headings, units and summary rows.

use crate::files::{LINKS, NODES, RECHARGE, assert_equals_clean_file, read_with, read_with_notes};
use crate::{assert_error, read_files};

#[test]
fn headings_match_in_other_spellings_and_as_synonyms() {
    for heading in
        ["Capacity (m³)", "Capacity [m^3]", "CapacityM3", "Capacity in cubic metres", "capacity（㎥）"]
    {
        assert_equals_clean_file("nodes.csv", &NODES.replace("capacity_m3", heading));
    }
    assert_equals_clean_file(
        "nodes.csv",
        &NODES.replace("node_id,farm,x_m,y_m", "Device ID,Farm,Easting (m),Y"),
    );
    for header in ["Node A,Node B,Packet loss,Latency (ms)", "From,To,Loss (0-1),Delay"] {
        assert_equals_clean_file("links.csv", &LINKS.replace("node_a,node_b,loss,delay_ms", header));
    }
}

#[test]
fn the_standard_heading_precedes_a_synonym_and_two_synonyms_are_ambiguous() {
    let links = "Latency,node_a,node_b,loss,delay_ms\n1,V-1,V-2,0.125,30.5\n2,V-2,V-3,0.25,40";
    assert_equals_clean_file("links.csv", links);
    let error = read_with("links.csv", &links.replace("delay_ms", "One-way delay")).unwrap_err();
    assert_error(error, &["two columns for delay_ms", "\"Latency\" and \"One-way delay\""]);
}

#[test]
fn units_in_cells_headings_and_a_units_row_are_converted() {
    for links in [
        "node_a,node_b,loss,delay_ms\nV-1,V-2,12.5%,30.5 ms\nV-2,V-3,0.25,4e-2s",
        "node_a;node_b;loss;delay_ms\nV-1;V-2;12,5\u{a0}%;30,500ms\nV-2;V-3;25 %;40 000 µs",
        "node_a,node_b,Loss (%),Delay (s)\nV-1,V-2,12.5,0.0305\nV-2,V-3,25%,40 ms",
        "node_a,node_b,Loss,Delay\n,,%,s\nV-1,V-2,12.5,0.0305\nV-2,V-3,25,0.04",
        "node_a,node_b,loss,delay_ms\nname,name,[-],[ms]\nV-1,V-2,0.125,30.5\nV-2,V-3,0.25,40",
    ] {
        assert_equals_clean_file("links.csv", links);
    }
    let nodes =
        "node_id,farm,X (km),y_m,Capacity (L)\nV-1,Река,0,0.5,7500\nV-2,北,1.20025,0,\nV-3,北,0.2,0,9 m³";
    assert_equals_clean_file("nodes.csv", nodes);
    assert_equals_clean_file("recharge.csv", "node_id,Recharge (m³)\nV-1,1.5\nV-2,2500 L\nV-3,3.5");
    let error = read_with("recharge.csv", &RECHARGE.replace("recharge", "Recharge (mm)")).unwrap_err();
    assert_error(error, &["no column recharge", "\"Recharge (mm)\""]);
    let links = read_with("links.csv", "node_a,node_b,Loss %\nV-1,V-2,0.5\nV-2,V-3,1").unwrap().links;
    assert_eq!((links[0].loss, links[1].loss), (0.005, 0.01));
}

#[test]
fn a_limit_is_never_dropped_or_read_in_an_unknown_unit() {
    let near_misses = [
        "Capacity (m³/h)",
        "Capacity (gal)",
        "capcity_m3",
        "Valve capacity",
        "Cap. m3",
        "Capacidad",
        "Kapazität (m³)",
        "max_m3",
        "Limit",
    ];
    for heading in near_misses {
        let error = read_with("nodes.csv", &NODES.replace("capacity_m3", heading)).unwrap_err();
        assert_error(error, &["nodes.csv, line 1", heading, "resembles capacity_m3"]);
        assert_equals_clean_file(
            "nodes.csv",
            &NODES.replace("capacity_m3", &format!("capacity_m3,{heading}")),
        );
    }
    for heading in ["City", "Capital", "Max depth (m)", "Annual use (m3)"] {
        let deployment = read_with("nodes.csv", &NODES.replace("capacity_m3", heading)).unwrap();
        assert!(deployment.devices[0].columns.is_empty(), "{heading}");
    }
    for (original, replacement, cause) in [
        ("capacity_m3", "Capacity", "has no unit"),
        ("capacity_m3", "Capacity\n,,m,m,gal", "\"gal\", which cannot be converted"),
        ("capacity_m3", "capacity_m3\n,,m,m,L", "its heading names another"),
        ("7.5", "7.5 m3/h", "unit that can be converted"),
        ("7.5", "#N/A", "not a number"),
    ] {
        assert_error(
            read_with("nodes.csv", &NODES.replace(original, replacement)).unwrap_err(),
            &["line 2", cause],
        );
    }
}

#[test]
fn notes_list_ignored_columns_conversions_and_defaults() {
    let links =
        "node_a,node_b,Packet loss (%),RSSI,Dealy\nV-1,V-2,12,-80,5\nV-2,V-3,n/a,-85,6\nTotal,,12,,11";
    let (deployment, notes) = read_with_notes("links.csv", links).unwrap();
    assert_eq!((deployment.links[1].loss, deployment.links[1].delay_ms), (0.2, 30.0));
    let expected = [
        "links.csv: ignored columns: \"RSSI\", \"Dealy\"",
        "links.csv: read the column \"Packet loss (%)\" as loss, multiplied by 0.01",
        "links.csv, line 4: ignored as a summary row",
        "links.csv, line 3: loss is empty, so it is 0.2, unless the other direction has a value",
        "links.csv: there is no column delay_ms, so it is 30",
        "nodes.csv, line 3: capacity_m3 is empty, so the limit of max_m3 is 10000",
    ];
    assert_eq!(notes, expected);
}

#[test]
fn latitude_and_longitude_give_positions_in_meters() {
    // The second device is 0.01° north of the first, and the third 0.02° east of it, at a latitude of 60°.
    for [first, second, third] in [
        ["60,-119.81", "60.01,-119.81", "60,-119.79"],
        ["60° S,119.81° W", "59.99°S,119.81 W", "60S,119.79°W"],
        ["60,179.99", "60.01,179.99", "60,-179.99"],
    ] {
        let nodes = format!("Node ID,Latitude,Longitude (°)\nV-1,{first}\nV-2,{second}\nV-3,{third}");
        let devices = read_with("nodes.csv", &nodes).unwrap().devices;
        for (index, expected) in [(1, [0.0, 1112.0]), (2, [1112.0, 0.0])] {
            let offset = [0, 1].map(|axis| devices[index].position[axis] - devices[0].position[axis]);
            assert!((offset[0] - expected[0]).hypot(offset[1] - expected[1]) < 5.0, "{nodes}: {offset:?}");
        }
    }
    let swapped = "node_id,lat,lon\nV-1,-119.8,36.7\nV-2,,\nV-3,,";
    assert_error(read_with("nodes.csv", swapped).unwrap_err(), &["line 2", "latitude is -119.8"]);
}

#[test]
fn summary_rows_are_ignored() {
    assert_equals_clean_file("nodes.csv", &format!("{NODES},北 Total,,,9\nTOTAL:,,1400.25,0.5,16.5"));
    assert_equals_clean_file("links.csv", &format!("{LINKS}Total,2,0.375,70.5\n,Average,0.1875,35.25"));
    assert_equals_clean_file("recharge.csv", &format!("{RECHARGE}Grand Total,7.5"));
}

#[test]
fn a_device_or_farm_may_be_named_total() {
    let read_names = |links| {
        let nodes = "farm,node_id\nTotal Ranch,1\nTotal Ranch,2\n,Total";
        let (deployment, _) =
            read_files(&[("nodes.csv", nodes), ("links.csv", links), ("workflow.toml", "stage = []")])?;
        Ok::<_, nexmoor_plan::PlanError>(Vec::from_iter(
            deployment.devices.into_iter().map(|device| device.name),
        ))
    };
    assert_eq!(read_names("node_a,node_b\n1,2\nTotal,2").unwrap(), ["1", "2", "Total"]);
    assert_eq!(read_names("node_a,node_b\n1,2\nTotal,").unwrap(), ["1", "2"]);
    assert_error(read_names("node_a,node_b\n1,Total").unwrap_err(), &["line 3", "disconnected"]);
}
