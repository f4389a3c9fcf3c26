//! No row, column or limit is dropped or reinterpreted in silence.

use nexmoor_core::manifest::Setting;
use nexmoor_plan::{Deployment, PlanError};

use crate::files::{LINKS, assert_equals_clean_file, read_with, read_with_notes};
use crate::{assert_error, read_files};

const STAGE: &str = "[[stage]]\nname = 'water'\nprocessor = 'allocation'\nquota = 'quota_m3'\n";
const FARMS: [&str; 3] = ["East", "North", "North"];

fn read_caps(workflow: &str, farms: [&str; 3], caps: &str) -> Result<(Deployment, Vec<String>), PlanError> {
    let nodes = format!("node_id,farm\nV-1,{}\nV-2,{}\nV-3,{}\n", farms[0], farms[1], farms[2]);
    read_files(&[
        ("nodes.csv", &nodes),
        ("links.csv", LINKS),
        ("workflow.toml", workflow),
        ("caps.csv", caps),
    ])
}

fn list_caps(farms: [&str; 3], caps: &str) -> Result<Vec<f64>, PlanError> {
    let parameters = read_caps(STAGE, farms, caps)?.0.workflow.parameters;
    Ok(parameters.iter().filter_map(|parameter| parameter.default).collect())
}

#[test]
fn a_data_row_above_the_header_is_refused_and_other_skipped_rows_are_noted() {
    for (caps, line) in [
        ("group_by,group,cap_m3\nfarm,East,1\ngroup_by,group,cap_m3,parameter\nfarm,North,3,north", "line 1"),
        ("farm,East,1\ngroup_by,group,cap_m3\nfarm,North,3", "line 1"),
    ] {
        assert_error(list_caps(FARMS, caps).unwrap_err(), &[line, "above the header"]);
    }
    let error = read_with("links.csv", "V-1,V-3\nnode_a,node_b\nV-1,V-2\nV-2,V-3").unwrap_err();
    assert_error(error, &["line 1", "above the header"]);
    let links = "Survey,2026\nnode_a,node_b\nV-1,V-2\nnode_a,node_b\nV-2,V-3";
    let notes = read_with_notes("links.csv", links).unwrap().1.join("\n");
    assert_error(notes, &["line 1: ignored as a title row", "line 4: ignored as a repeated header"]);
}

#[test]
fn a_missing_value_marker_is_no_group_under_caps_unless_it_has_a_row() {
    let caps = "group_by,group,cap_m3\nfarm,East,1\n";
    for marker in ["NA", "n/a", "NULL", "NaN", "#NV", "None", "<NA>"] {
        assert_error(list_caps(["East", marker, "East"], caps).unwrap_err(), &["line 3", "escape the caps"]);
    }
    assert_eq!(
        list_caps(["East", "NA", "#2"], &format!("{caps}farm,na,2\nfarm,#2,none")).unwrap(),
        [1.0, 2.0]
    );
}

#[test]
fn a_thousands_separator_is_never_read_as_a_decimal_mark_or_a_delimiter() {
    for caps in [
        "group_by;group;cap_m3\nfarm;East;1.200\nfarm;North;12,125",
        "group_by;group;cap_m3\nfarm;East;1.200\nfarm;North;950",
        "group_by,group,cap_m3,turnouts\nfarm,East,\"1,200\",\"3,4\"\nfarm,North,950,7",
        "group_by,group,cap_m3,note\nfarm,East,1,200,\nfarm,North,950,",
        "group_by,group,cap_m3,note\nfarm,East,1,200,",
    ] {
        assert_error(list_caps(FARMS, caps).unwrap_err(), &["caps.csv, line 2"]);
    }
    assert_eq!(
        list_caps(FARMS, "group_by;group;cap_m3\nfarm;East;1.200\nfarm;North;2.5").unwrap(),
        [1.2, 2.5]
    );
    let links =
        read_with("links.csv", "node_a,node_b,loss,delay_ms\nV-1,V-2,0,300,\nV-2,V-3,0,40,").unwrap().links;
    assert_eq!(links[0].delay_ms, 300.0);
}

#[test]
fn an_inch_mark_does_not_close_a_quotation_mark() {
    let format_caps =
        |note| format!("group_by,group,cap_m3,note\nfarm,East,1,\"board decision\nfarm,North,3,{note}\n");
    assert_error(list_caps(FARMS, &format_caps("6\" meter")).unwrap_err(), &["line 2", "quotation mark"]);
    assert_error(list_caps(FARMS, &format_caps("6\"")).unwrap_err(), &["line 2", "quotation mark"]);
    let caps = "group_by,group,cap_m3,note\nfarm,East,1,\"board decision\nof May 3, by Ann, Bob, Eve\"\nfarm,North,none,\n";
    let notes = read_caps(STAGE, FARMS, caps).unwrap().1.join("\n");
    assert_error(notes, &["caps.csv, line 2: a quoted cell continues on the next line"]);
    let links = "node_a,node_b,loss,delay_ms,note\nV-1,V-2,0.125,30.5,\"a 6\"\" mast\r\nby the gate\"\r\nV-2,V-3,0.25,40,6\"";
    assert_equals_clean_file("links.csv", links);
}

#[test]
fn a_row_that_looks_like_a_comment_sets_no_cap() {
    let error = list_caps(FARMS, "group_by,group,cap_m3\n#farm,East,1").unwrap_err();
    assert_error(error, &["line 2", "no comments"]);
}

#[test]
fn a_default_parameter_name_that_fits_another_group_is_refused() {
    let (farms, caps) = (["Северная", "Южная", "Peña"], "group_by,group,cap_m3,parameter\nfarm,Peña,1,\n");
    assert_error(
        list_caps(farms, &format!("{caps}farm,Северная,9,")).unwrap_err(),
        &["line 3", "Южная", "parameter"],
    );
    assert_eq!(
        list_caps(farms, &format!("{caps}farm,Северная,9,north\nfarm,Южная,none,")).unwrap(),
        [1.0, 9.0]
    );
}

#[test]
fn caps_reach_a_custom_allocation_and_an_unread_file_is_noted() {
    let caps = "group_by,group,cap_m3\nfarm,East,1\nfarm,North,none";
    let (deployment, _) = read_caps(&STAGE.replace("'allocation'", "'quartic'"), FARMS, caps).unwrap();
    assert!(deployment.workflow.stages[0].settings.contains_key("caps"));
    assert_error(read_caps("stage = []", FARMS, caps).unwrap().1.join("\n"), &["caps.csv: ignored"]);
}

#[test]
fn every_group_of_a_capped_column_needs_a_cap_or_none() {
    let (farms, caps) =
        (["Hollow Creek", "HC", "Hollow Creek"], "group_by,group,cap_m3\nfarm,Hollow Creek,1");
    assert_error(list_caps(farms, caps).unwrap_err(), &["nodes.csv, line 3", "\"HC\"", "none"]);
    assert_eq!(list_caps(farms, &format!("{caps}\nfarm,HC,none")).unwrap(), [1.0]);
}

#[test]
fn devices_that_were_sorted_before_the_first_plan_are_refused() {
    let error = read_with("nodes.csv", "node_id\nV-3\nV-2\nV-1").unwrap_err();
    assert_error(
        error,
        &["wells.csv", "recharge.csv lists the devices in another order", "--rows-in-node-order"],
    );
}

/// The aquifer is a chain of 40 cells, and `get_cell` gives the one in which the k-th device lies.
#[test]
fn couplings_that_ignore_the_positions_are_refused_unless_the_order_is_declared() {
    let read_chain = |get_cell: fn(usize) -> usize, workflow: &str| {
        let format_lines = |header: &str, count, format_line: &dyn Fn(usize) -> String| {
            (0..count).fold(header.to_string(), |text, index| format!("{text}\n{}", format_line(index)))
        };
        let matrix =
            format_lines("%%MatrixMarket matrix coordinate real symmetric\n40 40 79", 79, &|index| {
                format!("{} {} {}", index.div_ceil(2) + 1, index / 2 + 1, [3, -1][index % 2])
            });
        read_files(&[
            (
                "nodes.csv",
                &format_lines("node_id,x_m,y_m", 40, &|row| format!("V-{row},{},0", 100 * get_cell(row))),
            ),
            ("links.csv", &format_lines("node_a,node_b", 39, &|row| format!("V-{row},V-{}", row + 1))),
            ("recharge.csv", &format_lines("row,recharge", 40, &|row| format!("{},1", row + 1))),
            ("aquifer.mtx", &matrix),
            ("workflow.toml", workflow),
        ])
    };
    read_chain(|row| row, "").unwrap();
    read_chain(|_| 0, "").unwrap();
    assert_error(read_chain(|row| row * 17 % 40, "").unwrap_err(), &["wells.csv", "couples distant devices"]);
    read_chain(|row| row * 17 % 40, "rows_in_node_order = true").unwrap();
}

/// Reads a chain of `count` cells in which `V-k` pumps at row k. Both nodes.csv and recharge.csv list the devices sorted by
/// `get_sort_key`, and adjacent ones are `spacing_m` apart.
fn read_sorted_chain(
    count: usize,
    spacing_m: usize,
    get_sort_key: fn(&usize) -> usize,
) -> Result<(), PlanError> {
    let mut rows = Vec::from_iter(1..=count);
    rows.sort_by_key(get_sort_key);
    let format_lines = |header: &str, format_line: &dyn Fn(usize) -> String| {
        rows.iter().fold(header.to_string(), |text, row| text + &format_line(*row))
    };
    let format_link = |row: usize, line: String| if row > 1 { line } else { String::new() };
    let header =
        format!("%%MatrixMarket matrix coordinate real symmetric\n{count} {count} {}", 2 * count - 1);
    let format_entries =
        |row| format!("\n{row} {row} 3") + &format_link(row, format!("\n{row} {} -1", row - 1));
    read_files(&[
        ("nodes.csv", &format_lines("node_id,x_m,y_m", &|row| format!("\nV-{row},{},0", spacing_m * row))),
        (
            "links.csv",
            &format_lines("node_a,node_b", &|row| format_link(row, format!("\nV-{row},V-{}", row - 1))),
        ),
        ("recharge.csv", &format_lines("node_id,recharge", &|row| format!("\nV-{row},1"))),
        ("aquifer.mtx", &format_lines(&header, &format_entries)),
    ])
    .map(drop)
}

#[test]
fn files_that_are_sorted_alike_are_refused_if_the_order_of_the_names_fits_the_matrix() {
    read_sorted_chain(12, 100, |row| *row).unwrap();
    // Three farms take turns along the chain. The second sort keeps most couplings short.
    for result in [read_sorted_chain(12, 100, |row| row % 3), read_sorted_chain(60, 100, |row| row % 4)] {
        assert_error(result.unwrap_err(), &["wells.csv", "in the order of their names"]);
    }
}

/// See `journal/bugs/planner/K35.md`.
#[test]
#[should_panic(expected = "the sorted files are accepted")]
fn known_issue_files_that_are_sorted_alike_take_the_wrong_rows_without_positions() {
    assert!(read_sorted_chain(12, 0, |row| row % 3).is_err(), "the sorted files are accepted");
}

#[test]
fn a_row_beside_a_device_must_be_that_devices_row() {
    assert_equals_clean_file("recharge.csv", "row,recharge,node_id\n3,3.5,V-3\n1,1.5,\n2,2.5,V-2");
    let error =
        read_with("recharge.csv", "row,recharge,node_id\n1,1.5,V-1\n2,2.5,V-3\n3,3.5,V-2").unwrap_err();
    assert_error(error, &["line 3", "row is 2", "\"V-3\""]);
}

#[test]
fn a_valid_range_is_converted_or_refused() {
    for (file, keys, setting) in [
        ("wells.csv", ["node_id,row", "V-1,1", "V-2,2", "V-3,3"], "valid_ranges"),
        ("recharge.csv", ["row,recharge", "1,0", "2,0", "3,0"], "row_ranges"),
    ] {
        let read_minimum = |heading: &str, cell: &str| {
            let text = format!("{},{heading}\n{},{cell}\n{},\n{},", keys[0], keys[1], keys[2], keys[3]);
            Ok(match read_with(file, &text)?.workflow.stages[2].settings.get(setting) {
                Some(Setting::Vector(limits)) => Some(limits[0]),
                _ => None,
            })
        };
        assert_eq!(read_minimum("Min head (ft)", "100").unwrap(), Some(30.48));
        assert_eq!(read_minimum("Max depth (m)", "100").unwrap(), None);
        for (heading, cell, cause) in [
            ("min_head_m", "#N/A", "not a number"),
            ("min_head", "9", "no unit"),
            ("Minimum head (m)", "9", "resembles"),
        ] {
            let error: PlanError = read_minimum(heading, cell).unwrap_err();
            assert_error(error, &[file, cause]);
        }
    }
}

#[test]
fn a_setting_that_a_file_states_too_is_refused() {
    let directory = crate::write_files(&[
        ("nodes.csv", "node_id\nV-1\nV-2\nV-3"),
        ("links.csv", LINKS),
        ("aquifer.mtx", "%%MatrixMarket matrix coordinate real general\n3 3 3\n1 1 2\n2 2 2\n3 3 2\n"),
        ("recharge.csv", "row,recharge,min_head_m\n1,0,5\n2,0,\n3,0,"),
    ]);
    let overrides = [("groundwater.row_ranges".into(), "[15,99,15,99,15,99]".into())];
    assert_error(
        Deployment::read_directory(directory.path(), &overrides).unwrap_err(),
        &["row_ranges", "also"],
    );
}

#[test]
fn a_share_may_exceed_1_as_far_as_a_sum_may() {
    read_with("wells.csv", "node_id,row,share\nV-1,1,1.0000000000000002\nV-2,2,1\nV-3,3,1").unwrap();
}

#[test]
fn a_split_number_with_a_sign_a_fraction_or_a_unit_is_refused() {
    for number in ["-1,200", "1,200.5", "1,200 m3"] {
        let recharge = format!("node_id,recharge,note\nV-1,{number},\nV-2,2,\nV-3,3,");
        assert_error(read_with("recharge.csv", &recharge).unwrap_err(), &["line 2", "4 cells"]);
    }
}

#[test]
fn an_earlier_export_with_other_columns_or_another_delimiter_is_refused() {
    for first in ["cap_m3,group,group_by\n2,North,farm", "group_by;group;cap_m3\nfarm;North;2"] {
        let caps = format!("{first}\ngroup_by,group,cap_m3,parameter\nfarm,East,1,east");
        assert_error(list_caps(FARMS, &caps).unwrap_err(), &["line 1", "another header", "line 3"]);
    }
}

#[test]
fn totals_titles_and_other_columns_that_only_resemble_data_are_accepted() {
    assert_equals_clean_file(
        "recharge.csv",
        "node_id,row,recharge\nV-1,1,1.5\nV-2,2,2.5\nV-3,3,3.5\nTotal,,7.5",
    );
    for title in ["Exported,8 Jan 2027", "Season,2027"] {
        assert_equals_clean_file("recharge.csv", &format!("{title}\n{}", crate::files::RECHARGE));
    }
    for heading in ["mean_head_m", "Main header"] {
        read_with("wells.csv", &format!("node_id,row,{heading}\nV-1,1,3\nV-2,2,3\nV-3,3,3")).unwrap();
    }
    let nodes = "node_id;x_m;y_m;capacity_m3\nV-1;10.125;1.250;1.5\nV-2;0;0;\nV-3;0;0;";
    assert_eq!(read_with("nodes.csv", nodes).unwrap().devices[0].position, [10.125, 1.25]);
}

#[test]
fn ditto_marks_swallow_no_row() {
    for caps in [
        "group_by,group,cap_m3,note\nfarm,East,1,\"\nfarm,North,3,\"\n",
        "note;group_by;group;cap_m3\r\n\";farm;East;1\r\n\";farm;North;3\r\n",
        "group_by,group,note,cap_m3\nfarm,East,\",1\nfarm,North,\",3\n",
    ] {
        assert_error(list_caps(FARMS, caps).unwrap_err(), &["caps.csv, line 2", "ditto"]);
    }
    let links = "node_a,node_b,note\nV-1,V-2,mast\nV-2,V-3,\"\nV-1,V-3,\"";
    assert_error(read_with("links.csv", links).unwrap_err(), &["links.csv, line 3", "ditto"]);
    for note in ["\nsee Ann, Bob\n", "12 Main St, Unit 4,\nFresno, CA"] {
        let caps = format!("group_by,group,cap_m3,note\nfarm,East,1,\"{note}\"\nfarm,North,3,");
        assert_eq!(list_caps(FARMS, &caps).unwrap(), [1.0, 3.0]);
    }
}

#[test]
fn a_mark_that_groups_the_digits_of_one_number_is_not_decimal_in_another() {
    for caps in [
        "group_by\tgroup\tCap (L)\nfarm\tEast\t1.200.000\nfarm\tNorth\t350.000",
        "group_by;group;Cap (L)\nfarm;East;1,200,000\nfarm;North;350,000",
    ] {
        assert_error(list_caps(FARMS, caps).unwrap_err(), &["caps.csv, line 3", "could be"]);
    }
    let caps = "group_by,group,cap_m3,gateway\nfarm,East,1.250,192.168.100.200\nfarm,North,none,";
    assert_eq!(list_caps(FARMS, caps).unwrap(), [1.25]);
}

#[test]
fn a_missing_value_marker_is_no_share() {
    for marker in ["-", "n/a", "none"] {
        let wells = format!("node_id,row,share\nV-1,1,\nV-2,2,{marker}\nV-3,3,1");
        assert_error(read_with("wells.csv", &wells).unwrap_err(), &["line 3", "could be 0 or 1"]);
    }
}
