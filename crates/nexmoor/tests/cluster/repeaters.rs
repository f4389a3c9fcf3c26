//! A mesh whose two farms are joined only by a repeater.

use std::fs;

use serde_json::Value;

use crate::harness::{Background, assert_error, run_command, wait_until};

const FILES: [(&str, &str); 5] = [
    ("nodes.csv", "node_id,farm,repeater\na,North,\nb,North,\nmast,,true\nc,South,\nd,South,\n"),
    ("links.csv", "node_a,node_b,loss,delay_ms\na,b,0,1\nb,mast,0,1\nmast,c,0,1\nc,d,0,1\n"),
    ("aquifer.mtx", "%%MatrixMarket matrix coordinate real symmetric\n4 4 4\n1 1 1\n2 2 1\n3 3 1\n4 4 1\n"),
    ("recharge.csv", "node_id,recharge\na,10\nb,20\nc,30\nd,40\n"),
    ("workflow.toml", "period = \"3s\"\ninput_window = \"1s\"\nradio_profile = \"unlimited\"\n"),
];

#[test]
fn a_repeater_relays_takes_no_input_and_has_no_problem() {
    let directory = tempfile::tempdir().unwrap();
    FILES.iter().for_each(|(name, content)| fs::write(directory.path().join(name), content).unwrap());
    let path = directory.path().to_str().unwrap();
    let mut launcher = Background::spawn(&["cluster", "up", path]);
    let cluster = launcher.read_result();
    let run_at = |index: usize, arguments: &str| {
        let agent = cluster["devices"][index]["api_address"].as_str().unwrap();
        run_command(&[Vec::from_iter(arguments.split(' ')), vec!["--agent", agent]].concat())
    };
    let submission = "submit moisture=0.3 priority=1 min_m3=2 max_m3=2";
    assert!([0, 1, 3, 4].map(|index| run_at(index, submission)).iter().all(|output| output.status.success()));
    assert_error(run_at(2, submission), "this device is a repeater");
    let key = format!("{}/daily.key", cluster["work_directory"].as_str().unwrap());
    assert!(run_at(0, &format!("set-parameter quota_m3=8 --key {key}")).status.success());
    wait_until("the device behind the repeater has the head of its own row", || {
        let answer: Value = serde_json::from_slice(&run_at(3, "--json answer groundwater").stdout).unwrap();
        answer["label"] == "settled"
            && answer["value"].as_f64().is_some_and(|head| (head - 28.0).abs() < 1e-4)
    });
    wait_until("the repeater's status is healthy", || run_at(2, "status").status.success());
}
