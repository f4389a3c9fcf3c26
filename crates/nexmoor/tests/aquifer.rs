//! Wells, retirement and the order of nodes.csv, through `nexmoor plan` and `nexmoor simulate`.

use std::collections::BTreeMap;
use std::fs;
use std::process::Command;

use nexmoor_agent::DeviceDirectory;
use nexmoor_plan::Deployment;
use serde_json::Value;
use tempfile::TempDir;

const DEVICE_COUNT: usize = 30;
const RETIRED_NAME: &str = "V-12";
const PLAN_ARGUMENTS: &str = "plan . --out plan";

/// The settled heads by device name.
type Heads = BTreeMap<String, Vec<f64>>;

struct District(TempDir);

fn format_lines<T>(items: impl IntoIterator<Item = T>, format_item: impl Fn(T) -> String) -> String {
    items.into_iter().map(|item| format_item(item) + "\n").collect()
}

impl District {
    /// Writes a scenario in which each device is linked to the next three and is allocated exactly its `allocations`.
    fn from_allocations(allocations: &[f64]) -> Self {
        let (district, devices) = (Self(tempfile::tempdir().unwrap()), 0..allocations.len());
        let links = devices.clone().flat_map(|a| (a + 1..allocations.len()).take(3).map(move |b| (a, b)));
        district.write_table("nodes.csv", "node_id", &format_lines(devices.clone(), |a| format!("V-{a:02}")));
        district.write_table(
            "links.csv",
            "node_a,node_b",
            &format_lines(links, |(a, b)| format!("V-{a:02},V-{b:02}")),
        );
        let readings = format_lines(devices, |a| format!("0,V-{a:02},0.3,1,{0},{0}", allocations[a]));
        district.write_table("readings.csv", "cycle,node_id,moisture,priority,min_m3,max_m3", &readings);
        let settings = r#"{"cycle_duration_s": 60, "input_window_s": 10, "quota_m3": [500]}"#;
        district.write_file("scenario.json", settings);
        district
    }

    /// Writes a heterogeneous aquifer with one row per device and no wells.csv. V-12 pumps `retired_m3`.
    fn build_pilot(retired_m3: f64) -> Self {
        let mut allocations: Vec<_> = (0..DEVICE_COUNT).map(|device| (device % 4) as f64).collect();
        allocations[12] = retired_m3;
        let district = Self::from_allocations(&allocations);
        district.write_aquifer(&Vec::from_iter(0..DEVICE_COUNT));
        let recharge = format_lines(0..DEVICE_COUNT, |device| format!("V-{device:02},{}", 20 + device));
        district.write_table("recharge.csv", "node_id,recharge", &recharge);
        district
    }

    /// Writes the rows and columns of the pilot's matrix for `devices`, in that order.
    fn write_aquifer(&self, devices: &[usize]) {
        self.write_matrix(devices.len(), |row, column| match devices[row].abs_diff(devices[column]) {
            0 => 4.5 + (devices[row] % 3) as f64,
            1 | 5 => -1.0,
            _ => 0.0,
        });
    }

    /// Writes `head = -withdrawal` on three devices that pump 2.5 in total.
    fn build_identity(row_count: usize) -> Self {
        let district = Self::from_allocations(&[2.0, 0.25, 0.25]);
        district.write_matrix(row_count, |row, column| f64::from(row == column));
        district.write_table(
            "recharge.csv",
            "row,recharge",
            &format_lines(1..=row_count, |row| format!("{row},0")),
        );
        district
    }

    fn write_matrix(&self, size: usize, get_entry: impl Fn(usize, usize) -> f64) {
        let header = format!("%%MatrixMarket matrix array real general\n{size} {size}");
        let entries = format_lines(0..size * size, |index| get_entry(index % size, index / size).to_string());
        self.write_table("aquifer.mtx", &header, &entries);
    }

    fn write_file(&self, name: &str, content: &str) {
        fs::write(self.0.path().join(name), content).unwrap();
    }

    fn write_table(&self, name: &str, header: &str, lines: &str) {
        self.write_file(name, &format!("{header}\n{lines}"));
    }

    fn edit_lines(&self, name: &str, edit: impl FnOnce(&mut Vec<&str>)) {
        let text = fs::read_to_string(self.0.path().join(name)).unwrap();
        let (header, rest) = text.split_once('\n').unwrap();
        let mut lines = rest.lines().collect();
        edit(&mut lines);
        self.write_table(name, header, &lines.join("\n"));
    }

    fn remove_retired_device(&self, file_names: &[&str]) {
        for name in file_names {
            self.edit_lines(name, |lines| lines.retain(|line| !line.contains(RETIRED_NAME)));
        }
    }

    fn has_wells_file(&self) -> bool {
        self.0.path().join("wells.csv").exists()
    }

    fn run_command(&self, arguments: &str) -> Result<String, String> {
        let mut command = Command::new(env!("CARGO_BIN_EXE_nexmoor"));
        let output = command.current_dir(&self.0).args(arguments.split_whitespace()).output().unwrap();
        let [stdout, stderr] = [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
        if output.status.success() { Ok(stdout) } else { Err(stderr + &stdout) }
    }

    #[track_caller]
    fn assert_refused(&self, options: &str, cause: &str) {
        let error = self.run_command(&format!("{PLAN_ARGUMENTS} {options}")).unwrap_err();
        assert!(error.contains(cause), "{error}");
    }

    /// Plans, and asserts that the manifest has the system that the files alone now describe, as `simulate` reads them.
    fn update_plan(&self) {
        self.run_command(PLAN_ARGUMENTS).unwrap();
        let directory = DeviceDirectory::new(self.0.path().join("plan/devices/V-00"));
        let mut manifest = directory.read_manifest(&directory.read_identity().unwrap().recovery_key).unwrap();
        manifest.workflow.stages[2].settings.remove("planner_data");
        let expected = Deployment::read_directory(self.0.path(), &[]).unwrap();
        assert_eq!(manifest.workflow.stages[2], expected.workflow.stages[2]);
    }

    fn simulate_heads(&self, options: &str) -> Heads {
        self.run_command(&format!("simulate . --history history.jsonl --set tolerance=1e-8 {options}"))
            .unwrap();
        let history = fs::read_to_string(self.0.path().join("history.jsonl")).unwrap();
        let events = history.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        let read_heads = |event: Value| {
            let values = event["value"].as_array().cloned().unwrap_or_else(|| vec![event["value"].clone()]);
            (
                event["node"].as_str().unwrap().into(),
                values.iter().map(|value| value.as_f64().unwrap()).collect(),
            )
        };
        // A waiting client may get an earlier round, on only some of the inputs.
        events
            .filter(|event| {
                event["stage"] == "groundwater"
                    && event["label"] == "settled"
                    && !event["binding_cycle"].is_null()
            })
            .map(read_heads)
            .collect()
    }
}

#[track_caller]
fn assert_same_heads(actual: &Heads, expected: &Heads, device_count: usize) {
    assert_eq!(actual.len(), device_count);
    for (name, heads) in actual {
        assert_eq!(heads.len(), expected[name].len(), "{name}");
        let mut errors =
            heads.iter().zip(&expected[name]).map(|(actual, expected)| (actual - expected).abs());
        assert!(errors.all(|error| error <= 1e-6), "{name}: {heads:?}, expected {:?}", expected[name]);
    }
}

#[test]
fn each_allocation_is_withdrawn_once_whoever_holds_the_rows() {
    let four_wells = "V-00,1,0.1\nV-00,2,20%\nV-00,4,0.4\nV-00,3,0.3\nV-01,5,\nV-02,6,1";
    for (row_count, row_devices, wells, expected) in [
        (6, "[0,0,0,0,1,2]", four_wells, [&[-0.2, -0.4, -0.6, -0.8][..], &[-0.25], &[-0.25]]),
        (2, "[1,2]", "V-00,1,1\nV-01,1,1\nV-02,2,1", [&[-2.25], &[-2.25], &[-0.25]]),
        (
            3,
            "[2,2,2]",
            "V-00,1,.33\nV-00,2,.33\nV-00,3,.33\nV-01,1,0\nV-02,2,0",
            [&[-2.0 / 3.0; 3], &[-2.0 / 3.0], &[-2.0 / 3.0]],
        ),
    ] {
        let (district, option) =
            (District::build_identity(row_count), format!("--set groundwater.row_devices={row_devices}"));
        district.assert_refused(&option, "ambiguous; list node_id, row and share in wells.csv");
        district.write_table("wells.csv", "Device,Row,Share", wells);
        let expected =
            (0..).zip(expected).map(|(device, heads)| (format!("V-0{device}"), heads.into())).collect();
        assert_same_heads(&district.simulate_heads(&option), &expected, 3);
        assert_same_heads(&district.simulate_heads(""), &expected, 3);
    }
}

#[test]
fn one_varying_value_per_row_needs_no_wells() {
    let options =
        r#"--set groundwater.row_devices=[0,1,0,1] --set groundwater.field=["priority","allocation"]"#;
    let expected = [("V-00", vec![-1.0, -2.0]), ("V-01", vec![-1.0, -0.25]), ("V-02", vec![])];
    let expected = expected.map(|(name, heads)| (name.into(), heads)).into();
    assert_same_heads(&District::build_identity(4).simulate_heads(options), &expected, 3);
}

#[test]
fn ambiguous_wells_and_recharge_are_refused() {
    let district = District::build_identity(2);
    district.assert_refused("", "2 rows and nodes.csv has 3 devices");
    for (wells, cause) in [
        ("V-00,1\nV-01,2", "device V-02 has no well"),
        ("V-00,1\nV-00,2", "line 3: the shares of device \"V-00\" add up to 2"),
        ("V-00,1,0.6", "add up to 0.6"),
        ("V-00,1,0.5\nV-00,1,0.5", "already has a well at row 1"),
        ("V-00,0", "from 1 to 2"),
        ("V-00,1.5", "from 1 to 2"),
        ("V-00,1,-1", "share is -1"),
    ] {
        district.write_table("wells.csv", "node_id,row,share", wells);
        district.assert_refused("", cause);
    }
    district.write_table("wells.csv", "node_id,row,column", "V-00,1,1\nV-01,1,2\nV-02,2,1");
    district.assert_refused("", "a grid's row and column");
    district.write_table("wells.csv", "node_id,row", "V-00,1\nV-01,1\nV-02,2");
    district.write_table("recharge.csv", "node_id,recharge", "V-00,1\nV-01,1\nV-02,1");
    district.assert_refused("", "row 1 of the matrix already has a value on line 2");
    district.assert_refused("--set groundwater.wells={wells_file=\"other.csv\"}", "other.csv");
}

#[test]
fn retirement_leaves_the_heads_of_the_aquifer_in_which_that_device_pumps_nothing() {
    let district = District::build_pilot(3.0);
    district.update_plan();
    district.remove_retired_device(&["nodes.csv", "links.csv", "readings.csv"]);
    let report = district.run_command(&format!("{PLAN_ARGUMENTS} --dry-run")).unwrap();
    assert!(report.contains("Would write ./wells.csv") && !district.has_wells_file(), "{report}");
    district.update_plan();
    let expected = District::build_pilot(0.0).simulate_heads("");
    for method in ["direct", "jacobi", "block_jacobi"] {
        let actual = district.simulate_heads(&format!("--set groundwater.method={method}"));
        assert_same_heads(&actual, &expected, DEVICE_COUNT - 1);
    }
}

#[test]
fn sorting_the_devices_changes_no_head() {
    let district = District::build_pilot(3.0);
    let expected = district.simulate_heads("");
    district.update_plan();
    for reorder_lines in
        [|lines: &mut Vec<&str>| lines.reverse(), |lines: &mut Vec<&str>| lines.rotate_left(7)]
    {
        district.edit_lines("nodes.csv", reorder_lines);
        district.update_plan();
        assert_same_heads(&district.simulate_heads(""), &expected, DEVICE_COUNT);
        district.run_command("check . history.jsonl").unwrap();
    }
    fs::remove_file(district.0.path().join("wells.csv")).unwrap();
    district.assert_refused("", "the previous plan had wells");
}

#[test]
fn reordering_the_devices_and_the_matrix_together_needs_no_wells() {
    let district = District::build_pilot(3.0);
    district.update_plan();
    district.edit_lines("nodes.csv", |lines| lines.reverse());
    district.write_aquifer(&Vec::from_iter(1..=DEVICE_COUNT));
    district.assert_refused("", "the matrix changed while devices were retired or reordered");
    district.write_aquifer(&Vec::from_iter((0..DEVICE_COUNT).rev()));
    district.assert_refused("", "--rows-in-node-order");
    district.run_command(&format!("{PLAN_ARGUMENTS} --rows-in-node-order")).unwrap();
    assert!(!district.has_wells_file());
}

#[test]
fn a_retirement_that_deletes_part_of_the_aquifer_is_refused() {
    let district = District::build_pilot(3.0);
    district.update_plan();
    district.remove_retired_device(&["nodes.csv", "links.csv", "recharge.csv"]);
    district.assert_refused("", "row 13 of the matrix (the well of \"V-12\") has no value");
    district.write_aquifer(&Vec::from_iter((0..DEVICE_COUNT).filter(|device| *device != 12)));
    district.assert_refused("", "fixes that head at 0");
    district.run_command(&format!("{PLAN_ARGUMENTS} --set groundwater.wells=false")).unwrap();
    assert!(!district.has_wells_file());
}

#[test]
fn no_head_settles_while_any_row_is_outside_its_valid_range() {
    let district = District::build_identity(5);
    district.write_table("wells.csv", "node_id,row,share", "V-00,2,0.75\nV-00,1,0.25\nV-01,3,1\nV-02,4,1");
    let write_ranges = |ranges: [&str; 5]| {
        let lines = format_lines((1..).zip(ranges), |(row, range)| format!("{row},0,{range}"));
        district.write_table("recharge.csv", "row,recharge,min_head_m,max_head_m", &lines);
    };
    // The heads are -0.5, -1.5, -0.25, -0.25 and 0. The last row has no well.
    for (ranges, expected_count) in [
        (["-0.6,0", "-1.6,", ",", "-0.3,-0.2", "-1,1"], 3),
        (["-1.6,0", "-1.4,", ",", ",", ","], 0),
        ([",", ",", ",", ",-0.3", ","], 0),
        ([",", ",", ",", ",", "0.1,"], 0),
    ] {
        write_ranges(ranges);
        for options in ["", "--set groundwater.method=direct", "--set groundwater.row_devices=[2,1,0,0,1]"] {
            assert_eq!(district.simulate_heads(options).len(), expected_count, "{ranges:?} {options}");
            let history = fs::read_to_string(district.0.path().join("history.jsonl")).unwrap();
            assert_eq!(history.contains(r#""reason":"out_of_range""#), expected_count == 0);
        }
    }
    write_ranges(["3,2"; 5]);
    district.assert_refused("", "line 2: min_head_m is 3; it must not exceed max_head_m");
}

#[test]
fn every_method_checks_the_valid_ranges_of_all_regions() {
    let district = District::build_pilot(3.0);
    let expected = district.simulate_heads("");
    for (method, margin_m) in
        ["direct", "jacobi", "block_jacobi"].into_iter().flat_map(|method| [(method, 1e-3), (method, -1e-3)])
    {
        let lines = format_lines((0..).zip(&expected), |(device, (name, heads))| {
            format!("{name},{},{}", 20 + device, heads[0] - if device == 29 { margin_m } else { 1e-3 })
        });
        district.write_table("recharge.csv", "node_id,recharge,min_head_m", &lines);
        let actual = district.simulate_heads(&format!(
            "--set groundwater.method={method} --set region_size=12 --set cell_size=4"
        ));
        assert_same_heads(&actual, &expected, if margin_m > 0.0 { DEVICE_COUNT } else { 0 });
        let history = fs::read_to_string(district.0.path().join("history.jsonl")).unwrap();
        assert_eq!(history.contains(r#""reason":"out_of_range""#), margin_m < 0.0, "{method}");
    }
}

#[test]
fn the_period_that_a_file_states_reaches_the_stage() {
    let district = District::build_identity(3);
    let read_period = || {
        let deployment = Deployment::read_directory(district.0.path(), &[]).unwrap();
        deployment.workflow.stages[2].settings.get("period_s").cloned()
    };
    assert_eq!(read_period(), None);
    district.write_table("recharge.csv", "row,recharge,period_s", "1,0,300\n2,0,300\n3,0,300");
    assert_eq!(read_period(), Some(nexmoor_core::manifest::Setting::Number(300.0)));
}

#[test]
fn a_head_outside_the_valid_range_of_its_well_is_partial() {
    let district = District::build_identity(4);
    let header = "node_id,row,share,min_head_m,max_head_m";
    // The heads are -0.5 and -1.5 for V-00, and -0.25 for the others.
    for (wells, expected_names) in [
        (
            "V-00,2,0.75,-1.6,\nV-00,1,0.25,-0.6,0\nV-01,3,1,,\nV-02,4,1,-0.3,-0.2",
            &["V-00", "V-01", "V-02"][..],
        ),
        ("V-00,2,0.75,-1.4,\nV-00,1,0.25,-1.6,0\nV-01,3,1,,\nV-02,4,1,,-0.3", &["V-01"]),
    ] {
        district.write_table("wells.csv", header, wells);
        for options in ["", "--set groundwater.row_devices=[2,1,0,0]"] {
            assert!(district.simulate_heads(options).keys().eq(expected_names), "{wells} {options}");
        }
    }
    let history = fs::read_to_string(district.0.path().join("history.jsonl")).unwrap();
    assert!(history.contains(r#""reason":"out_of_range""#));
    district.write_table("wells.csv", header, "V-00,1,1,3,2");
    district.assert_refused("", "line 2: min_head_m is 3; it must not exceed max_head_m");
}

/// The couplings are equal, so only the river in the first row's diagonal tells the ends of the strip apart.
#[test]
fn sorting_and_adding_a_device_in_one_plan_does_not_mirror_the_aquifer() {
    let district = District::build_identity(3);
    let write_files = |order: &[usize]| {
        let size = order.len();
        district.write_table(
            "nodes.csv",
            "node_id",
            &format_lines(order.iter(), |index| format!("V-0{index}")),
        );
        district.write_table(
            "links.csv",
            "node_a,node_b",
            &format_lines(1..size, |index| format!("V-00,V-0{index}")),
        );
        district.write_table(
            "recharge.csv",
            "row,recharge",
            &format_lines(1..=size, |row| format!("{row},3")),
        );
        let entries = format_lines(2..=size, |row| {
            format!("{row} {row} {}\n{row} {} -1", 1 + usize::from(row < size), row - 1)
        });
        let header =
            format!("%%MatrixMarket matrix coordinate real symmetric\n{size} {size} {}\n1 1 6", 2 * size - 1);
        district.write_table("aquifer.mtx", &header, &entries);
    };
    write_files(&[0, 1, 2]);
    district.update_plan();
    write_files(&[2, 1, 0, 3]);
    district.assert_refused("", "the matrix changed while devices were retired or reordered");
    write_files(&[0, 1, 2, 3]);
    district.update_plan();
}
