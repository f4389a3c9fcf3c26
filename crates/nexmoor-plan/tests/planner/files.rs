use nexmoor_core::manifest::Setting;
use nexmoor_plan::files::{Column, DeviceIndex, TableReader};
use nexmoor_plan::{Deployment, PlanError};

use crate::{assert_error, plan_deployment, read_files, write_compressed, write_files};

pub(crate) const NODES: &str =
    "node_id,farm,x_m,y_m,capacity_m3\nV-1,Река,0,0.5,7.5\nV-2,北,1200.25,0,\nV-3,北,200,0,9\n";
pub(crate) const LINKS: &str = "node_a,node_b,loss,delay_ms\nV-1,V-2,0.125,30.5\nV-2,V-3,0.25,40\n";
const AQUIFER: &str = "%%MatrixMarket matrix coordinate real general\n3 3 3\n1 1 2\n2 2 2\n3 3 2\n";
pub(crate) const RECHARGE: &str = "node_id,recharge\nV-1,1.5\nV-2,2.5\nV-3,3.5\n";
const CLEAN_FILES: [(&str, &str); 4] =
    [("nodes.csv", NODES), ("links.csv", LINKS), ("recharge.csv", RECHARGE), ("aquifer.mtx", AQUIFER)];

/// Reads the clean files with one replaced.
pub(crate) fn read_with_notes(name: &str, content: &str) -> Result<(Deployment, Vec<String>), PlanError> {
    read_files(&[&CLEAN_FILES[..], &[(name, content)]].concat())
}

pub(crate) fn read_with(name: &str, content: &str) -> Result<Deployment, PlanError> {
    Ok(read_with_notes(name, content)?.0)
}

#[track_caller]
pub(crate) fn assert_equals_clean_file(name: &str, content: &str) {
    let expected = read_with("nodes.csv", NODES).unwrap();
    let actual = read_with(name, content).unwrap_or_else(|error| panic!("{content:?}: {error}"));
    assert_eq!(actual.devices, expected.devices, "{content:?}");
    assert_eq!((actual.links, actual.workflow), (expected.links, expected.workflow), "{content:?}");
}

#[test]
fn clean_files_give_their_values() {
    let mut deployment = read_with("nodes.csv", NODES).unwrap();
    assert_eq!(
        (deployment.devices[0].group.as_str(), deployment.devices[1].position),
        ("Река", [1200.25, 0.0])
    );
    assert_eq!((deployment.links[0].loss, deployment.links[0].delay_ms), (0.125, 30.5));
    assert_eq!(deployment.workflow.stages[2].settings["constant"], Setting::Vector([1.5, 2.5, 3.5].into()));
    deployment.workflow.stages.clear();
    let plan = plan_deployment(&deployment);
    let maximums: Vec<_> =
        plan.mesh.get_manifest().devices.iter().map(|device| &device.input_maximums[..]).collect();
    assert_eq!(maximums, [&[(3, 7.5)][..], &[], &[(3, 9.0)]]);
}

#[test]
fn recharge_follows_its_device_names_in_any_order() {
    let files = [
        ("recharge.csv", "node_id,recharge\nV-3,3.5\nV-1,1.5\nV-2,2.5"),
        ("workflow.toml", "rows_in_node_order = true"),
    ];
    let (deployment, _) = read_files(&[&CLEAN_FILES[..], &files].concat()).unwrap();
    assert_eq!(deployment.workflow.stages[2].settings["constant"], Setting::Vector([1.5, 2.5, 3.5].into()));
}

#[test]
fn files_as_people_save_them_equal_the_clean_files() {
    let expected = read_with("nodes.csv", NODES).unwrap();
    for (name, clean) in [("nodes.csv", NODES), ("links.csv", LINKS), ("recharge.csv", RECHARGE)] {
        let (header, rows) = clean.split_once('\n').unwrap();
        let reverse_cells = |line: &str| line.rsplit(',').collect::<Vec<_>>().join(",") + "\n";
        let variants = [
            format!("\u{feff}{clean}"),
            clean.replace('\n', "\r\n"),
            clean.replace('\n', "\r"),
            clean.replace(',', ";").replace('.', ","),
            clean.replace(',', "\t"),
            clean.replacen("\nV-2", &format!("\n{header}\nV-2"), 1),
            clean.replace(',', " , "),
            clean.replace('\n', "\n\n,,\n"),
            clean.replace('\n', ",,\n"),
            clean.lines().map(reverse_cells).collect(),
            format!("Survey of 2026; north, south\n\n{clean}"),
            format!("{}\n{rows}", header.to_uppercase().replace('_', " ")),
        ];
        variants.iter().for_each(|variant| assert_equals_clean_file(name, variant));
    }
    assert_eq!(
        read_with("links.csv", &format!("{LINKS}V-2,V-1,0.125,30.5\n")).unwrap().links,
        expected.links
    );
}

#[test]
fn top_level_keys_alone_modify_the_built_in_workflow() {
    let workflow = read_with("workflow.toml", "absence_timeout = \"never\"").unwrap().workflow;
    assert_eq!((workflow.policy.absence_timeout, workflow.stages.len()), (None, 3));
    assert!(read_with("workflow.toml", "stage = []").unwrap().workflow.stages.is_empty());
}

#[test]
fn integer_names_may_be_exported_as_floats() {
    let files = [
        ("nodes.csv", "node_id\n7.0\n-8"),
        ("links.csv", "node_a;node_b\n7;-8,0"),
        ("workflow.toml", "stage = []"),
    ];
    assert_eq!(Deployment::read_directory(write_files(&files).path(), &[]).unwrap().devices[0].name, "7");
}

#[test]
fn names_that_differ_only_in_typography_are_equal() {
    let (deployment, _) = read_files(&[
        ("nodes.csv", "node_id,farm\nV–1,O’Brien\u{a0}Pen\u{303}a\nPozo ñ,O'Brien Peña"),
        ("links.csv", "node_a,node_b\nV-1,Pozo\u{a0}n\u{303}"),
        ("workflow.toml", "stage = []"),
    ])
    .unwrap();
    let labels: Vec<_> = deployment.devices.iter().map(|device| (&*device.name, &*device.group)).collect();
    assert_eq!(labels, [("V–1", "O'Brien Peña"), ("Pozo ñ", "O'Brien Peña")]);
}

#[test]
fn loss_and_delay_are_optional() {
    let link = read_with("links.csv", "node_a,node_b\nV-1,V-2\nV-3,V-2").unwrap().links[1];
    assert_eq!((link.loss, link.delay_ms), (0.2, 30.0));
}

#[test]
fn errors_name_the_file_the_line_and_the_cause() {
    let cases = [
        ("links.csv", format!("{LINKS}\n\nV-1,V-9,0,1"), "line 6", "\"V-9\", which is not a device"),
        ("links.csv", format!("{LINKS}V-1,V-1,0,1").replace('\n', "\r\n"), "line 4", "to itself"),
        ("links.csv", format!("{LINKS}V-1,V-2,0.5,1"), "line 4", "same direction on line 2"),
        ("links.csv", format!("{LINKS}V-1,V-3,20,1"), "line 4", "for percent, put %"),
        ("links.csv", format!("{LINKS}V-1,V-3,20 dB,1"), "line 4", "unit that can be converted"),
        ("links.csv", format!("{LINKS}V-1,V-3,0,2,30"), "line 4", "5 cells"),
        ("links.csv", "first,node_b\nV-1,V-2".into(), "line 1", "no column node_a"),
        ("nodes.csv", format!("{NODES}V-4,a,0,0,"), "line 5", "disconnected"),
        ("nodes.csv", format!("{NODES}V-2,a,0,0,"), "line 5", "already listed on line 3"),
        ("nodes.csv", NODES.replace("7.5", "large"), "line 2", "not a number"),
        ("nodes.csv", NODES.replace("7.5", "-1"), "line 2", "at least 0"),
        ("nodes.csv", NODES.replace("y_m", "X (m)"), "line 1", "two columns for x_m"),
        ("nodes.csv", NODES.replace("Река", "\"Река"), "line 2", "quotation mark"),
        (
            "nodes.csv",
            "node_id,address\nV-1,[fd00::1]:1\nV-2,valve.example:2\nV-3,10.0.0.3".into(),
            "line 4",
            "host:port",
        ),
        ("recharge.csv", RECHARGE.replace("1.5", "nan"), "line 2", "finite"),
        ("recharge.csv", RECHARGE.replace("V-2", "V-1"), "line 3", "already listed"),
        ("recharge.csv", RECHARGE.replace("V-1,1.5\n", ""), "", "device V-1 has no row"),
        ("recharge.csv", String::new(), "", "empty"),
    ];
    for (name, content, line, cause) in cases {
        assert_error(read_with(name, &content).unwrap_err(), &[name, line, cause]);
    }
}

#[test]
fn a_number_with_two_readings_needs_evidence_from_the_file() {
    let read_first = |content: &str| {
        let directory = write_files(&[("table.csv", content)]);
        TableReader::default()
            .read_table(
                &directory.path().join("table.csv"),
                ["a", "b"].map(Column::new_number),
                &DeviceIndex::default(),
            )?
            .get_rows()
            .next()
            .unwrap()
            .get_number("a")
    };
    let cases = [
        ("a,b\n1.234,1", 1.234),
        ("a;b\n1,234;1", 1.234),
        ("a\tb\n1.234\t3,5 inch valve", 1.234),
        ("a;b\n1.234;3,5 inch valve\n0.5;1", 1.234),
        ("a\tb\n1,234\t0,5", 1.234),
        ("a;b\n1.234,5;1", 1234.5),
    ];
    for (content, expected) in
        cases.into_iter().chain([("a,b\n\"-1,234.5\",1", -1234.5), ("a;b\n1,5E-3;1", 0.0015)])
    {
        assert_eq!(read_first(content), Ok(expected), "{content:?}");
    }
    for content in ["a,b\n\"1,234\",1", "a;b\n1.234;0,5", "a;b\n1,234;0.5", "a;b\n1.234;1"] {
        assert_error(read_first(content).unwrap_err(), &["line 2", "could be", "1234", "1.234"]);
    }
    assert_error(read_first("a;b\n1.2.3;1").unwrap_err(), &["not a number"]);
}

#[test]
fn text_in_a_legacy_encoding_needs_the_encoding() {
    let links = "\u{feff}node_a,node_b\nMühle,Peña";
    let workflow = "[[input]]\nname = \"max_m3\"\ndevice_maximum = \"capacity_m3\"";
    let directory = write_files(&[("links.csv", links), ("workflow.toml", workflow)]);
    std::fs::write(directory.path().join("nodes.csv"), b"node_id,Capacity (m\xb3)\nM\xfchle,6\nPe\xf1a,7")
        .unwrap();
    let error = Deployment::read_directory(directory.path(), &[]).unwrap_err();
    assert_error(error, &["nodes.csv, line 1", "not UTF-8", "--encoding windows-1252"]);
    let reader = TableReader::new("windows-1252".parse().unwrap());
    let devices = Deployment::read_with_reader(directory.path(), &[], &reader).unwrap().devices;
    assert_eq!((devices[1].name.as_str(), devices[1].columns["capacity_m3"]), ("Peña", 7.0));
}

#[test]
fn a_compressed_file_stands_in_for_a_missing_data_file() {
    let directory = write_files(&CLEAN_FILES[..3]);
    let path = directory.path().join("aquifer.mtx.gz");
    let read_workflow =
        || Deployment::read_directory(directory.path(), &[]).map(|deployment| deployment.workflow);
    assert_error(read_workflow().unwrap_err(), &["aquifer.mtx: ", "the built-in workflow needs"]);
    write_compressed(&path, AQUIFER.as_bytes(), 1);
    assert_eq!(read_workflow().unwrap(), read_with("nodes.csv", NODES).unwrap().workflow);
    let bytes = std::fs::read(&path).unwrap();
    std::fs::write(&path, &bytes[..bytes.len() - 4]).unwrap();
    assert_error(read_workflow().unwrap_err(), &["aquifer.mtx.gz: "]);
}
