//! The launcher's `nexmoor start`.

use std::time::Duration;

use nexmoor_agent::{StartMeshError, get_start_timeout, start_mesh};
use nexmoor_core::crypto::SigningKey;

use super::handle::Shared;
use super::{ClusterError, ProcessState};

const RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// Starts the log, unless it has been started. Of several machines, only the one with the first device does so.
pub(super) async fn start_log(shared: &Shared, operator_key: &SigningKey) -> Result<(), ClusterError> {
    if !shared.options.is_local(0, shared.mesh.get_node_count()) {
        return Ok(());
    }
    let (mesh, plan_directory) = (&shared.mesh, &shared.setup.work_directory);
    let council = &mesh.get_first_configuration().council;
    // The radio model delivers frames from the warm-up on.
    shared.sleep_until(-shared.options.warm_up_s).await;
    loop {
        tokio::time::sleep(RETRY_INTERVAL).await;
        let running =
            shared.devices.iter().filter(|device| device.process.borrow().0 == ProcessState::Running);
        let is_starting =
            shared.devices.iter().any(|device| device.process.borrow().0 == ProcessState::Starting);
        let Some(device) =
            running.min_by_key(|device| !council.contains(device.node)).filter(|_| !is_starting)
        else {
            continue;
        };
        let client = device.client.clone().with_timeout(get_start_timeout(mesh));
        match start_mesh(&client, plan_directory, mesh, operator_key, get_start_timeout(mesh)).await {
            Err(StartMeshError::File(error)) => return Err(error.into()),
            Err(
                StartMeshError::Client(_)
                | StartMeshError::NoQuorum { .. }
                | StartMeshError::Unconfirmed { .. },
            ) => {}
            // A resumed run has had its start, and any later manifest is the user's to start.
            _ => return Ok(()),
        }
    }
}
