//! The signed orders that a device holds.
//!
//! Until a device sees a decision, a round may have decided any of the orders that it has received, and the decision
//! holds no signature. So a device keeps several for each key, and drops one only for a decision or for the limit.

use alloc::vec::Vec;
use core::cmp::Reverse;

use serde::{Deserialize, Serialize};

use crate::Mesh;
use crate::crypto::Digest;
use crate::input::Order;
use crate::interface::Receipt;
use crate::wire::RoundHeader;

/// The most orders of one key, apart from the latest decided one.
const MAX_ORDER_COUNT: usize = 3;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct StoredOrder {
    pub order: Order,
    /// Whether this device or a neighbor has seen it decided. That breaks a tie where the decision is lost.
    pub is_decided: bool,
}

impl StoredOrder {
    fn get_precedence(&self) -> (u64, bool, u64) {
        let (version, content) = self.order.get_rank();
        (version, self.is_decided, content)
    }
}

/// Storable orders, ascending by key, and then descending by precedence.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StoredOrders(Vec<StoredOrder>);

impl FromIterator<Order> for StoredOrders {
    fn from_iter<I: IntoIterator<Item = Order>>(orders: I) -> Self {
        let mut stored = Self::default();
        orders.into_iter().for_each(|order| stored.insert_order(StoredOrder { order, is_decided: false }));
        stored
    }
}

/// Returns the first of the orders of one key, and the first decided one.
fn select_offered(orders: &[StoredOrder]) -> impl Iterator<Item = &StoredOrder> {
    let decided_index = orders.iter().position(|held| held.is_decided).filter(|index| *index > 0);
    orders.first().into_iter().chain(decided_index.map(|index| &orders[index]))
}

impl StoredOrders {
    fn find_range(&self, key: Option<&str>) -> core::ops::Range<usize> {
        let count_orders = |is_inclusive| {
            self.0.partition_point(|held| {
                held.order.get_key() < key || (is_inclusive && held.order.get_key() == key)
            })
        };
        count_orders(false)..count_orders(true)
    }

    /// Returns the orders with `key`. The next round takes the first, if its version exceeds the decided one.
    pub fn list_orders(&self, key: Option<&str>) -> &[StoredOrder] {
        &self.0[self.find_range(key)]
    }

    /// Returns the orders that the neighbors get.
    pub fn list_offered(&self) -> impl Iterator<Item = &StoredOrder> {
        self.0
            .chunk_by(|first, second| first.order.get_key() == second.order.get_key())
            .flat_map(select_offered)
    }

    /// Returns the stored form of `order`, if the neighbors get it.
    pub fn find_offered(&self, order: &Order) -> Option<&StoredOrder> {
        select_offered(self.list_orders(order.get_key()))
            .find(|held| held.order.get_rank() == order.get_rank())
    }

    /// Returns a hash by which neighbors compare [`Self::list_offered`].
    pub fn hash_offered(&self) -> [u8; 4] {
        let offered = self.list_offered().map(|held| (held.order.get_key(), held.get_precedence()));
        Digest::compute("offered orders", &Vec::from_iter(offered)).to_prefix()
    }

    /// Returns whether [`Self::insert_order`] would change anything.
    pub fn is_order_new(&self, new: &StoredOrder) -> bool {
        let (orders, rank, precedence) =
            (self.list_orders(new.order.get_key()), new.order.get_rank(), new.get_precedence());
        if let Some(held) = orders.iter().find(|held| held.order.get_rank() == rank) {
            return new.is_decided && !held.is_decided;
        }
        let precedes =
            |held: Option<&StoredOrder>| held.is_none_or(|held| held.get_precedence() < precedence);
        precedes(orders.get(MAX_ORDER_COUNT - 1))
            || (new.is_decided && precedes(orders.iter().find(|held| held.is_decided)))
    }

    pub fn insert_order(&mut self, new: StoredOrder) {
        if !self.is_order_new(&new) {
            return;
        }
        let range = self.find_range(new.order.get_key());
        let mut orders = Vec::from_iter(self.0.drain(range.clone()));
        orders.retain(|held| held.order.get_rank() != new.order.get_rank());
        orders.push(new);
        orders.sort_by_cached_key(|held| Reverse(held.get_precedence()));
        let decided_index = orders.iter().position(|held| held.is_decided);
        let kept =
            (0..).zip(orders).filter(|(index, _)| *index < MAX_ORDER_COUNT || Some(*index) == decided_index);
        self.0.splice(range.start..range.start, kept.map(|(_, held)| held));
    }

    pub fn merge_orders(&mut self, other: Self) {
        other.0.into_iter().for_each(|held| self.insert_order(held));
    }

    pub fn retain_valid(mut self, is_valid: impl Fn(&StoredOrder) -> bool) -> Self {
        self.0.retain(is_valid);
        self
    }

    /// Returns these orders without the ones that `header` has superseded, and with its own marked as decided. `None`
    /// says that nothing changes.
    pub fn apply_decision(&self, mesh: &Mesh, header: &RoundHeader) -> Option<Self> {
        let judge_order = |held: &StoredOrder| match held.order.find_receipt(mesh, header) {
            Some(Receipt::Superseded) => None,
            receipt => Some(held.is_decided || receipt.is_some()),
        };
        self.0.iter().any(|held| judge_order(held) != Some(held.is_decided)).then(|| {
            let update_order = |held: &StoredOrder| {
                Some(StoredOrder { is_decided: judge_order(held)?, order: held.order.clone() })
            };
            Self(self.0.iter().filter_map(update_order).collect())
        })
    }

    /// Returns the keys of the orders that `header` has passed over for another of the same version.
    pub fn list_conflicts(&self, mesh: &Mesh, header: &RoundHeader) -> impl Iterator<Item = Option<&str>> {
        let has_lost = move |order: &&Order| {
            let (decided, rank) = (header.find_order_rank(mesh, order.get_key()), order.get_rank());
            decided.is_some_and(|decided| decided.0 == rank.0 && decided != rank)
        };
        self.0.iter().map(|held| &held.order).filter(has_lost).map(Order::get_key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crypto::SigningKey;
    use crate::input::SignedParameter;

    #[test]
    fn the_limit_keeps_the_highest_orders_and_the_decided_one_in_any_sequence() {
        let create_order = |version: u64| StoredOrder {
            order: Order::Parameter(SignedParameter::sign(&SigningKey::from([1; 32]), "quota", version, 1.0)),
            is_decided: version == 2,
        };
        for versions in [[1, 2, 3, 4, 5, 6], [6, 5, 4, 3, 2, 1], [4, 1, 6, 2, 5, 3]] {
            let mut orders = StoredOrders::default();
            versions.into_iter().for_each(|version| orders.insert_order(create_order(version)));
            let get_version = |held: &StoredOrder| held.order.get_version();
            assert_eq!(
                Vec::from_iter(orders.list_orders(Some("quota")).iter().map(get_version)),
                [6, 5, 4, 2]
            );
            assert_eq!(Vec::from_iter(orders.list_offered().map(get_version)), [6, 2]);
            assert!(versions.into_iter().all(|version| !orders.is_order_new(&create_order(version))));
        }
    }
}
