//! The scenario files and the history format.

use std::time::Duration;

use nexmoor_core::manifest::{Medium, Radio};
use nexmoor_core::{NodeId, Reason, Round};
use nexmoor_plan::{PlanError, parse_workflow};
use nexmoor_testbed::fault::{FaultKind, FirmwareMode, format_faults, parse_faults};
use nexmoor_testbed::history::{HistoryEvent, HistoryFormat};
use nexmoor_testbed::names::DeviceNames;
use nexmoor_testbed::scenario::{Reading, Scenario};
use serde_json::Value;

use crate::support::MEAN_WORKFLOW;

const SETTINGS: &str = r#"{"cycle_duration_s": 90, "input_window_s": 7.5, "radio_profile": "digimesh_900",
    "limit": [4, 5], "description": "ignored"}"#;
const FAULTS: &str = r#"[
    {"at_s": 0, "until_s": 9, "kind": "crash", "nodes": ["V-1"], "params": {}},
    {"at_s": 1, "until_s": 2, "kind": "partition", "sides": [[17], ["V-1", 3]], "params": {"one_way": true}},
    {"at_s": 0, "until_s": 9, "kind": "corrupt_firmware", "nodes": [3], "params": {"mode": "huge", "magnitude": 1e300}},
    {"at_s": 0, "until_s": 9, "kind": "failing_sensor", "nodes": [17], "params": {"mode": "nan"}}]"#;

fn create_names() -> DeviceNames {
    DeviceNames::new(["17", "V-1", "3"])
}

/// Reads a small valid scenario in which one file is replaced.
fn read_scenario(replacement: (&str, &str)) -> Result<Scenario, PlanError> {
    read_with_overrides(replacement, &[])
}

fn read_with_overrides(
    replacement: (&str, &str),
    overrides: &[(String, String)],
) -> Result<Scenario, PlanError> {
    let directory = tempfile::tempdir().unwrap();
    let files = [
        ("nodes.csv", "node_id\n17\nV-1\n3\n"),
        ("links.csv", "node_a,node_b,loss,delay_ms\n17,V-1,0.1,20\nV-1,3,0.2,30\n"),
        ("workflow.toml", MEAN_WORKFLOW),
        ("scenario.json", SETTINGS),
        ("readings.csv", "cycle,node_id,level,comment\n1,V-1,2.5,ignored\n"),
        ("faults.json", FAULTS),
        replacement,
    ];
    files.iter().for_each(|(name, text)| std::fs::write(directory.path().join(name), text).unwrap());
    Scenario::read_directory(directory.path(), overrides)
}

#[test]
fn a_scenario_supplies_the_schedule_radio_readings_and_parameters_of_any_workflow() {
    let scenario = read_scenario(("scenario.json", SETTINGS)).unwrap();
    assert_eq!((scenario.cycle_count, scenario.get_end_s(), scenario.get_input_window_s()), (2, 180.0, 7.5));
    assert_eq!(scenario.deployment.radio.max_frame_bytes, 256);
    assert_eq!(scenario.readings, [Reading { cycle: 1, at_s: None, node: NodeId(1), values: vec![2.5] }]);
    assert_eq!(scenario.parameters["limit"], [4.0, 5.0]);
    assert_eq!(scenario.find_epoch(Duration::from_secs(1000)), Duration::from_secs(1080));
}

#[test]
fn blank_readings_a_units_row_and_a_total_row_are_not_submitted() {
    let text = "Cycle,Device,Level\n,,%\n0,17,\n0,3,n/a\n1.0,V-1,12.3\nTotal,3,12.3\n";
    let readings = read_scenario(("readings.csv", text)).unwrap().readings;
    let actual: Vec<_> =
        readings.iter().map(|reading| (reading.cycle, reading.node, reading.values[0])).collect();
    assert_eq!(actual, [(1, NodeId(1), 0.123)]);
}

#[test]
fn radio_keys_change_the_profile_and_an_override_precedes_scenario_json_and_the_workflow() {
    let workflow = format!(
        "radio_profile = 'unlimited'\nbits_per_second = 9600\nframe_overhead_bytes = 90\nmedium = 'hopping'\n\
         mac_retry_count = 7\nduty_cycle = 0.025\n{MEAN_WORKFLOW}"
    );
    let expected = Radio {
        bits_per_second: Some(9600),
        max_frame_bytes: 256,
        frame_overhead_bytes: 90,
        medium: Medium::Hopping,
        mac_retry_count: 7,
        duty_cycle_ppm: Some(25_000),
    };
    assert_eq!(read_scenario(("workflow.toml", &workflow)).unwrap().deployment.radio, expected);
    let read_radio = |key: &str, value: &str| {
        read_with_overrides(("workflow.toml", &workflow), &[(key.into(), value.into())])
            .map(|scenario| scenario.deployment.radio)
    };
    assert_eq!(
        read_radio("radio_profile", "wisun_fsk_50").unwrap(),
        Radio { max_frame_bytes: 200, ..expected }
    );
    assert_eq!(read_radio("medium", "shared").unwrap().medium, Medium::Shared);
    assert_eq!(read_scenario(("scenario.json", SETTINGS)).unwrap().deployment.radio.medium, Medium::Ideal);
}

#[test]
fn faults_name_devices_and_survive_a_round_trip() {
    let faults = parse_faults(FAULTS, &create_names()).unwrap();
    assert_eq!(faults[0].nodes, [NodeId(1)]);
    let sides = vec![vec![NodeId(0)], vec![NodeId(1), NodeId(2)]];
    assert_eq!(faults[1].kind, FaultKind::Partition { sides, one_way: true });
    assert_eq!(faults[2].kind, FaultKind::CorruptFirmware(FirmwareMode::Huge { magnitude: 1e300 }));
    assert_eq!(parse_faults(&format_faults(&faults, &create_names()), &create_names()).unwrap(), faults);
}

#[test]
fn errors_name_the_file_and_the_cause() {
    let format_fault = |rest: &str| format!(r#"[{{"at_s": 5, "until_s": 9, {rest}}}]"#);
    let cases = [
        ("faults.json", format_fault(r#""kind": "flood", "nodes": [3]"#), "unknown variant `flood`"),
        ("faults.json", format_fault(r#""kind": "crash", "nodes": [4]"#), "unknown device 4"),
        ("faults.json", format_fault(r#""kind": "crash""#), "expected `nodes` or `sides`"),
        (
            "faults.json",
            format_fault(r#""kind": "loss", "nodes": [3], "params": {"probability": 20}"#),
            "probability is 20",
        ),
        ("faults.json", format_fault(r#""kind": "stall", "nodes": [3]"#), "missing field `duration_ms`"),
        ("readings.csv", "cycle,node_id,level\n0,3,1\n2,3,1\n".into(), "line 3: cycle is 2"),
        ("readings.csv", "cycle,node_id\n".into(), "no column level"),
        ("scenario.json", SETTINGS.replace("[4, 5]", "4"), "limit must be a list"),
        ("readings.csv", "cycle,node_id,level,at_s\n0,3,1,-2\n".into(), "line 2: at_s is -2"),
        ("scenario.json", SETTINGS.replace("description", "medium"), "medium: unknown variant `ignored`"),
        ("scenario.json", SETTINGS.replace("description", "cpu_profile"), "expected one of `none`"),
        ("workflow.toml", format!("duty_cycle = 10\n{MEAN_WORKFLOW}"), "duty_cycle: 10 is not from"),
        (
            "workflow.toml",
            format!("max_frame_bytes = 20\n{MEAN_WORKFLOW}"),
            "max_frame_bytes: 20 is not from",
        ),
        ("scenario.json", SETTINGS.replace("90,", "-1,"), "cycle_duration_s is -1"),
        ("scenario.json", SETTINGS.replace("digimesh_900", "lora"), "unknown radio profile"),
    ];
    for (file, text, expected) in cases {
        let message = read_scenario((file, &text)).unwrap_err().to_string();
        assert!(message.contains(file) && message.contains(expected), "{message}");
    }
}

#[test]
fn history_lines_survive_a_round_trip() {
    let text = r#"{"type":"input","node":17,"submit_s":3.1,"ack_s":null,"input":{"level":null}}
        {"type":"quota","submit_s":0.0,"ack_s":0.002,"limit":1800.0}
        {"type":"seal","node":"V-1","round":4,"time_s":20.03,"input":{"level":0.30000000000000004}}
        {"type":"seal","node":3,"round":4,"time_s":20.03,"input":null}
        {"type":"answer","node":3,"round":4,"time_s":27.9,"stage":"mean","label":"settled","reason":null,"value":1.52,"contributor_count":1,"excluded":[17],"absent":["V-1"],"suspended":[3],"binding_cycle":0,"limit":1800.0}
        {"type":"answer","node":3,"round":5,"time_s":28.0,"stage":"mean","label":"partial","reason":"in_progress","value":[1.0,2.0],"contributor_count":0,"excluded":[],"absent":[],"binding_cycle":null,"limit":null}
        {"type":"replica_read","node":3,"round":4,"time_s":21.4,"input":{"level":0.28}}
        {"type":"run","medium":"hopping","cpu_profile":"cortex_m4"}
        {"type":"traffic","node":3,"cycle":0,"sent_bytes":18250}"#;
    let format = HistoryFormat::new(create_names(), &parse_workflow(MEAN_WORKFLOW).unwrap());
    let events = format.read_events(text.as_bytes()).unwrap();
    let [HistoryEvent::Answer(settled), HistoryEvent::Answer(partial)] = &events[4..6] else {
        panic!("{events:?}")
    };
    assert_eq!((settled.node, settled.round, &*settled.excluded), (NodeId(2), Round(4), &[NodeId(0)][..]));
    assert_eq!(partial.reason, Some(Reason::InProgress));
    for (event, line) in events.iter().zip(text.lines()) {
        let mut bytes = Vec::new();
        format.write_event(&mut bytes, event).unwrap();
        assert_eq!(
            serde_json::from_slice::<Value>(&bytes).unwrap(),
            serde_json::from_str::<Value>(line).unwrap()
        );
    }
    let error = format.read_events(text.replace("\"V-1\",", "9,").as_bytes()).unwrap_err();
    assert_eq!(error.to_string(), "line 3: unknown device 9");
}
