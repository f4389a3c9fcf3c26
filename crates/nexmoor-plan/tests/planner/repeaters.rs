//! Devices without a well and without an input.

use nexmoor_core::manifest::Setting;
use nexmoor_plan::files::TableReader;
use nexmoor_plan::{Deployment, PlanError};

use crate::write_files;

const NODES: &str = "node_id,farm,repeater\na,North,\nmast,,yes\nb,South,no\n";
const FILES: [(&str, &str); 4] = [
    ("nodes.csv", NODES),
    ("links.csv", "node_a,node_b\na,mast\nmast,b\n"),
    ("aquifer.mtx", "%%MatrixMarket matrix coordinate real symmetric\n2 2 3\n1 1 2\n2 2 2\n2 1 -1\n"),
    ("recharge.csv", "node_id,recharge\na,1\nb,2\n"),
];

/// Returns the wells as pairs of a device's index and a row, and whether a wells file is derived.
fn read_wells(changes: &[(&str, &str)]) -> Result<(Vec<[u32; 2]>, bool), PlanError> {
    let directory = write_files(&[&FILES[..], changes].concat());
    let (deployment, derived_file) =
        Deployment::read_successor(directory.path(), &[], &TableReader::default(), None)?;
    let settings = &deployment.workflow.stages[2].settings;
    let (Setting::Matrix(wells), Setting::Vector(row_devices)) =
        (&settings["wells"], &settings["row_devices"])
    else {
        panic!("{settings:?}")
    };
    assert_eq!(settings["constant"], Setting::Vector([1.0, 2.0].into()));
    assert_eq!(row_devices[..], [0.0, 2.0]);
    let wells = (0..3).flat_map(|device| wells.get_row_entries(device).map(move |(row, _)| [device, row]));
    Ok((wells.collect(), derived_file.is_some()))
}

#[test]
fn a_repeater_needs_no_well_no_row_and_no_capped_group() {
    assert_eq!(read_wells(&[]).unwrap(), (vec![[0, 0], [2, 1]], true));
    let files = [
        ("wells.csv", "node_id,row\nb,2\na,1\n"),
        ("caps.csv", "group_by,group,cap_m3\nfarm,North,1\nfarm,South,none\n"),
    ];
    assert_eq!(read_wells(&files).unwrap(), (vec![[0, 0], [2, 1]], false));
}

#[test]
fn a_pumping_repeater_and_an_unclear_flag_are_refused() {
    for (file, expected) in [
        (("wells.csv", "node_id,row\na,1\nmast,1\nb,2\n"), "device mast is a repeater, and has a well"),
        (
            ("nodes.csv", &*NODES.replace("yes", "maybe")),
            "repeater is \"maybe\"; it must be true, false or empty",
        ),
        (("nodes.csv", &*NODES.replace(",no\n", ",yes\n")), "nodes.csv has 1 devices that are no repeaters"),
        (("nodes.csv", "node_id,repeater\na,1\nmast,1\nb,1\n"), "every device is a repeater"),
    ] {
        let error = read_wells(&[file]).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}
