//! A temporary directory in which the `nexmoor` command runs.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

use tempfile::TempDir;

use crate::harness::{BINARY, TestAgent};

pub struct TestDirectory(TempDir);

impl TestDirectory {
    pub fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    pub fn get_path(&self, relative_path: &str) -> PathBuf {
        self.0.path().join(relative_path)
    }

    /// Copies the content of `source` into `target`, recursively.
    pub fn copy_directory(&self, source: impl AsRef<Path>, target: impl AsRef<Path>) {
        let target = self.0.path().join(target);
        fs::create_dir_all(&target).unwrap();
        for entry in self.0.path().join(source).read_dir().unwrap().map(Result::unwrap) {
            if entry.path().is_dir() {
                self.copy_directory(entry.path(), target.join(entry.file_name()));
            } else {
                fs::copy(entry.path(), target.join(entry.file_name())).unwrap();
            }
        }
    }

    /// Returns a command that runs in this directory.
    pub fn build_command(&self, program: &str) -> Command {
        let mut command = Command::new(program);
        command.current_dir(self.0.path()).env_clear().env("NEXMOOR_API_ADDRESS", "127.0.0.1:0");
        command
    }

    pub fn run_command(&self, command_line: &str) -> Output {
        self.build_command(BINARY).args(command_line.split(' ')).output().unwrap()
    }

    #[track_caller]
    pub fn run_checked(&self, command_line: &str, expected_code: i32, expected_text: &str) {
        let output = self.run_command(command_line);
        let text = String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into_owned();
        assert!(output.status.code() == Some(expected_code) && text.contains(expected_text), "{output:?}");
    }

    /// Runs `nexmoor agent` with `arguments`.
    pub fn start_device(&self, arguments: &str) -> TestAgent {
        TestAgent::spawn(self.build_command(BINARY).args(["agent", "--json"]).args(arguments.split(' ')))
    }

    /// Copies a device directory out of `plan`, so that later plans do not change it, and starts its agent.
    pub fn install_device(&self, name: &str, directory: &str) -> TestAgent {
        self.copy_directory(format!("plan/devices/{name}"), directory);
        self.start_device(directory)
    }

    /// Runs `nexmoor start` with the plan directory at `path`.
    #[track_caller]
    pub fn start_mesh(&self, path: &str, agent: &TestAgent) {
        self.run_checked(&format!("start {path} --agent {}", agent.address), 0, " log ");
    }

    /// Submits the manifest at `path` to the first of `agents`, and waits until all run `expected_version`. If the
    /// reply asks for `nexmoor start`, that follows.
    pub async fn update_manifest(&self, path: &str, agents: &[TestAgent], expected_version: u32) {
        let output = self.run_command(&format!("update-manifest {path} --agent {}", agents[0].address));
        let text = String::from_utf8_lossy(&output.stdout);
        assert!(output.status.success() && text.contains("is stored"), "{output:?}");
        for agent in agents {
            agent.wait_for_status(|status| status.manifest_version == expected_version).await;
        }
        if text.contains("nexmoor start") {
            self.start_mesh(path.split(' ').next().unwrap(), &agents[0]);
        }
        self.sign_unknown_values(path, agents).await;
    }

    /// After an epoch, signs the values that one of `agents` has last seen, or else the defaults.
    pub async fn sign_unknown_values(&self, path: &str, agents: &[TestAgent]) {
        if agents[0].client.get_status().await.unwrap().operator.list_unknown_keys().is_empty() {
            return;
        }
        let keeping = agents.iter().map(|agent| ("--keep-values", agent));
        let is_signed = keeping.chain([("--reset-values", &agents[0])]).any(|(option, agent)| {
            let command = format!("update-manifest {path} {option} --timeout-s 60 --agent {}", agent.address);
            self.run_command(&command).status.success()
        });
        assert!(is_signed, "no round has decided the values of the epoch");
    }
}
