//! Spreads the operator's orders to every device, and drops those that a decision has superseded.

use alloc::vec::Vec;

use super::flooding::send_hello;
use crate::input::Order;
use crate::interface::Receipt;
use crate::runtime::Runtime;
use crate::storage::StoredOrder;
use crate::wire::{Message, RoundHeader};

pub(super) fn build_order_message(held: &StoredOrder) -> Message {
    if held.is_decided {
        Message::DecidedOrder(held.order.clone())
    } else {
        Message::Order(held.order.clone())
    }
}

fn update_values(runtime: &mut Runtime) {
    runtime.operator_values = Order::collect_values(&runtime.environment, &runtime.get_device_state().orders);
}

/// Floods an order that has just been stored, unless it is neither the first of its key nor the decided one.
pub(super) fn spread_order(runtime: &mut Runtime, order: &Order, sender_index: Option<usize>) {
    update_values(runtime);
    if let Some(message) = runtime.get_device_state().orders.find_offered(order).map(build_order_message) {
        runtime.flood_message(&message, sender_index);
    }
}

/// Returns whether `order` is revoked, and the latest decision does not show that its value is in force.
fn is_void(runtime: &Runtime, order: &Order) -> bool {
    order.is_revoked(&runtime.environment) && !is_in_force(runtime, order)
}

fn is_in_force(runtime: &Runtime, order: &Order) -> bool {
    order.is_held_by(&runtime.environment.mesh, &runtime.get_latest_proposal().operator_values)
}

fn request_orders(runtime: &mut Runtime) {
    for index in 0..runtime.transport.forwarder.neighbors.as_slice().len() {
        send_hello(runtime, index, true);
    }
}

/// Follows the first decision that this device holds of a log with a log migration. Only that can have kept the value of a
/// revoked order in force, so the other revoked orders are dropped, and those that this device lacks are fetched.
pub(super) fn apply_log_migration(runtime: &mut Runtime) {
    let mut orders =
        runtime.get_device_state().orders.clone().retain_valid(|held| !is_void(runtime, &held.order));
    let revoked_orders = core::mem::take(&mut runtime.store.modify_state().device.revoked_orders);
    let restored = revoked_orders.retain_valid(|held| is_in_force(runtime, &held.order));
    orders.merge_orders(restored.clone());
    let stored =
        Order::select_values(&runtime.environment.mesh, |key| Some(&orders.list_orders(key).first()?.order));
    let lacks_order = stored.merge_values(&runtime.get_latest_proposal().operator_values) != stored;
    runtime.store.modify_state().device.orders = orders;
    restored.list_offered().for_each(|held| spread_order(runtime, &held.order, None));
    if lacks_order {
        request_orders(runtime);
    }
}

/// Returns whether an honest neighbor could have sent `new`. `header` is that of this device's latest outcome.
pub(super) fn handle_order(
    runtime: &mut Runtime,
    index: usize,
    mut new: StoredOrder,
    header: Option<&RoundHeader>,
) -> bool {
    let receipt = header.and_then(|header| new.order.find_receipt(&runtime.environment.mesh, header));
    new.is_decided |= receipt == Some(Receipt::Acknowledged);
    if receipt == Some(Receipt::Superseded) || !runtime.get_device_state().orders.is_order_new(&new) {
        return true;
    }
    let is_valid = new.order.is_storable(&runtime.environment);
    if is_valid && !is_void(runtime, &new.order) {
        runtime.store.modify_state().device.orders.insert_order(new.clone());
        spread_order(runtime, &new.order, Some(index));
    }
    is_valid
}

/// Applies the decided `header` to the stored orders. An order that has lost a tie may have overtaken the decided one on
/// some links, so that one is flooded again, or fetched from the neighbors.
pub(super) fn apply_decision(runtime: &mut Runtime, header: &RoundHeader) {
    let (mesh, previous) = (&runtime.environment.mesh, &runtime.get_device_state().orders);
    let Some(orders) = previous.apply_decision(mesh, header) else { return };
    let find_winner =
        |key| orders.list_orders(key).iter().find(|held| held.is_decided).map(build_order_message);
    let winners = Vec::from_iter(previous.list_conflicts(mesh, header).map(find_winner));
    runtime.store.modify_state().device.orders = orders;
    update_values(runtime);
    winners.iter().flatten().for_each(|message| runtime.flood_message(message, None));
    if winners.iter().any(Option::is_none) {
        request_orders(runtime);
    }
}
