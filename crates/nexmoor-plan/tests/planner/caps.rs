//! caps.csv, and the parameters and groups that it defines.

use nexmoor_core::manifest::Setting;
use nexmoor_plan::{Deployment, PlanError};

use crate::{assert_error, write_files};

const STAGE: &str = "[[stage]]\nname = 'water'\nprocessor = 'allocation'\n";

fn read_district(workflow: &str, caps: &str) -> Result<Deployment, PlanError> {
    let directory = write_files(&[
        ("nodes.csv", "node_id,Farm,Canal\na,Old Mill,1\nb,old\u{a0}mill,1.0\nc,Mean Creek,1\nd,,\n"),
        ("links.csv", "node_a,node_b\na,b\nb,c\nc,d\n"),
        ("workflow.toml", workflow),
        ("caps.csv", caps),
    ]);
    Deployment::read_directory(directory.path(), &[])
}

#[test]
fn each_row_becomes_a_parameter_and_a_group() {
    let caps = "Group by;Group;Cap (m³);Parameter\nFarm;Old Mill;12,5;\nfarm;Mean Creek;3;\ncanal;1;20;north\nTotal;;35,5;";
    let workflow = read_district(STAGE, caps).unwrap().workflow;
    let expected: [(_, _, &[f64]); 3] = [
        ("cap_farm_old_mill", 12.5, &[0.0, 1.0]),
        ("cap_farm_mean_creek", 3.0, &[2.0]),
        ("north", 20.0, &[0.0, 1.0, 2.0]),
    ];
    let parameters: Vec<_> =
        workflow.parameters.iter().map(|field| (field.name.as_str(), field.default)).collect();
    assert_eq!(parameters, expected.map(|(name, cap, _)| (name, Some(cap))));
    let groups = expected.map(|(name, _, devices)| {
        Setting::List(vec![Setting::Text(name.into()), Setting::Vector(devices.into())])
    });
    assert_eq!(workflow.stages[0].settings["caps"], Setting::List(groups.into()));
    assert!(read_district(&format!("{STAGE}caps = []"), caps).unwrap().workflow.parameters.is_empty());
}

#[test]
fn a_bad_row_is_named() {
    for (rows, expected) in [
        ("farm,Old Mil,5", ["caps.csv", "no device in nodes.csv has the farm \"Old Mil\""]),
        ("ditch,1,5", ["nodes.csv", "ditch"]),
        ("canal,1,-5", ["caps.csv", "at least 0"]),
        ("canal,1,", ["caps.csv", "cap_m3"]),
        ("canal,1,5\nCanal,1,6", ["cap_canal_1", "same name"]),
    ] {
        assert_error(read_district(STAGE, &format!("group_by,group,cap_m3\n{rows}")).unwrap_err(), &expected);
    }
    let two_stages = format!("{STAGE}{}", STAGE.replace("water", "power"));
    assert_error(read_district(&two_stages, "group_by,group,cap_m3").unwrap_err(), &["2 allocation stages"]);
}
