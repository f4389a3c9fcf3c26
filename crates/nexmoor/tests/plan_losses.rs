//! Tests of what `nexmoor plan` refuses to lose, and of what a plan continues after others that never ran.

use std::fs;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use nexmoor_agent::{DeviceDirectory, read_operator_key};
use nexmoor_core::manifest::StageSpec;
use nexmoor_core::stage::{Algorithm, Factory, SettingError};
use nexmoor_core::{Manifest, Mesh};
use nexmoor_plan::{Deployment, KeySource, Plan, build_plan, parse_workflow};
use tempfile::TempDir;

const STAGES: &str = r#"
[[input]]
name = "demand"
minimum = 0
maximum = 9
[[input]]
name = "reserve"
minimum = 0
maximum = 9
[[parameter]]
name = "quota"
[[stage]]
name = "allocation"
processor = "allocation"
quota = "quota"
demand = "demand"
caps = "caps.csv"
"#;
const SECOND_ALLOCATION: &str = "[[stage]]\nname = 'second'\nprocessor = 'allocation'\nquota = 'quota'\ndemand = 'reserve'\ncaps = 'second.csv'\n";
const CAPS_HEADER: &str = "group_by,group,cap_m3,allotment_m3,resets,parameter\n";

struct Project(TempDir);

impl Project {
    /// Returns a planned chain of the devices `a` to `d`, in which the farm North has a cap and an allotment.
    fn with_allotment() -> Self {
        let project = Self(tempfile::tempdir().unwrap());
        project.write_file("workflow.toml", STAGES);
        project.write_devices(&["a,North", "b,North", "c,South", "d,South"]);
        project.write_caps("caps.csv", &["North,5,20,yearly 04-01,", "South,none,none,,"]);
        project.assert_planned("", "state: begins with the initial values");
        project
    }

    /// Returns a planned chain of the devices `a` to `d` with the built-in workflow, on a transient aquifer.
    fn with_aquifer() -> Self {
        let project = Self(tempfile::tempdir().unwrap());
        project.write_devices(&["a,North", "b,North", "c,South", "d,South"]);
        project.write_aquifer(&[30, 29, 28, 27], "a,1\nb,2\nc,3\nd,4");
        project.assert_planned("", "state: begins with the initial values");
        project
    }

    fn write_file(&self, name: &str, content: &str) {
        fs::write(self.0.path().join(name), content).unwrap();
    }

    fn replace_text(&self, name: &str, old: &str, new: &str) {
        let text = fs::read_to_string(self.0.path().join(name)).unwrap();
        assert!(text.contains(old), "{text}");
        self.write_file(name, &text.replace(old, new));
    }

    fn write_devices(&self, rows: &[&str]) {
        let links = rows.windows(2).map(|pair| format!("{},{}\n", &pair[0][..1], &pair[1][..1]));
        self.write_file("nodes.csv", &format!("node_id,farm\n{}", rows.join("\n")));
        self.write_file("links.csv", &format!("node_a,node_b\n{}", String::from_iter(links)));
    }

    fn write_caps(&self, name: &str, rows: &[&str]) {
        self.write_file(name, &format!("{CAPS_HEADER}farm,{}", rows.join("\nfarm,")));
    }

    /// Writes a chain of cells with the initial `heads`.
    fn write_aquifer(&self, heads: &[u32], wells: &str) {
        let count = heads.len();
        let entries = (1..=count).map(|row| format!("{row} {row} 4\n"));
        let entries =
            String::from_iter(entries.chain((1..count).map(|row| format!("{} {row} -1\n", row + 1))));
        let header =
            format!("%%MatrixMarket matrix coordinate real symmetric\n{count} {count} {}", 2 * count - 1);
        self.write_file("aquifer.mtx", &format!("{header}\n{entries}"));
        let rows = String::from_iter((1..).zip(heads).map(|(row, head)| format!("{row},10,2500,{head}\n")));
        self.write_file("recharge.csv", &format!("row,recharge,storage_m2,initial_head_m\n{rows}"));
        self.write_file("wells.csv", &format!("node_id,row\n{wells}"));
    }

    #[track_caller]
    fn run_checked(&self, options: &str, expected_code: i32, expected_text: &str) -> String {
        let mut command = Command::new(env!("CARGO_BIN_EXE_nexmoor"));
        command
            .current_dir(self.0.path())
            .args(["plan", ".", "--out", "mesh"])
            .args(options.split_whitespace());
        let output = command.output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(output.status.code() == Some(expected_code) && text.contains(expected_text), "{text}");
        text
    }

    #[track_caller]
    fn assert_planned(&self, options: &str, expected_text: &str) -> String {
        self.run_checked(options, 0, expected_text)
    }

    /// Checks that the plan is refused with `expected_cause`, until it has exactly the `options` that the error names.
    #[track_caller]
    fn assert_needs_consent(&self, expected_cause: &str, options: &str) {
        let error = self.run_checked("", 1, expected_cause);
        assert!(error.trim_end().ends_with(&format!("with {options}")), "{error}");
        self.run_checked("--accept-loss another_name", 1, expected_cause);
        self.assert_planned(&format!("{options} --dry-run"), "Accepted losses: ");
    }

    fn read_manifest(&self) -> Manifest {
        let path = self.0.path().join("mesh");
        let key = read_operator_key(&path.join("operator.key")).unwrap();
        DeviceDirectory::new(path).read_manifest(key.verifying_key().as_bytes()).unwrap()
    }
}

#[test]
fn the_report_has_each_allotment_with_its_next_reset() {
    let project = Project::with_allotment();
    project.write_caps("caps.csv", &["North,5,20,yearly 04-01 06:00 UTC-08:00,", "South,none,7,never,"]);
    let report = project.assert_planned(
        "",
        "South: allotment_farm_south = 7, resets never; takes no usage from the previous plan\n",
    );
    let (_, rest) = report
        .split_once("North: allotment_farm_north = 20, resets yearly 04-01 06:00 UTC-08:00, next at ")
        .unwrap();
    assert!(rest[4..].starts_with("-04-01T14:00:00Z\n"), "{report}");
}

#[test]
fn a_renamed_group_keeps_its_parameter_name_or_needs_consent() {
    let project = Project::with_allotment();
    project.replace_text("nodes.csv", "North", "NORTH");
    project.assert_planned("--dry-run", "state: continues from manifest 1;");
    project.replace_text("nodes.csv", "NORTH", "Norte");
    for parameter in ["", "cap_farm_norte"] {
        project.write_caps("caps.csv", &[&format!("Norte,5,20,never,{parameter}"), "South,none,none,,"]);
        let options = "--accept-loss allotment_farm_north --accept-loss cap_farm_north";
        project.assert_needs_consent("the usage of allotment_farm_north ends", options);
    }
    project.write_caps("caps.csv", &["Norte,5,20,never,cap_farm_north", "South,none,none,,"]);
    project.assert_planned("", "state: continues from manifest 1;");
}

#[test]
fn lifting_an_allotment_needs_consent_and_lifting_a_cap_does_not() {
    let project = Project::with_allotment();
    project.write_caps("caps.csv", &["North,none,20,never,", "South,none,7,never,"]);
    project.assert_planned("", "state: continues");
    project.write_caps("caps.csv", &["North,none,none,,", "South,none,7,never,"]);
    project
        .assert_needs_consent("the usage of allotment_farm_north ends", "--accept-loss allotment_farm_north");
}

#[test]
fn a_parameter_name_passes_to_another_farm_only_with_consent() {
    let project = Project::with_allotment();
    project.write_devices(&["a,South", "c,South", "d,South", "e,East"]);
    project.write_caps("caps.csv", &["East,5,20,never,cap_farm_north", "South,none,none,,"]);
    project.assert_needs_consent(
        "a value that was set for cap_farm_north would pass to another group",
        "--accept-loss allotment_farm_north --accept-loss cap_farm_north",
    );
    // The farm itself may exchange all of its devices.
    project.write_devices(&["a,South", "c,South", "d,South", "e,North"]);
    project.write_caps("caps.csv", &["North,5,20,never,", "South,none,none,,"]);
    project.assert_planned("", "state: continues");
}

#[test]
fn a_cap_that_is_renamed_and_moved_to_an_earlier_stage_needs_consent() {
    let project = Project::with_allotment();
    project.write_file("workflow.toml", &format!("{STAGES}{SECOND_ALLOCATION}"));
    project.write_caps("second.csv", &["North,none,none,,", "South,3,none,,"]);
    project.assert_planned("", "Wrote mesh");
    project.write_caps("caps.csv", &["North,5,20,never,", "South,4,none,,cap_added"]);
    project.assert_planned("--dry-run", "Dry run");
    project.replace_text("nodes.csv", "South", "Sur");
    project.write_caps("caps.csv", &["North,5,20,never,", "Sur,3,none,,"]);
    project.write_caps("second.csv", &["North,none,none,,", "Sur,none,none,,"]);
    project.assert_needs_consent("cap_farm_sur replaces cap_farm_south,", "--accept-loss cap_farm_south");
}

#[test]
fn the_balances_keep_their_stage_beside_another_allocation() {
    let project = Project::with_allotment();
    project.write_file("workflow.toml", &format!("{STAGES}{SECOND_ALLOCATION}"));
    project.write_caps("second.csv", &["North,none,none,,", "South,none,3,never,"]);
    let list_states =
        || {
            let workflow = project.read_manifest().workflow;
            let states = workflow.list_state_histories();
            Vec::from_iter(states.map(|(index, history)| {
                format!("{} {}", workflow.stages[index].name, history.first_manifest)
            }))
        };
    project.assert_planned("", "state: continues from manifest 1;");
    assert_eq!(list_states(), ["balance 1", "second_balance 2"]);
    project.assert_planned("--set balance.state_version=1", "Wrote mesh");
    assert_eq!(list_states(), ["balance 3", "second_balance 2"]);
    project.assert_planned("--set second_balance.state_version=1", "Wrote mesh");
    assert_eq!(list_states(), ["balance 3", "second_balance 4"]);
    project.run_checked("--set third_balance.state_version=1", 1, "unknown stage \"third_balance\"");
}

#[test]
fn a_state_ends_only_with_consent_and_only_if_that_plan_runs() {
    let project = Project::with_allotment();
    let first = project.read_manifest();
    project.write_caps("caps.csv", &["North,5,none,,", "South,none,none,,"]);
    project.assert_needs_consent("the state of stage balance ends", "--accept-loss balance");
    project.assert_planned("--accept-loss balance", "Accepted losses: balance");
    project.write_caps("caps.csv", &["North,5,20,never,", "South,none,none,,"]);
    project.assert_planned(
        "",
        "continues from manifest 1, unless the mesh runs a plan without it, such as version 2;",
    );
    assert_eq!(project.read_manifest().list_losses(&first, &[]), []);
    // That consent does not cover the state that exists since.
    project.write_caps("caps.csv", &["North,5,none,,", "South,none,none,,"]);
    project.assert_needs_consent("the state of stage balance ends", "--accept-loss balance");
}

#[test]
fn a_plan_is_compared_with_the_stated_running_version() {
    let project = Project::with_allotment();
    project.write_caps("caps.csv", &["North,5,20,never,", "South,none,7,never,"]);
    project.assert_planned("", "Wrote mesh");
    project.write_caps("caps.csv", &["North,5,20,never,", "South,none,none,,"]);
    project.run_checked("", 1, "allotment_farm_south ends");
    project.assert_planned("--running-version 1", "state: continues from manifest 1;");
}

#[test]
fn the_consent_of_a_plan_that_never_ran_covers_only_its_own_change() {
    let project = Project::with_allotment();
    project.replace_text("workflow.toml", "\"demand\"\nminimum = 0", "\"demand\"\nminimum = 1");
    project.assert_planned("--drop-inputs", "Accepted losses: inputs");
    project.assert_planned("--running-version 1 --dry-run", "Accepted losses: inputs");
    project
        .write_file("workflow.toml", &STAGES.replace("\"reserve\"\nminimum = 0", "\"reserve\"\nminimum = 2"));
    project.run_checked("--running-version 1", 1, "version 1 has stored:\n  inputs may stop counting");
    project.assert_planned("--running-version 1 --drop-inputs", "Accepted losses: inputs");
}

#[test]
fn restored_allotments_keep_their_stage_beside_another_allocation() {
    let project = Project::with_allotment();
    project.write_file("workflow.toml", &format!("{STAGES}{SECOND_ALLOCATION}"));
    project.write_caps("second.csv", &["North,none,none,,", "South,none,3,never,"]);
    project.assert_planned("", "Wrote mesh");
    let running = project.read_manifest();
    for name in ["caps.csv", "second.csv"] {
        project.write_caps(name, &["North,none,none,,", "South,none,none,,"]);
    }
    project.assert_planned("--accept-loss balance --accept-loss second_balance", "Wrote mesh");
    project.write_caps("second.csv", &["North,none,none,,", "South,none,3,never,"]);
    project.assert_planned("", "Wrote mesh");
    project.write_caps("caps.csv", &["North,5,20,yearly 04-01,", "South,none,none,,"]);
    project.assert_planned("", "Wrote mesh");
    assert_eq!(project.read_manifest().list_losses(&running, &[]), []);
}

#[test]
fn the_initial_values_have_the_time_of_the_latest_plan() {
    let (registry, mut plans) = (nexmoor::build_registry(), Vec::<Plan>::new());
    let stage = "[[parameter]]\nname = 'north'\n[[stage]]\nname = 'usage'\nprocessor = 'allotment'\n\
                 allocation = 'allocation'\ngroups = [['north', ['0'], 'daily']]\n";
    for (time_s, stage) in [(100, stage), (200, stage), (300, ""), (400, stage)] {
        let workflow = parse_workflow(&(STAGES.replace("caps = \"caps.csv\"", "") + stage)).unwrap();
        let deployment = Deployment {
            unix_time: Some(Duration::from_secs(time_s)),
            accepted_losses: vec!["usage".into()],
            ..Deployment::from_edges(2, [(0, 1)], workflow)
        };
        let keys = plans.last().map_or(KeySource::Seeded(1), |plan| KeySource::Previous {
            operator_key: &plan.operator_key,
            manifest: plan.mesh.get_manifest(),
            replaced: &[],
        });
        plans.push(build_plan(&deployment, &registry, keys).unwrap());
    }
    let histories = plans.iter().flat_map(|plan| plan.mesh.get_manifest().workflow.list_state_histories());
    let starts = Vec::from_iter(histories.map(|(_, history)| (history.first_manifest, history.first_time_s)));
    assert_eq!(starts, [(1, Some(100)), (1, Some(200)), (1, Some(400))]);
}

#[test]
fn rows_that_may_be_other_cells_need_consent_or_new_heads() {
    let project = Project::with_aquifer();
    for (heads, wells, expected_cause) in [
        (&[31, 30, 29, 28, 27][..], "a,2\nb,3\nc,4\nd,5", "wells have other rows in a changed model"),
        (&[27, 28, 29, 30], "a,4\nb,3\nc,2\nd,1", "wells have other rows in a changed model"),
        (&[30, 29, 28, 26, 27], "a,1\nb,2\nc,3\nd,4", "the matrix has another size"),
        (&[29, 30, 28, 27], "a,1\nb,2\nc,3\nd,4", "the same values in another order"),
        (&[30, 29, 28], "a,1\nb,2\nc,3\nd,3", "the matrix has fewer rows"),
    ] {
        project.write_aquifer(heads, wells);
        project.assert_needs_consent(expected_cause, "--accept-loss groundwater.rows");
        project.assert_planned("--set groundwater.state_version=1 --dry-run", "state: begins");
    }
    project.write_aquifer(&[30, 29, 28, 27], "a,1\nb,2\nc,3\nd,4");
    project.replace_text("aquifer.mtx", "4 3 -1", "4 2 -1");
    project.assert_needs_consent("the matrix couples other rows", "--accept-loss groundwater.rows");
}

#[test]
fn rows_that_stay_the_same_cells_need_no_consent() {
    let project = Project::with_aquifer();
    for (heads, wells) in [
        (&[30, 29, 28, 27, 26][..], "a,1\nb,2\nc,3\nd,4"),
        (&[30, 29, 28, 27], "a,2\nb,1\nc,3\nd,3"),
        (&[20, 21, 22, 23], "a,1\nb,2\nc,3\nd,4"),
    ] {
        project.write_aquifer(heads, wells);
        project.assert_planned("--dry-run", "state: continues from manifest 1;");
    }
    project.write_devices(&["c,South", "a,North", "b,North"]);
    project.write_aquifer(&[30, 29, 28], "a,1\nb,2\nc,3");
    project.assert_planned("", "state: continues from manifest 1;");
}

#[test]
fn a_steady_model_ends_the_heads_only_with_consent() {
    let project = Project::with_aquifer();
    project.write_file("recharge.csv", "row,recharge\n1,10\n2,10\n3,10\n4,10\n");
    project.assert_needs_consent("the state of stage groundwater ends", "--accept-loss groundwater");
}

#[test]
fn the_report_names_each_set_option_that_a_plan_omits() {
    let project = Project::with_aquifer();
    project.assert_planned("--set groundwater.method=direct --set rounds_per_device=3", "Wrote mesh");
    let report = project
        .assert_planned("--set rounds_per_device=4", "the previous plan had --set groundwater.method=direct");
    assert!(!report.contains("--set rounds_per_device"), "{report}");
}

#[test]
fn a_set_option_that_is_valid_only_with_another_is_not_reverted_in_silence() {
    let project = Project::with_allotment();
    project.assert_planned("--set period=20m --set input_window=6m", "Wrote mesh");
    project.assert_planned("", "the previous plan had --set input_window=6m");
}

#[test]
fn a_set_option_needs_no_consent_once_it_is_in_the_files_after_a_plan_without_it() {
    let project = Project::with_allotment();
    project.assert_planned("--set max_input_age=5h", "Wrote mesh");
    let running = project.read_manifest();
    for (setting, is_accepted) in
        [("", false), ("max_input_age = '4h'", false), ("max_input_age = '5h'", true)]
    {
        project.write_file("workflow.toml", &format!("{STAGES}[overrides]\n{setting}"));
        project.assert_planned("", "Wrote mesh");
        let planned = project.read_manifest();
        let result = planned.check_consent(&running, planned.list_omitted_overrides(&running));
        assert_eq!(result.is_ok(), is_accepted, "{setting}");
    }
}

#[test]
fn a_suspension_follows_a_name_through_plans_that_never_ran_or_its_end_is_a_loss() {
    let project = Project::with_allotment();
    project.assert_planned("--base-port 47000", "Wrote mesh");
    let running = project.read_manifest();
    let list_loss_names = || {
        let losses = project.read_manifest().list_losses(&running, &["d".into()]);
        Vec::from_iter(losses.into_iter().map(|loss| loss.name))
    };
    let plan_devices = |last_row: Option<&str>| {
        project.write_devices(&Vec::from_iter(["a,North", "b,North", "c,South"].into_iter().chain(last_row)));
        project.assert_planned("--base-port 47000", "Wrote mesh");
    };
    plan_devices(None);
    assert!(list_loss_names().is_empty());
    plan_devices(Some("e,South"));
    assert_eq!(list_loss_names(), ["d.suspension"]);
    plan_devices(Some("d,South"));
    assert!(list_loss_names().is_empty());
    // The lineage forgets a retired key after 16 plans.
    (0..17).for_each(|_| plan_devices(None));
    plan_devices(Some("d,South"));
    assert_eq!(list_loss_names(), ["d.suspension"]);
}

#[test]
fn a_renamed_parameter_needs_consent() {
    let project = Project::with_allotment();
    project.replace_text("workflow.toml", "\"quota\"", "\"limit\"");
    project.assert_needs_consent("limit replaces quota,", "--accept-loss quota");
}

#[test]
fn an_ignored_input_ends_with_the_mean_of_its_field() {
    let project = Project::with_aquifer();
    let (running, items) = (project.read_manifest(), ["b:moisture".into()]);
    project.assert_planned("--replace b", "Wrote mesh");
    assert_eq!(project.read_manifest().list_losses(&running, &items), []);
    project.assert_planned("--set mean_moisture.processor=max", "Wrote mesh");
    let error = project.read_manifest().check_losses(&running, &items).unwrap_err().to_string();
    assert!(error.ends_with("with --accept-loss b:moisture.suspension"), "{error}");
}

/// A stateful processor that the comparison of two manifests does not know.
struct CustomBalances;

impl Factory for CustomBalances {
    fn build(&self, mesh: &Mesh, spec: &StageSpec) -> Result<Arc<dyn Algorithm>, SettingError> {
        let built_in = StageSpec { processor: "allotment".into(), ..spec.clone() };
        nexmoor::build_registry().get_factory(&built_in)?.build(mesh, spec)
    }
}

#[test]
fn a_custom_processor_ends_an_element_only_with_consent() {
    let mut registry = nexmoor::build_registry();
    registry.register("custom", CustomBalances);
    let create_deployment = |parameter: &str| {
        let stage = format!(
            "[[parameter]]\nname = '{parameter}'\n[[stage]]\nname = 'usage'\nprocessor = 'custom'\n\
             allocation = 'allocation'\ngroups = [['{parameter}', ['0'], 'never']]\n"
        );
        let workflow = parse_workflow(&(STAGES.replace("caps = \"caps.csv\"", "") + &stage)).unwrap();
        Deployment::from_edges(2, [(0, 1)], workflow)
    };
    let first = build_plan(&create_deployment("north"), &registry, KeySource::Seeded(1)).unwrap();
    let plan_next = |deployment: Deployment| {
        let keys = KeySource::Previous {
            operator_key: &first.operator_key,
            manifest: first.mesh.get_manifest(),
            replaced: &[],
        };
        build_plan(&deployment, &registry, keys).err().map(|error| error.to_string())
    };
    assert_eq!(plan_next(create_deployment("north")), None);
    assert!(plan_next(create_deployment("south")).unwrap().ends_with("with --accept-loss usage.elements"));
    let accepted_losses = vec!["usage.elements".into()];
    assert_eq!(plan_next(Deployment { accepted_losses, ..create_deployment("south") }), None);
}

#[test]
fn a_reset_that_may_mean_months_is_refused() {
    let project = Project::with_allotment();
    project.replace_text("caps.csv", "yearly 04-01", "every 3M");
    project.run_checked("", 1, "the resets of allotment_farm_north, \"every 3M\", have the ambiguous unit M");
    for (former, resets) in [("3M", "4m"), ("4m", "12m")] {
        project.replace_text("caps.csv", former, resets);
        project.run_checked("", 1, &format!("\"every {resets}\", have the ambiguous unit m"));
    }
    project.replace_text("caps.csv", "every 12m", "Every 30m");
    project.assert_planned(
        "--set period=20s --set input_window=5s --set deadline=10s",
        "resets Every 30m, next at",
    );
    project.assert_planned("--set period=60s", "resets Every 30m, next at");
}

#[test]
fn initial_heads_without_a_column_of_storage_are_refused() {
    let project = Project::with_aquifer();
    project.replace_text("recharge.csv", "storage_m2", "Storage (ft2)");
    project.run_checked("--accept-loss groundwater", 1, "initial_head_m needs a column storage_m2");
}

#[test]
fn a_dry_head_above_the_valid_range_is_refused() {
    let project = Project::with_aquifer();
    let rows = "a,10,2500,30,20,5\nb,10,2500,29,20,\nc,10,2500,28,20,5\nd,10,2500,27,20,21\n";
    project.write_file(
        "recharge.csv",
        &format!("node_id,recharge,storage_m2,initial_head_m,min_head_m,dry_head_m\n{rows}"),
    );
    project.run_checked("", 1, "line 5: dry_head_m is 21; it needs a min_head_m of at least that");
    project.replace_text("recharge.csv", ",21", ",20");
    project.run_checked("", 1, "dry_heads: it needs storage, row_ranges and head_tolerance_m");
    project.assert_planned("--set groundwater.head_tolerance_m=0.1", "state: continues");
}

#[test]
fn a_stage_may_read_the_initial_heads_by_its_own_setting() {
    let project = Project::with_aquifer();
    project
        .write_file("recharge.csv", "node_id,recharge,initial_head_m\na,10,30\nb,10,29\nc,10,28\nd,10,27\n");
    let initial = "groundwater.initial={vector_file='recharge.csv',column='initial_head_m'}";
    project.assert_planned(&format!("--set {initial} --set groundwater.storage=2500"), "state: continues");
}

#[test]
fn a_regression_without_limits_needs_its_tuning_setting() {
    let project = Project::with_allotment();
    for (processor, key) in [("admm", "penalty"), ("gradient_tracking", "step_size")] {
        let stage = format!(
            "[[input]]\nname = 'sun'\n[[stage]]\nname = 'fit'\nprocessor = '{processor}'\nfeatures = ['sun', 1]\n\
             target = 'demand'\nridge = 0.5\n"
        );
        project.write_file("workflow.toml", &format!("{STAGES}{stage}"));
        project.run_checked("--drop-inputs", 1, &format!("a minimum and a maximum, or set {key}"));
        project.assert_planned(&format!("--drop-inputs --dry-run --set fit.{key}=0.1"), "Dry run");
    }
}
