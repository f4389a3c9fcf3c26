//! caps.csv, and the parameters and groups that it defines.

use nexmoor_core::manifest::Setting;
use nexmoor_plan::{Deployment, PlanError};

use crate::{assert_error, read_files, write_files};

const STAGE: &str = "[[stage]]\nname = 'water'\nprocessor = 'allocation'\n";

fn read_district(workflow: &str, caps: &str) -> Result<Deployment, PlanError> {
    let directory = write_files(&[
        ("nodes.csv", "node_id,Farm,Canal\na,Old Mill,1\nb,old\u{a0}mill,1.0\nc,Mean Creek,1\nd,-,-\n"),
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

/// Reads four devices of `farms`, and returns the devices under the first cap.
fn read_capped_devices(farms: [&str; 4], file: (&str, &str)) -> Result<Vec<f64>, PlanError> {
    let rows = ["a", "b", "c", "d"].iter().zip(farms).map(|(name, farm)| format!("{name},{farm}\n"));
    let nodes = format!("node_id,farm\n{}", String::from_iter(rows));
    let links = ("links.csv", "node_a,node_b\na,b\nb,c\nc,d\n");
    let (deployment, _) = read_files(&[("nodes.csv", &nodes), links, ("workflow.toml", STAGE), file])?;
    let Some(Setting::List(caps)) = deployment.workflow.stages[0].settings.get("caps") else {
        return Ok(Vec::new());
    };
    let [Setting::List(cap)] = &caps[..] else { panic!("{caps:?}") };
    let Setting::Vector(devices) = &cap[1] else { panic!("{cap:?}") };
    Ok(devices.to_vec())
}

const FARM_CAP: &str = "group_by,group,cap_m3\nfarm,Peña Alta,4\n";

#[test]
fn a_device_whose_group_is_in_doubt_is_refused() {
    let read_farm = |farm: &str, caps: &str| {
        let caps = format!("{}\nfarm,Ford,none", caps.trim_end());
        read_capped_devices(["Peña Alta", farm, "Ford", "Ford"], ("caps.csv", &caps))
    };
    for (farm, expected) in [
        ("", "farm is empty, so the device would escape"),
        ("#N/A", "would escape"),
        ("''", "would escape"),
        ("Pena Alta", "but line 2 has \"Peña Alta\""),
        ("Peña Atla", "no row for the farm \"Peña Atla\""),
        ("Peña Alta Farm", "no row for the farm"),
    ] {
        assert_error(read_farm(farm, FARM_CAP).unwrap_err(), &["nodes.csv, line 3", expected]);
    }
    assert_eq!(read_farm("PEÑA  ALTA", FARM_CAP).unwrap(), [0.0, 1.0]);
    assert_eq!(read_farm("-", FARM_CAP).unwrap(), [0.0]);
    assert_eq!(read_farm("Peña Atla", &format!("{FARM_CAP}farm,Peña Atla,None")).unwrap(), [0.0]);
    assert_error(read_farm("-", &FARM_CAP.replace('4', "n/a")).unwrap_err(), &["cap_m3 is empty"]);
}

#[test]
fn merged_cells_and_two_spellings_of_a_farm_are_refused_without_caps_too() {
    let read_farms = |farms| read_capped_devices(farms, ("notes.txt", ""));
    assert_error(read_farms(["Mill", "", "Ford", ""]).unwrap_err(), &["line 3", "merged cells"]);
    assert_error(read_farms(["Peña", "Peña", "Pena", "-"]).unwrap_err(), &["line 4", "one spelling"]);
    assert_eq!(read_farms(["Mill", "Mill", "Ford", ""]).unwrap(), [0.0; 0]);
}

#[test]
fn a_file_is_read_in_any_letter_case_and_a_similar_name_is_refused() {
    let read_file = |name| read_capped_devices(["Peña Alta", "Peña Alta", "-", "-"], (name, FARM_CAP));
    for name in ["Caps.csv", "CAPS.CSV"] {
        assert_eq!(read_file(name).unwrap(), [0.0, 1.0]);
    }
    for name in [
        "caps.csv.txt",
        "caps.csv.csv",
        "Caps (1).csv",
        "caps - Copy.csv",
        "cap.csv",
        "caps.xlsx",
        "caps",
        "caps - Sheet1.csv",
        "Water 1.2 - Caps.csv",
    ] {
        assert_error(read_file(name).unwrap_err(), &[name, "resembles caps.csv"]);
    }
    for name in ["caps.csv.bak", "caps_old.csv", "capacity.csv", "Invoice - Cap 7.xlsx"] {
        assert_eq!(read_file(name).unwrap(), [0.0; 0]);
    }
    assert_error(read_file("Workflow.toml").unwrap_err(), &["differs only in letter case"]);
    let (deployment, _) = read_files(&[
        ("Nodes.csv", "node_id\na\n"),
        ("LINKS.csv", "node_a,node_b\n"),
        ("Workflow.toml", "period = '1m'"),
        ("Aquifer.mtx", "%%MatrixMarket matrix array real general\n1 1\n2"),
        ("Recharge.csv", "row,recharge\n1,1"),
        ("Wells.csv", "node_id,row\na,1"),
    ])
    .unwrap();
    assert_eq!(deployment.workflow.policy.period.as_secs(), 60);
    assert!(deployment.workflow.stages[2].settings.contains_key("wells"));
}

#[test]
fn allotments_become_parameters_and_a_stage_that_keeps_the_balances() {
    let caps = "group_by,group,cap_m3,Allotment (m³),Resets,used_m3\nfarm,Old Mill,none,900,daily 06:00,12\nfarm,Mean Creek,3,,,";
    let workflow = read_district(&format!("{STAGE}balance.state_version = 2"), caps).unwrap().workflow;
    let parameters =
        Vec::from_iter(workflow.parameters.iter().map(|field| (field.name.as_str(), field.default)));
    assert_eq!(parameters, [("allotment_farm_old_mill", Some(900.0)), ("cap_farm_mean_creek", Some(3.0))]);
    let [name, resets, label] =
        ["allotment_farm_old_mill", "daily 06:00", "Old Mill"].map(|text| Setting::Text(text.into()));
    let group =
        Setting::List(vec![name, Setting::Vector([0.0, 1.0].into()), resets, label, Setting::Number(12.0)]);
    let balance = &workflow.stages[1];
    assert_eq!(
        (balance.name.as_str(), &balance.settings["groups"]),
        ("balance", &Setting::List(vec![group]))
    );
    assert_eq!(
        (&balance.settings["state_version"], workflow.stages[0].settings.len()),
        (&Setting::Number(2.0), 1)
    );
}

#[test]
fn curtailment_may_read_the_balances_that_caps_add() {
    let workflow = format!("{STAGE}curtail = {{ by = 'previous.balance', full_at = 100, zero_at = 0 }}");
    let caps = "group_by,group,cap_m3,allotment_m3,resets\ncanal,1,5,900,daily";
    let workflow = read_district(&workflow, caps).unwrap().workflow;
    assert_eq!(Vec::from_iter(workflow.list_previous_readers(1)), [0]);
}

#[test]
fn an_unread_column_that_may_be_the_usage_is_refused() {
    let read_caps = |headings: &str, cells: &str| {
        read_district(STAGE, &format!("group_by,group,cap_m3,{headings}\ncanal,1,5,{cells}"))
    };
    for heading in ["Consumption_m3", "Remaining (m3)", "Balance", "So far (acre-feet)", "Usage"] {
        let error = read_caps(&format!("allotment_m3,resets,{heading}"), "900,never,12").unwrap_err();
        assert_error(error, &["caps.csv", heading, "used_m3"]);
        read_caps(&format!("allotment_m3,resets,used_m3,{heading}"), "900,never,,12").unwrap();
    }
    read_caps("allotment_m3,resets,Owner", "900,never,Smith").unwrap();
    read_caps("Consumption_m3", "12").unwrap();
}

#[test]
fn a_column_of_names_or_prices_is_not_taken_for_the_usage() {
    let read_caps = |heading: &str, cell: &str| {
        let table =
            format!("group_by,group,cap_m3,allotment_m3,resets,{heading}\ncanal,1,5,900,never,{cell}");
        read_district(STAGE, &table)
    };
    for (heading, cell) in [
        ("Consumer no", "1234"),
        ("Usage type", "irrigation"),
        ("Withdrawal permit", "WP-12"),
        ("Price per m3", "0.12"),
        ("Tariff (EUR/m³)", "0.12"),
    ] {
        read_caps(heading, cell).unwrap();
    }
    for (heading, cell) in [("Consumed", "~12 m3"), ("Balance", "-12"), ("Verbrauch/Saison (m3)", "12")] {
        assert_error(read_caps(heading, cell).unwrap_err(), &[heading, "used_m3"]);
    }
}

#[test]
fn a_bad_allotment_is_named() {
    for (table, expected) in [
        ("allotment_m3\ncanal,1,5,100", "needs a column resets"),
        ("allotment_m3,resets\ncanal,1,5,100,fortnightly", "expected never, every 12h"),
        ("allotment_m3,resets\ncanal,1,5,,daily", "allotment_m3 is empty"),
        ("allotment_m3,resets\ncanal,1,5,-1,daily", "allotment_m3 is -1; it must be at least 0"),
        ("Seasonal allotment\ncanal,1,5,100", "allotment_m3"),
    ] {
        assert_error(
            read_district(STAGE, &format!("group_by,group,cap_m3,{table}")).unwrap_err(),
            &["caps.csv", expected],
        );
    }
}
