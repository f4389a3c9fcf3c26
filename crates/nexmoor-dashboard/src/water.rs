//! The water of one binding round. No other round hands any out.

use nexmoor_core::NodeId;
use nexmoor_ledger::Volumes;
use serde::Serialize;

use crate::observation::StageAnswer;

/// Whether a device may act on its allocation.
#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Release {
    Released,
    /// The result may or may not have reached the device.
    Unknown,
    Withheld,
    /// The device is still computing.
    Pending,
}

#[derive(Clone, Copy, Serialize)]
pub(crate) struct DeviceWater {
    pub amount: Option<f64>,
    pub release: Release,
    /// The figures of the export, if the source has the devices' reports.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub volumes: Option<Volumes>,
}

impl DeviceWater {
    /// `answer` is the device's own, final answer.
    pub fn from_answer(answer: StageAnswer) -> Self {
        let release = if answer.reason.is_none() { Release::Released } else { Release::Withheld };
        Self { amount: answer.value, release, volumes: None }
    }
}

#[derive(Clone, Copy, Default, Serialize)]
pub(crate) struct WaterSum {
    pub released: f64,
    /// The known allocations of the devices whose release is unknown.
    pub unknown: f64,
    pub unknown_count: usize,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub volumes: Option<Volumes>,
}

impl WaterSum {
    pub fn add_volumes(&mut self, volumes: Volumes) {
        *self.volumes.get_or_insert_default() += volumes;
    }
}

#[derive(Clone)]
pub(crate) struct Delivery {
    pub cycle: u64,
    /// When the round ran.
    pub time_s: f64,
    pub quota: Option<f64>,
    /// By id, followed by the devices that have been retired since the round, or were not in it.
    pub devices: Vec<DeviceWater>,
}

impl Delivery {
    pub fn sum_all_water(&self) -> WaterSum {
        self.sum_water(&Vec::from_iter((0..).map(NodeId).take(self.devices.len())))
    }

    pub fn sum_water<'a>(&self, nodes: impl IntoIterator<Item = &'a NodeId>) -> WaterSum {
        let mut sum = WaterSum::default();
        for DeviceWater { amount, release, volumes } in
            nodes.into_iter().map(|node| self.devices[node.to_index()])
        {
            volumes.into_iter().for_each(|volumes| sum.add_volumes(volumes));
            match release {
                Release::Released => sum.released += amount.unwrap_or(0.0),
                Release::Unknown => {
                    sum.unknown += amount.unwrap_or(0.0);
                    sum.unknown_count += 1;
                }
                Release::Withheld | Release::Pending => {}
            }
        }
        sum
    }
}
