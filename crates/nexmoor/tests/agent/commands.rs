use serde_json::Value;

use crate::harness::TestMesh;

#[test]
fn the_client_commands_print_results_and_exit_codes() {
    let mesh = TestMesh::new(1);
    let mut agent = mesh.start_agent(0);
    let address = agent.address;
    let run_client = |command_line: &str, expected_code: i32, expected_text: &str| {
        let output = mesh.run_command(&format!("{command_line} --agent http://{address}"));
        let stdout = String::from_utf8_lossy(&output.stdout).into_owned();
        assert_eq!(output.status.code(), Some(expected_code), "{command_line}: {output:?}");
        assert!(
            (stdout.clone() + &String::from_utf8_lossy(&output.stderr)).contains(expected_text),
            "{output:?}"
        );
        stdout
    };
    run_client("answer", 3, "mean: no value, partial (");
    run_client("answer mean --wait --timeout-s 0.05", 3, "did not settle within 0.05 s");
    run_client("submit moisture=31", 1, "percent");
    run_client("submit moisture=31%", 2, "in percent");
    run_client("submit moisture=0,3", 2, "expected a finite number");
    run_client("submit moisture=0.1 moisture=0.2", 1, "more than once");
    run_client("submit moisture=0.25", 0, "saved");
    run_client("set-parameter quota_m3=5 --operator-key 0/device.key", 1, "not a valid operator key file");
    run_client("set-parameter quota=5 --key operator.key", 1, r#"its parameters are ["quota_m3"]"#);
    for value in [5, 6] {
        run_client(&format!("set-parameter quota_m3={value} --operator-key operator.key"), 0, "saved");
    }
    // An acknowledgment can precede its round's result, without which `status` exits with 3.
    run_client("answer --wait", 0, "settled");
    let status: Value = serde_json::from_str(&run_client("status --json", 0, "log_id")).unwrap();
    let (version, log_id) =
        (&status["decided_parameter_versions"]["quota_m3"], status["log_id"].as_str().unwrap());
    let options =
        format!("--operator-key operator.key --sign-only --after-version {version} --log-id {log_id}");
    let signed_body = run_client(&format!("set-parameter quota_m3=7 {options}"), 0, "signature");
    assert_eq!(agent.post_json("/v1/parameters", &signed_body).status, 200);
    run_client("answer --fresh", 0, "mean: 0.25, settled, round ");
    let answer: Value = serde_json::from_str(&run_client("answer mean --wait --json", 0, "settled")).unwrap();
    assert_eq!((&answer["value"], &answer["parameters"]["quota_m3"]), (&0.25.into(), &7.0.into()));
    run_client("answer median --json", 1, r#"{"error":"the workflow has no stage named median"#);
    assert!(
        run_client("status", 0, "input: moisture=0.25 (acknowledged, ")
            .contains("\nparameters: quota_m3=7\n")
    );
    run_client("answer --binding --wait", 0, ", binding for cycle ");
    run_client("submit moisture=0.5 --no-wait", 0, "");
    run_client("submit moisture=0.5 --timeout-s=-1", 1, "--timeout-s is -1");
    run_client("submit --delete", 0, "saved");
    run_client("status", 3, "The device has no input");
    agent.kill_process();
    run_client("status", 1, "no valid reply from the agent at");
    run_client("status", 1, "check that the agent runs");
    mesh.run_checked("agent .", 1, "expected a copy of the directory devices/NAME");
}

#[test]
fn completions_cover_the_subcommands() {
    let output = TestMesh::new(1).run_command("completions bash");
    assert!(output.status.success() && String::from_utf8_lossy(&output.stdout).contains("set-parameter"));
}

#[test]
fn an_agent_exits_when_its_launcher_closes_standard_input() {
    assert!(TestMesh::new(1).start_agent(0).close_stdin().success());
}

#[tokio::test]
async fn a_wait_for_all_stages_prints_one_round() {
    let mesh = TestMesh::new(1);
    let workflow = std::fs::read_to_string(mesh.get_path("workflow.toml")).unwrap()
        + "[[stage]]\nname = 'weighted'\nprocessor = 'mean'\nfield = 'moisture'\nweight = 'moisture'\n";
    std::fs::write(mesh.get_path("workflow.toml"), workflow).unwrap();
    mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    let agent = mesh.install_device("0", "device0");
    mesh.start_mesh("plan", &agent);
    // Without any weight, only the first stage settles.
    agent.submit_moisture(0.0).await;
    agent.wait_for_fresh_answer().await;
    let mut command = mesh.build_command(env!("CARGO_BIN_EXE_nexmoor"));
    command.args(["answer", "--wait", "--json", "--timeout-s", "60", "--agent", &agent.address.to_string()]);
    let process = command.stdout(std::process::Stdio::piped()).spawn().unwrap();
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    agent.submit_moisture(0.5).await;
    let output = process.wait_with_output().unwrap();
    let answers = &serde_json::from_slice::<Value>(&output.stdout).unwrap()["answers"];
    assert!(output.status.success() && answers[0]["round"] == answers[1]["round"], "{answers}");
    assert_eq!(answers[0]["value"], 0.5);
}
