//! Tests of `nexmoor plan` on real directories.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::PathBuf;
use std::process::Command;

use nexmoor_agent::{DeviceDirectory, read_operator_key};
use serde_json::{Value, json};
use tempfile::TempDir;

struct Project(TempDir);

impl Project {
    fn new(names: &[&str]) -> Self {
        let project = Self(tempfile::tempdir().unwrap());
        project.write_chain(names);
        project
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn write_file(&self, name: &str, content: &str) {
        fs::write(self.get_path(name), content).unwrap();
    }

    /// Writes the files of the built-in workflow for a chain of devices.
    fn write_chain(&self, names: &[&str]) {
        let count = names.len();
        let links: String = names.windows(2).map(|pair| pair.join(",") + "\n").collect();
        let diagonal: String = (1..=count).map(|row| format!("{row} {row} 2\n")).collect();
        self.write_file("nodes.csv", &format!("node_id\n{}", names.join("\n")));
        self.write_file("links.csv", &format!("node_a,node_b\n{links}"));
        self.write_file("recharge.csv", &format!("node_id,recharge\n{},1", names.join(",1\n")));
        let banner = "%%MatrixMarket matrix coordinate real general";
        self.write_file("aquifer.mtx", &format!("{banner}\n{count} {count} {count}\n{diagonal}"));
    }

    fn run_plan(&self, arguments: &[&str]) -> Result<Value, String> {
        let mut command = Command::new(env!("CARGO_BIN_EXE_nexmoor"));
        command.current_dir(self.0.path()).args(["plan", ".", "--out", "mesh", "--json"]).args(arguments);
        let output = command.output().unwrap();
        match output.status.code() {
            Some(0) => Ok(serde_json::from_slice(&output.stdout).unwrap()),
            Some(1) => Err(String::from_utf8(output.stderr).unwrap()),
            _ => panic!("{output:?}"),
        }
    }

    fn read_files(&self, names: &[&str]) -> Vec<Vec<u8>> {
        names.iter().map(|name| fs::read(self.get_path("mesh").join(name)).unwrap()).collect()
    }

    /// Returns the manifest version and the address that a device directory gives its device.
    fn read_device(&self, file_name: &str) -> (u32, String) {
        let directory = DeviceDirectory::new(self.get_path("mesh/devices").join(file_name));
        let identity = directory.read_identity().unwrap();
        let manifest = directory.read_manifest(&identity.recovery_key).unwrap();
        let device = manifest.devices.iter().find(|device| device.name == identity.name).unwrap();
        assert_eq!(device.signing_key, identity.keys.to_signing_key().verifying_key().to_bytes());
        (manifest.version, device.address.clone().unwrap_or_default().into_string())
    }
}

#[test]
fn a_first_plan_writes_private_keys_and_shares_the_manifest() {
    let project = Project::new(&["17", "../up", "Клапан 1"]);
    let report = project.run_plan(&["--base-port", "47000"]).unwrap();
    assert_eq!(report["weak_devices"], json!([17, "../up", "Клапан 1"]));
    assert_eq!(report["cut_vertices"], json!([{ "device": "../up", "disconnected_count": 1 }]));
    assert_eq!(report["warnings"], json!([]));
    assert_eq!(project.read_device("%2E%2E%2Fup"), (1, "127.0.0.1:47001".into()));
    assert_eq!(project.read_device("Клапан%201"), (1, "127.0.0.1:47002".into()));
    for name in
        ["mesh", "mesh/recovery.key", "mesh/operator.key", "mesh/daily.key", "mesh/devices/17/device.key"]
    {
        assert_eq!(project.get_path(name).metadata().unwrap().permissions().mode() & 0o077, 0, "{name}");
    }
    assert_eq!(project.get_path("mesh/manifest.bin").metadata().unwrap().nlink(), 4);
    let entries = project.get_path("mesh/devices/17").read_dir().unwrap();
    let mut names = Vec::from_iter(entries.map(|entry| entry.unwrap().file_name()));
    names.sort();
    assert_eq!(names, ["device.key", "manifest.bin"]);
    let secret = read_operator_key(&project.get_path("mesh/operator.key")).unwrap().to_bytes();
    let secret_hex: String = secret.iter().map(|byte| format!("{byte:02x}")).collect();
    assert!(
        !fs::read_to_string(project.get_path("mesh/devices/17/device.key")).unwrap().contains(&secret_hex)
    );
}

#[test]
fn a_spreadsheet_export_sets_capacities_and_its_ignored_columns_are_reported() {
    let project = Project::new(&["1", "2"]);
    fs::write(project.get_path("nodes.csv"), b"Node ID;Due\xf1o;Capacity (m\xb3)\r\n1;a;6\r\n2;b;7,5")
        .unwrap();
    assert!(project.run_plan(&[]).unwrap_err().contains("--encoding windows-1252"));
    let report = project.run_plan(&["--encoding", "windows-1252"]).unwrap();
    let notes = report["input_notes"].as_array().unwrap();
    assert!(notes.contains(&json!("nodes.csv: ignored columns: \"Dueño\"")), "{notes:?}");
    let directory = DeviceDirectory::new(project.get_path("mesh/devices/1"));
    let manifest = directory.read_manifest(&directory.read_identity().unwrap().recovery_key).unwrap();
    assert_eq!(manifest.devices[1].input_maximums, [(3, 7.5)]);
}

#[test]
fn the_next_plan_keeps_keys_and_addresses_and_archives_the_rest() {
    let project = Project::new(&["retired", "kept", "replaced"]);
    project.run_plan(&["--base-port", "47000"]).unwrap();
    let kept_files = ["operator.key", "devices/kept/device.key"];
    let expected_kept = project.read_files(&kept_files);
    let expected_archive =
        project.read_files(&["manifest.bin", "devices/retired/device.key", "devices/replaced/device.key"]);

    project.write_chain(&["added", "kept", "replaced"]);
    let report = project.run_plan(&["--base-port", "47000", "--replace", "replaced", "--new-epoch"]).unwrap();
    assert_eq!(
        report["changes"],
        json!({
            "added": ["added"], "replaced": ["replaced"], "retired": ["retired"],
            "added_input_fields": [], "stale_matrix_stages": []
        })
    );
    assert_eq!(project.read_files(&kept_files), expected_kept);
    let archive_files =
        ["archive/1/manifest.bin", "archive/1/retired/device.key", "archive/1/replaced/device.key"];
    assert_eq!(project.read_files(&archive_files), expected_archive);
    assert_ne!(project.read_files(&["devices/replaced/device.key"])[0], expected_archive[2]);
    assert!(!project.get_path("mesh/devices/retired").exists());
    for (name, port) in [("kept", 47001), ("replaced", 47002), ("added", 47003)] {
        assert_eq!(project.read_device(name), (2, format!("127.0.0.1:{port}")));
    }
}

#[test]
fn reordering_devices_without_wells_or_the_matrix_is_reported() {
    let project = Project::new(&["1", "2"]);
    let write_diagonal = |first: u32, second: u32| {
        let banner = "%%MatrixMarket matrix coordinate real general";
        project.write_file("aquifer.mtx", &format!("{banner}\n2 2 2\n1 1 {first}\n2 2 {second}\n"));
    };
    let list_stale_stages = || {
        project.run_plan(&["--dry-run", "--set", "groundwater.wells=false"]).unwrap()["changes"]["stale_matrix_stages"].take()
    };
    write_diagonal(2, 3);
    project.run_plan(&[]).unwrap();
    assert_eq!(list_stale_stages(), json!([]));
    project.write_file("nodes.csv", "node_id\n2\n1");
    assert_eq!(list_stale_stages(), json!(["groundwater"]));
    write_diagonal(3, 2);
    assert_eq!(list_stale_stages(), json!([]));
}

#[test]
fn refused_plans_and_dry_runs_write_nothing() {
    let project = Project::new(&["1", "2"]);
    assert!(project.run_plan(&["--dry-run"]).unwrap()["warnings"][0].to_string().contains("no UDP address"));
    assert!(
        project.run_plan(&["--base-port", "65535"]).unwrap_err().contains("no port is left for device 2")
    );
    assert!(!project.get_path("mesh").exists());

    project.run_plan(&[]).unwrap();
    let files = ["operator.key", "manifest.bin", "devices/1/device.key", "devices/1/manifest.bin"];
    let expected = project.read_files(&files);
    assert_eq!(project.run_plan(&["--dry-run"]).unwrap()["manifest_version"], 2);
    assert!(project.run_plan(&["--replace", "3"]).unwrap_err().contains("cannot replace device \"3\""));
    assert!(
        project
            .run_plan(&["--set", "groundwater.methd=direct"])
            .unwrap_err()
            .contains("--set groundwater.methd")
    );
    project.write_file("aquifer.mtx", "%%MatrixMarket matrix array real general\n2 2\n1\n-1\n-1\n1");
    let error = project.run_plan(&[]).unwrap_err();
    assert!(error.contains("aquifer.mtx") && error.contains("singular"), "{error}");
    assert_eq!(project.read_files(&files), expected);

    project.write_chain(&["1", "2"]);
    fs::remove_file(project.get_path("mesh/operator.key")).unwrap();
    assert!(project.run_plan(&[]).unwrap_err().contains("operator.key is missing"));
    assert_eq!(project.read_files(&files[1..]), expected[1..]);
}

#[test]
fn the_operator_key_does_not_reveal_device_keys_and_a_plan_does_not_need_them() {
    let project = Project::new(&["1", "2"]);
    project.run_plan(&[]).unwrap();
    fs::rename(project.get_path("mesh/devices/1"), project.get_path("field")).unwrap();
    project.run_plan(&[]).unwrap();
    assert!(!project.get_path("mesh/devices/1").exists());
    fs::rename(project.get_path("field"), project.get_path("mesh/devices/1")).unwrap();
    project.run_plan(&[]).unwrap();
    assert_eq!(project.read_device("1").0, 3);
}

#[test]
fn an_interrupted_plan_is_discarded_before_its_commit_and_finished_after_it() {
    let project = Project::new(&["1", "2"]);
    fs::create_dir_all(project.get_path("mesh/.staging")).unwrap();
    project.write_file("mesh/.staging/operator.key", "{");
    project.run_plan(&[]).unwrap();
    let key_files =
        ["recovery.key", "operator.key", "daily.key", "devices/1/device.key", "devices/2/device.key"];
    let expected_keys = project.read_files(&key_files);
    fs::create_dir_all(project.get_path("mesh/.committed/devices")).unwrap();
    for name in ["operator.key", "devices/2"] {
        fs::rename(project.get_path("mesh").join(name), project.get_path("mesh/.committed").join(name))
            .unwrap();
    }
    project.run_plan(&[]).unwrap();
    assert_eq!((project.read_files(&key_files), project.read_device("2").0), (expected_keys, 2));
}

#[test]
fn old_keys_stay_in_place_until_the_new_ones_are_committed() {
    let project = Project::new(&["1", "2"]);
    project.run_plan(&[]).unwrap();
    let files = ["manifest.bin", "devices/2/device.key", "devices/2/manifest.bin"];
    let expected = project.read_files(&files);
    // A file in place of the staging directory fails the same write as a full disk.
    project.write_file("mesh/.staging", "");
    assert!(project.run_plan(&["--replace", "2"]).unwrap_err().contains(".staging"));
    assert_eq!(project.read_files(&files), expected);

    // A file in place of the archived directory interrupts the plan just after its commit.
    fs::remove_file(project.get_path("mesh/.staging")).unwrap();
    project.write_file("mesh/archive/1/2", "");
    assert!(project.run_plan(&["--replace", "2"]).unwrap_err().contains(".committed"));
    assert_eq!(project.read_files(&files), expected);
    fs::remove_file(project.get_path("mesh/archive/1/2")).unwrap();
    project.run_plan(&[]).unwrap();
    assert_eq!(project.read_files(&["archive/1/2/device.key"]), expected[1..2]);
    assert_eq!(project.read_device("2").0, 3);
}

#[test]
fn the_report_lists_each_cap_with_its_devices_and_then_the_uncapped_ones() {
    let project = Project::new(&["a", "b", "c", "d"]);
    project.write_file("nodes.csv", "node_id,farm,canal\na,Mill,1\nb,MILL,1\nc,Ford,1\nd,Ford,-");
    project.write_file("Caps.csv", "group_by,group,cap_m3\nfarm,mill,4\nfarm,Ford,none\ncanal,1,9.5");
    let expected = [
        "cap_canal_1 = 9.5 limits 3 of 4 devices: a, b, c",
        "cap_farm_mill = 4 limits 2 of 4 devices: a, b",
        "no cap limits 1 of 4 devices: d",
    ];
    assert_eq!(project.run_plan(&[]).unwrap()["stages"][1]["notes"], json!(expected));
    let directory = DeviceDirectory::new(project.get_path("mesh/devices/a"));
    let manifest = directory.read_manifest(&directory.read_identity().unwrap().recovery_key).unwrap();
    assert!(manifest.devices.iter().map(|device| &device.group).eq(["Mill", "Mill", "Ford", "Ford"]));
}

#[test]
fn files_that_were_imported_for_another_period_are_refused() {
    let project = Project::new(&["1"]);
    let write_matrix = |comment: &str| {
        project.write_file(
            "aquifer.mtx",
            &format!("%%MatrixMarket matrix array real general\n%{comment}\n1 1\n2"),
        );
    };
    let plan_period = |period: &str| project.run_plan(&["--dry-run", "--set", &format!("period={period}")]);
    write_matrix("nexmoor format_version=1 period_s=300.0");
    assert!(plan_period("5m").is_ok());
    let error = plan_period("30s").unwrap_err();
    assert!(error.contains("aquifer.mtx: the file was imported for a period of 300 s"), "{error}");
    project.write_file("recharge.csv", "row,recharge,period_s\n1,1,30");
    let error = plan_period("5m").unwrap_err();
    assert!(error.contains("recharge.csv: the file was imported for a period of 30 s"), "{error}");
    write_matrix(" nexmoor format_version=2 period_s=30");
    assert!(plan_period("30s").unwrap_err().contains("line 2: the comment is"));
}

#[test]
fn the_prediction_and_its_warnings_include_an_iterative_solve() {
    let names: Vec<_> = (1..=30).map(|row| row.to_string()).collect();
    let project = Project::new(&Vec::from_iter(names.iter().map(String::as_str)));
    let diagonal: String = (1..=30).map(|row| format!("{row} {row} 2.0001\n")).collect();
    let couplings: String = (2..=30).map(|row| format!("{row} {} -1\n", row - 1)).collect();
    let banner = "%%MatrixMarket matrix coordinate real symmetric";
    project.write_file("aquifer.mtx", &format!("{banner}\n30 30 59\n{diagonal}{couplings}"));
    let plan_method = |method: &str| {
        let method = format!("groundwater.method={method}");
        project
            .run_plan(&[
                "--dry-run",
                "--set",
                "period=10s",
                "--set",
                "input_window=2s",
                "--set",
                &method,
                "--set",
                "groundwater.unit=device",
            ])
            .unwrap()
    };
    let direct = plan_method("direct");
    assert!(!direct["warnings"].to_string().contains("settle"), "{direct}");
    for method in ["jacobi", "block_jacobi"] {
        let report = plan_method(method);
        let mut notes = report["stages"][2]["notes"].as_array().unwrap().iter().filter_map(Value::as_str);
        let line = notes.find(|note| note.starts_with(method)).unwrap().split("predicted ").nth(1).unwrap();
        let expected: Vec<f64> = line.split(' ').filter_map(|word| word.parse().ok()).collect();
        let get_increase = |key: &str| {
            report["prediction"][key].as_f64().unwrap() - direct["prediction"][key].as_f64().unwrap()
        };
        assert!((get_increase("round_s") - expected[0]).abs() < 0.1, "{report}");
        assert!(
            (get_increase("median_sent_bytes") / 1e3 - expected[1]).abs() < 0.1 * expected[1] + 0.1,
            "{report}"
        );
        let has_warning = report["warnings"].to_string().contains("groundwater is not expected to settle");
        assert_eq!(has_warning, method == "jacobi", "{report}");
    }
}
