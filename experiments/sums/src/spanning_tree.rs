//! Unsigned sums go up the tree of shortest paths to the product's root anchor, and the total comes back down.

use std::collections::BTreeSet;

use nexmoor_core::link::Priority;
use nexmoor_core::{NodeId, ZoneId};

use crate::network::{Context, Item, Method, Transmission};
use crate::problem::{Problem, compute_mean};

struct Device {
    parent: Option<NodeId>,
    children: BTreeSet<NodeId>,
    reported_children: BTreeSet<NodeId>,
    subtree_total: Item,
    answer: Option<f64>,
}

pub struct SpanningTree {
    devices: Vec<Device>,
    exact_mean: f64,
}

impl SpanningTree {
    pub fn new(problem: &Problem) -> Self {
        let mesh = problem.get_mesh();
        let parents = problem.find_next_hops(mesh.get_zone(ZoneId::ROOT).site[0], |_| true);
        let create_device = |node: NodeId| {
            let neighbors = mesh.get_neighbors(node).iter().map(|neighbor| neighbor.node);
            Device {
                parent: parents[node.to_index()],
                children: neighbors.filter(|child| parents[child.to_index()] == Some(node)).collect(),
                reported_children: BTreeSet::new(),
                subtree_total: Item::from_input(0, problem.inputs[node.to_index()]),
                answer: None,
            }
        };
        Self {
            devices: mesh.get_nodes().map(create_device).collect(),
            exact_mean: compute_mean(&problem.inputs),
        }
    }
}

impl Device {
    fn report_subtree(&mut self, context: &mut Context) {
        if self.reported_children != self.children {
            return;
        }
        match self.parent {
            Some(parent) => context.transmissions.push(Transmission {
                is_computed: true,
                ..Transmission::new(parent, Priority::Critical, self.subtree_total)
            }),
            None => self.accept_total(context, self.subtree_total),
        }
    }

    fn accept_total(&mut self, context: &mut Context, total: Item) {
        if self.answer.replace(total.get_mean()).is_none() {
            let create_copy = |child: &NodeId| Transmission::new(*child, Priority::Critical, total);
            context.transmissions.extend(self.children.iter().map(create_copy));
        }
    }
}

impl Method for SpanningTree {
    fn handle_timeout(&mut self, context: &mut Context) {
        self.devices[context.node.to_index()].report_subtree(context);
    }

    fn handle_item(&mut self, context: &mut Context, sender: NodeId, item: Item) {
        let device = &mut self.devices[context.node.to_index()];
        if device.parent == Some(sender) {
            device.accept_total(context, item);
        } else if device.reported_children.insert(sender) {
            device.subtree_total.add_item(&item);
            device.report_subtree(context);
        }
    }

    fn get_estimate(&self, node: NodeId) -> Option<f64> {
        self.devices[node.to_index()].answer
    }

    fn is_finished(&self, node: NodeId) -> Option<bool> {
        Some(self.get_estimate(node).is_some())
    }

    fn get_exact_mean(&self) -> f64 {
        self.exact_mean
    }
}
