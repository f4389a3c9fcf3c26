//! `nexmoor init`: marks a device that has never run, if its directory has no usable first-start token.

use nexmoor_agent::DeviceDirectory;

use super::agent::DirectoryArguments;
use super::{Context, Outcome};

pub(super) fn run_command(arguments: DirectoryArguments, context: &Context) -> anyhow::Result<Outcome> {
    let data_directory = arguments.get_data_directory();
    DeviceDirectory::new(arguments.device_directory).initialize_data_directory(&data_directory)?;
    let path = data_directory.display().to_string();
    context.print_result(&serde_json::json!({ "data_directory": path }), || {
        format!(
            "The next start with {path} is this device's first. Never run this command after a lost disk."
        )
    })?;
    Ok(Outcome::Success)
}
