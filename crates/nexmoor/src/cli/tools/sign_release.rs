//! `nexmoor sign-release`: packs executables into a release that the devices of one mesh accept.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context as _, ensure};
use nexmoor_agent::read_operator_key;
use nexmoor_plan::KeyRole;
use nexmoor_upgrade::{OperatorKey, Target, build_release};

use super::plan_directory::PlanDirectory;
use super::{Context, Outcome};

const EXTENSION: &str = "release";

#[derive(clap::Args)]
pub(super) struct Arguments {
    /// The output directory of `nexmoor plan`. The release goes to releases/NUMBER.release in it
    plan_directory: PathBuf,
    /// One executable for each architecture in the mesh, the office's included
    #[arg(required = true)]
    executables: Vec<PathBuf>,
    /// The recovery key's file, if it is not in the plan directory. It is only read
    #[arg(long, value_name = "FILE")]
    recovery_key: Option<PathBuf>,
    /// The release's number, which must exceed that of every earlier one [default: the next in the plan directory]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..1_000_000))]
    number: Option<u32>,
}

fn find_next_number(directory: &Path) -> u32 {
    let names = fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path());
    let numbers = names.filter_map(|path| path.file_stem()?.to_str()?.parse::<u32>().ok());
    numbers.max().map_or(1, |number| number.saturating_add(1))
}

pub(super) fn run_command(arguments: Arguments, context: &Context) -> anyhow::Result<Outcome> {
    let Arguments { plan_directory, executables, recovery_key, number } = arguments;
    let directory = PlanDirectory::open(&plan_directory)?;
    let (_, manifest) = directory.read_existing_plan()?;
    let key_path = directory.find_recovery_key_path(recovery_key);
    let key = read_operator_key(&key_path)?;
    ensure!(
        *key.verifying_key().as_bytes() == manifest.get_recovery_key(),
        "{} is not the mesh's recovery key, which alone signs releases; pass --recovery-key with the offline copy of {}",
        key_path.display(),
        KeyRole::Recovery.get_file_name()
    );
    let output_directory = plan_directory.join("releases");
    let number = number.unwrap_or_else(|| find_next_number(&output_directory));
    let operator_key =
        OperatorKey { public_key: manifest.operator_key, generation: manifest.get_generation() };
    let (id, bytes) = build_release(&key, operator_key, number, &executables)?;
    let path = output_directory.join(format!("{number}.{EXTENSION}"));
    let write_file = || {
        fs::create_dir_all(&output_directory)?;
        let mut file = tempfile::NamedTempFile::new_in(&output_directory)?;
        file.write_all(&bytes)?;
        file.as_file().sync_all()?;
        file.persist_noclobber(&path).map_err(std::io::Error::from)
    };
    write_file().with_context(|| path.display().to_string())?;
    let targets = executables.iter().map(|path| Ok(Target::read_executable(path)?.to_string()));
    let targets = targets.collect::<anyhow::Result<Vec<_>>>()?;
    let report = serde_json::json!({ "id": id.to_string(), "path": path, "byte_count": bytes.len(), "targets": targets });
    context.print_result(&report, || {
        format!(
            "Wrote release {id} of {:.1} MB for {}.\nNow run `nexmoor stage-release {}`.",
            bytes.len() as f64 / 1e6,
            targets.join(" and "),
            path.display()
        )
    })?;
    Ok(Outcome::Success)
}
