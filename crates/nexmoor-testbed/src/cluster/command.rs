//! Faults that are injected into a running cluster. Each one edits the fault lists of one or two devices.

use nexmoor_agent::DeviceName;
use nexmoor_core::NodeId;
use serde::{Deserialize, Serialize};

use super::handle::{Device, Shared};
use super::{ClusterError, ClusterHandle};
use crate::fault::{Fault, FaultKind, FirmwareMode};

/// A fault to begin or end now.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "action", rename_all = "snake_case", deny_unknown_fields)]
#[allow(missing_docs)]
pub enum FaultCommand {
    /// Sends SIGKILL. The device stays stopped.
    Kill { device: DeviceName },
    /// Starts a stopped device, or kills a running one and starts it again.
    Restart { device: DeviceName },
    /// As `Restart`, with an empty data directory.
    WipeDisk { device: DeviceName },
    /// Sends SIGSTOP.
    Pause { device: DeviceName },
    /// Sends SIGCONT.
    Resume { device: DeviceName },
    /// Installs corrupt firmware. The default multiplies every real by a random factor from 0 to 2.
    Corrupt { device: DeviceName, firmware: Option<FirmwareMode> },
    /// Removes corrupt firmware.
    Repair { device: DeviceName },
    /// Drops the link's frames in both directions.
    CutLink { device: DeviceName, neighbor: DeviceName },
    /// Ends `CutLink`.
    RestoreLink { device: DeviceName, neighbor: DeviceName },
}

fn find_device<'a>(shared: &'a Shared, name: &DeviceName) -> Result<&'a Device, ClusterError> {
    let device = shared.devices.iter().find(|device| shared.get_name(device.node) == name.0);
    device.ok_or_else(|| ClusterError::Invalid(format!("this cluster runs no device named {name}")))
}

/// Ends the active faults of `device` with `is_ended`, and adds `added`.
fn edit_faults(device: &Device, now_s: f64, is_ended: impl Fn(&Fault) -> bool, added: Option<Fault>) {
    device.faults.send_modify(|faults| {
        // The supervisor must see the end of a disk fault. Other faults that have ended have no further effect.
        faults.retain(|fault| fault.until_s > now_s - 60.0 || fault.kind.is_disk_loss());
        faults
            .iter_mut()
            .filter(|fault| fault.is_active(now_s) && is_ended(fault))
            .for_each(|fault| fault.until_s = now_s);
        faults.extend(added);
    });
}

impl ClusterHandle {
    /// Begins or ends a fault. It takes effect within milliseconds of the return, and is not in the scenario, so a
    /// checker does not know of it.
    pub fn apply_command(&self, command: &FaultCommand) -> Result<(), ClusterError> {
        let (shared, now_s) = (&*self.shared, self.get_time_s());
        let build_fault =
            |kind, nodes: &[NodeId], until_s| Fault { at_s: now_s, until_s, nodes: nodes.into(), kind };
        let replace_fault = |name, is_ended: fn(&FaultKind) -> bool, added: Option<(FaultKind, f64)>| {
            let device = find_device(shared, name)?;
            let added = added.map(|(kind, until_s)| build_fault(kind, &[device.node], until_s));
            if let Some(fault) = &added {
                fault.validate(shared.mesh.get_node_count()).map_err(ClusterError::Invalid)?;
            }
            edit_faults(device, now_s, |fault| is_ended(&fault.kind), added);
            Ok(())
        };
        let is_pause = |kind: &FaultKind| *kind == FaultKind::Pause;
        let is_downtime = |kind: &FaultKind| kind.is_kill() || *kind == FaultKind::Pause;
        match command {
            FaultCommand::Kill { device } => {
                replace_fault(device, |_| false, Some((FaultKind::Crash, Fault::NEVER_S)))
            }
            FaultCommand::Restart { device } => {
                replace_fault(device, is_downtime, Some((FaultKind::Crash, now_s)))
            }
            FaultCommand::WipeDisk { device } => {
                replace_fault(device, is_downtime, Some((FaultKind::WipeDisk, now_s)))
            }
            FaultCommand::Pause { device } => {
                replace_fault(device, is_pause, Some((FaultKind::Pause, Fault::NEVER_S)))
            }
            FaultCommand::Resume { device } => replace_fault(device, is_pause, None),
            FaultCommand::Corrupt { device, firmware } => {
                let mode = firmware.clone().unwrap_or(FirmwareMode::Random { relative_range: [0.0, 2.0] });
                replace_fault(
                    device,
                    FaultKind::is_corrupt_firmware,
                    Some((FaultKind::CorruptFirmware(mode), Fault::NEVER_S)),
                )
            }
            FaultCommand::Repair { device } => replace_fault(device, FaultKind::is_corrupt_firmware, None),
            FaultCommand::CutLink { device, neighbor } | FaultCommand::RestoreLink { device, neighbor } => {
                let (first, second) = (find_device(shared, device)?, find_device(shared, neighbor)?);
                if shared.mesh.find_neighbor_index(first.node, second.node).is_none() {
                    return Err(ClusterError::Invalid(format!(
                        "devices {device} and {neighbor} have no link"
                    )));
                }
                for (sender, receiver) in [(first, second), (second, first)] {
                    let cut =
                        build_fault(FaultKind::OneWayLink, &[sender.node, receiver.node], Fault::NEVER_S);
                    let added = matches!(command, FaultCommand::CutLink { .. }).then(|| cut.clone());
                    edit_faults(
                        sender,
                        now_s,
                        |fault| fault.kind == cut.kind && fault.nodes == cut.nodes,
                        added,
                    );
                }
                Ok(())
            }
        }
    }

    /// Returns the faults that are active now. A fault on several devices appears once for each, but a partition once.
    pub fn list_active_faults(&self) -> Vec<Fault> {
        let (mut active, mut partitions, now_s) = (Vec::new(), Vec::new(), self.get_time_s());
        for device in &self.shared.devices {
            for fault in device.faults.borrow().iter().filter(|fault| fault.is_active(now_s)) {
                match fault.kind {
                    FaultKind::Partition { .. } if partitions.contains(fault) => {}
                    FaultKind::Partition { .. } => partitions.push(fault.clone()),
                    _ => active.push(fault.clone()),
                }
            }
        }
        active.extend(partitions);
        active
    }
}
