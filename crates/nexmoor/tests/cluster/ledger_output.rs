//! `nexmoor record` while its output cannot be written.

use std::fs::File;
use std::process::Command;

use nexmoor_ledger::Ledger;

use crate::harness::{BINARY, Background, wait_until};

#[test]
fn recording_continues_while_the_log_is_on_a_full_disk() {
    let mut launcher = Background::spawn(&[
        "cluster",
        "up",
        "--nodes",
        "3",
        "--set",
        "period=3s",
        "--set",
        "input_window=1s",
    ]);
    let (cluster, directory) = (launcher.read_result(), tempfile::tempdir().unwrap());
    let (path, agent) =
        (directory.path().join("ledger.sqlite"), cluster["devices"][0]["api_address"].as_str().unwrap());
    let [stdout, stderr] = [(); 2].map(|()| File::options().write(true).open("/dev/full").unwrap());
    let mut command = Command::new(BINARY);
    command.arg("record").arg(&path).args(["--agent", agent]).stdout(stdout).stderr(stderr);
    let mut recorder = Background(command.spawn().unwrap());
    wait_until("two cycles are recorded", || {
        assert_eq!(recorder.0.try_wait().unwrap(), None);
        let rows = Ledger::open_for_reading(&path).and_then(|ledger| ledger.list_cycles(0.0..f64::MAX));
        rows.is_ok_and(|rows| rows.len() >= 2)
    });
}
