//! Starts the executable of an activated release in place of this one, and lets a release check itself.
//!
//! Invariant: [`CHECK_VARIABLE`] and [`CHECK_REPLY`] are frozen, since an earlier release checks a later one.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Seek};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use nexmoor_core::stage::Registry;
use nexmoor_core::{Agent, AgentConfig};
use nexmoor_upgrade::find_current_executable;

use crate::fleet::Fleet;
use crate::storage::Store;
use crate::{AgentOptions, FileError, Hooks, ServerError};

/// With this environment variable, an agent only reads its files, and then prints [`CHECK_REPLY`].
const CHECK_VARIABLE: &str = "NEXMOOR_CHECK_RELEASE";
const CHECK_REPLY: &str = "nexmoor release check passed";
const CHECK_TIMEOUT: Duration = Duration::from_secs(120);
const CHECK_POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_CAUSE_CHARACTERS: usize = 300;

/// Returns a command that runs `path` with the arguments of this process.
fn build_command(path: &Path) -> Command {
    let mut command = Command::new(path);
    command.args(std::env::args_os().skip(1));
    command
}

/// Replaces this process, which keeps its id and its standard streams. It returns only if that fails.
pub(crate) fn replace_process(path: &Path) -> FileError {
    FileError::new(path, build_command(path).exec())
}

/// Returns the executable of the activated release, unless this process runs it.
pub(crate) fn find_activated_executable(options: &AgentOptions) -> Option<PathBuf> {
    // The start that follows reports an unreadable key file.
    let recovery_key = options.device_directory.read_identity().ok()?.recovery_key;
    let own_path = std::env::current_exe().ok()?;
    // This executable either reads the stored state or refuses to start, and then fetches the release again.
    find_current_executable(&options.data_directory, &recovery_key, &own_path)
        .inspect_err(
            |error| tracing::error!(%error, "the activated release is damaged, so an earlier executable runs"),
        )
        .ok()?
}

/// Returns whether a running agent has started this process as its [`check_executable`].
pub(crate) fn is_check_requested() -> bool {
    std::env::var_os(CHECK_VARIABLE).is_some()
}

/// Builds an agent from the manifest and the stored state, without a write, a lock or a socket.
pub(crate) fn run_own_check(
    options: &AgentOptions,
    registry: &Registry,
    mut hooks: impl Hooks,
) -> Result<(), ServerError> {
    let fleet = Fleet::new(options, options.device_directory.read_identity()?, registry);
    let (newest, _) = fleet.read_newest_manifest(&options.device_directory)?;
    let stored_state = Store::read_state(&options.data_directory)?;
    let config = AgentConfig { stored_state, ..fleet.build_config(newest)? };
    Agent::new(config, nexmoor_core::Instant(0), hooks.get_unix_time())?;
    println!("{CHECK_REPLY}");
    Ok(())
}

fn read_lines(mut file: File) -> io::Result<Vec<String>> {
    file.rewind()?;
    Ok(BufReader::new(file).lines().map_while(Result::ok).collect())
}

/// Runs the check of the executable at `path`, and returns the cause if it could not take over from this process.
pub(crate) fn check_executable(path: &Path) -> Result<(), String> {
    let run_check = || {
        let output = tempfile::tempfile_in(path.with_file_name("."))?;
        let mut command = build_command(path);
        // Standard input stays open, or `--exit-on-eof` would end the check.
        command.env(CHECK_VARIABLE, "1").stdin(Stdio::piped());
        let mut child = command.stdout(output.try_clone()?).stderr(output.try_clone()?).spawn()?;
        let deadline = Instant::now() + CHECK_TIMEOUT;
        while child.try_wait()?.is_none() && Instant::now() < deadline {
            std::thread::sleep(CHECK_POLL_INTERVAL);
        }
        child.kill()?;
        io::Result::Ok((child.wait()?, read_lines(output)?))
    };
    match run_check().map_err(|error| error.to_string())? {
        (status, lines) if status.success() && lines.iter().any(|line| line == CHECK_REPLY) => Ok(()),
        (status, lines) => Err(match lines.iter().find_map(|line| line.strip_prefix("error: ")) {
            Some(cause) => cause.chars().take(MAX_CAUSE_CHARACTERS).collect(),
            None => format!("it ended with {status}, and did not confirm that it reads this device's files"),
        }),
    }
}
