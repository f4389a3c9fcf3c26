//! The operator's values in the status: the decided ones, or stored orders that a later round may still take.

use alloc::string::String;
use alloc::vec::Vec;

use crate::crypto::Signature;
use crate::input::{Order, SignedParameter, SignedSuspension};
use crate::runtime::Runtime;
use crate::wire::RoundHeader;

/// Stands for the signature of a decided value whose order this device lacks.
const NO_SIGNATURE: [u8; 64] = [0; 64];

pub(crate) struct OrderView<'a> {
    runtime: &'a Runtime,
    /// The header of the latest outcome.
    header: Option<&'a RoundHeader>,
    /// The values of the latest decision, which may be earlier or later. A log migration has no header of its own.
    decision: RoundHeader,
}

impl<'a> OrderView<'a> {
    pub fn new(runtime: &'a Runtime, header: Option<&'a RoundHeader>) -> Self {
        let decision = runtime.get_latest_proposal().operator_values.to_header();
        Self { runtime, header, decision }
    }

    /// Returns the rank of the latest order with `key` that is known to be decided.
    pub fn find_decided_rank(&self, key: Option<&str>) -> Option<(u64, u64)> {
        let mesh = &self.runtime.environment.mesh;
        let latest = match self.header {
            Some(header) => header.find_order_rank(mesh, key),
            None => {
                let mut stored = self.runtime.get_device_state().orders.list_orders(key).iter();
                stored.find(|held| held.is_decided).map(|held| held.order.get_rank())
            }
        };
        let ranks = latest.into_iter().chain(self.decision.find_order_rank(mesh, key));
        ranks.max_by_key(|(version, _)| *version)
    }

    /// Returns the stored order with `key` that is in force, or that the next round takes.
    fn find_current_order(&self, key: Option<&str>) -> Option<&Order> {
        let decided = self.find_decided_rank(key);
        let mut orders =
            self.runtime.get_device_state().orders.list_orders(key).iter().map(|held| &held.order);
        orders.find(|order| {
            decided == Some(order.get_rank())
                || (decided.is_none_or(|decided| order.get_version() > decided.0)
                    && !order.is_revoked(&self.runtime.environment))
        })
    }

    pub fn list_parameters(&self) -> Vec<SignedParameter> {
        let find_parameter = |name: &String| {
            if let Some(Order::Parameter(parameter)) = self.find_current_order(Some(name)) {
                return Some(parameter.clone());
            }
            let (version, bits) = self.find_decided_rank(Some(name))?;
            Some(SignedParameter {
                name: name.clone(),
                version,
                value: f64::from_bits(bits),
                signature: Signature::from_bytes(&NO_SIGNATURE),
            })
        };
        let fields = &self.runtime.environment.mesh.get_manifest().workflow.parameters;
        fields.iter().filter_map(|field| find_parameter(&field.name)).collect()
    }

    pub fn find_suspension(&self) -> Option<SignedSuspension> {
        if let Some(Order::Suspension(list)) = self.find_current_order(None) {
            return Some(list.clone());
        }
        let (version, _) = self.find_decided_rank(None).filter(|(version, _)| *version > 0)?;
        Some(SignedSuspension {
            version,
            devices: self.find_decided_devices()?,
            signature: Signature::from_bytes(&NO_SIGNATURE),
        })
    }

    /// Returns the names in the latest list that is known to be decided, if a list that follows it may be signed.
    pub fn find_decided_devices(&self) -> Option<Vec<String>> {
        let (manifest, rank) = (self.runtime.environment.mesh.get_manifest(), self.find_decided_rank(None)?);
        // A version above the floor would also replace the earlier lists that this device has missed.
        if self.runtime.is_awaiting_log_migration()
            && self.header.is_none()
            && rank.0 < manifest.lineage.order_rules.version_floor
        {
            return None;
        }
        let mut stored =
            self.runtime.get_device_state().orders.list_orders(None).iter().map(|held| &held.order);
        if let Some(Order::Suspension(list)) = stored.find(|order| order.get_rank() == rank) {
            return Some(list.devices.clone());
        }
        let (proposal_rank, proposal_nodes) = &self.runtime.get_latest_proposal().operator_values.suspension;
        let nodes = match self.header {
            _ if rank.0 == 0 => return Some(Vec::new()),
            _ if *proposal_rank == rank => proposal_nodes,
            // With a timeout, a round also suspends devices that the list lacks.
            Some(header) if manifest.get_absence_timeout().is_none() => &header.membership.suspended,
            _ => return None,
        };
        Some(
            nodes
                .iter()
                .filter_map(|node| Some(manifest.devices.get(node.to_index())?.name.as_str().into()))
                .collect(),
        )
    }
}
