use std::time::Duration;

use nexmoor_core::manifest::{Medium, Radio, Setting, SparseMatrix, WeakNodePolicy};
use nexmoor_core::stage::Registry;
use nexmoor_plan::{
    Deployment, KeySource, StageBuilder, WorkflowBuilder, build_irrigation_workflow, build_plan,
    get_radio_profile, parse_override, parse_workflow,
};

use crate::{assert_error, write_files};

const DIAMOND: &str = r#"[[input]]
name = "level"
minimum = 0
maximum = 5

[[stage]]
name = "last"
processor = "p"
upstream = ["right", "left"]
scale = 2

[[stage]]
name = "left"
processor = "p"
upstream = ["first"]

[[stage]]
name = "right"
processor = "p"
upstream = ["first"]

[[stage]]
name = "first"
processor = "p"
"#;

#[test]
fn toml_and_the_builder_agree_and_sort_stages() {
    let built = WorkflowBuilder::default()
        .add_input("level", 0.0..=5.0)
        .add_stage(
            StageBuilder::new("last", "p")
                .add_upstream("right")
                .add_upstream("left")
                .set_number("scale", 2.0),
        )
        .add_stage(StageBuilder::new("left", "p").add_upstream("first"))
        .add_stage(StageBuilder::new("right", "p").add_upstream("first"))
        .add_stage(StageBuilder::new("first", "p"))
        .build()
        .unwrap();
    assert_eq!(parse_workflow(DIAMOND).unwrap(), built);
    let order: Vec<_> = built.stages.iter().map(|stage| (stage.name.as_str(), &stage.upstream[..])).collect();
    assert_eq!(order, [("first", &[][..]), ("right", &[0]), ("left", &[0]), ("last", &[1, 2])]);
}

#[test]
fn errors_name_the_line() {
    let cases = [
        (DIAMOND.replace("\"right\", ", "\"rigth\", "), 9, "unknown stage \"rigth\""),
        (format!("{DIAMOND}upstream = [\"last\"]"), 9, "cycle: last -> right -> first -> last"),
        (DIAMOND.replace("name = \"right\"", "name = \"left\""), 18, "same name"),
        (DIAMOND.replace("name = \"right\"\n", ""), 17, "name: the key is required"),
        (DIAMOND.replace("maximum = 5", "maximum = \"5\""), 4, "invalid type"),
        (DIAMOND.replace("maximum = 5", "maximum = -5"), 3, "must not exceed"),
        (DIAMOND.replace("maximum", "maxmum"), 4, "unknown key"),
        (DIAMOND.replace("maximum = 5", "at_most = \"other\""), 4, "unknown input"),
        (DIAMOND.replace("scale = 2", "scale = { file = \"a\" }"), 10, "matrix_file"),
        (DIAMOND.replace("scale = 2", "scale = "), 10, ""),
        (DIAMOND.replace("[[input]]", "[input]"), 1, "double brackets"),
        (format!("\nabsense_timeout = \"5m\"\n{DIAMOND}"), 2, "unknown key"),
        (format!("period = 300\n{DIAMOND}"), 1, "not a duration"),
        (format!("quorum = 0.5\n{DIAMOND}"), 1, "0.5"),
        (format!("period = \"10s\"\n{DIAMOND}"), 1, "input_window"),
        (format!("weak_nodes = \"ignore\"\n{DIAMOND}"), 1, "always_partial"),
    ];
    for (text, line, cause) in cases {
        assert_error(parse_workflow(&text).unwrap_err(), &[&format!("workflow.toml, line {line}:"), cause]);
    }
}

#[test]
fn overrides_set_policy_and_stage_keys() {
    let apply_overrides = |texts: &[&str]| {
        let overrides: Vec<_> = texts.iter().map(|text| parse_override(text).unwrap()).collect();
        build_irrigation_workflow(SparseMatrix::default(), &[], &overrides)
    };
    let texts = [
        "absence_timeout=20s",
        "weak_nodes=always_partial",
        "groundwater.method=direct",
        "allocation.ramp_width=1",
    ];
    let workflow = apply_overrides(&texts).unwrap();
    assert_eq!(workflow.policy.absence_timeout, Some(Duration::from_secs(20)));
    assert_eq!(workflow.policy.weak_nodes, WeakNodePolicy::AlwaysPartial);
    assert_eq!(workflow.stages[2].settings["method"], Setting::Text("direct".into()));
    assert_eq!(workflow.stages[1].settings["ramp_width"], Setting::Number(1.0));
    assert_eq!(apply_overrides(&["absence_timeout=never"]).unwrap().policy.absence_timeout, None);
    assert_error(apply_overrides(&["timeout=1s"]).unwrap_err(), &["--set timeout", "unknown key"]);
    assert_error(apply_overrides(&["ground.method=x"]).unwrap_err(), &["--set ground.method", "groundwater"]);
}

#[test]
fn a_directory_supplies_radio_layout_and_processor_error_lines() {
    let workflow = format!("radio_profile = \"digimesh_900\"\ncell_size = 5\n{DIAMOND}");
    let directory = write_files(&[
        ("nodes.csv", "node_id\n1"),
        ("links.csv", "node_a,node_b"),
        ("workflow.toml", &workflow),
    ]);
    let deployment = Deployment::read_directory(directory.path(), &[]).unwrap();
    assert_eq!(
        (deployment.radio, deployment.layout.cell_size),
        (Radio { medium: Medium::Shared, ..get_radio_profile("digimesh_900").unwrap() }, 5)
    );
    let error = build_plan(&deployment, &Registry::default(), KeySource::Seeded(1)).err().unwrap();
    assert_error(error, &["workflow.toml, line 26", "unknown processor p"]);
}
