//! The reports that a member of a region's first site holds for observers. They are in memory only, since a device with
//! a fault renews its report.

use alloc::collections::VecDeque;
use alloc::vec::Vec;

use super::{HealthPage, HealthReport};
use crate::archive::CHUNK_BYTES;
use crate::crypto::encode_value;
use crate::wire::Signed;

/// No device can displace the reports of another.
const MAX_REPORTS_PER_DEVICE: usize = 4;
/// The bytes of a [`HealthPage`] apart from its reports.
const PAGE_HEADER_BYTES: usize = 16;

pub(super) struct ReportStore {
    generation: [u8; 4],
    /// With their serial numbers, ascending.
    reports: VecDeque<(u32, Signed<HealthReport>)>,
    next_serial: u32,
}

impl ReportStore {
    pub fn new(generation: [u8; 4]) -> Self {
        Self { generation, reports: VecDeque::new(), next_serial: 0 }
    }

    /// Stores a verified and well-formed report, unless it is held.
    pub fn insert_report(&mut self, signed: Signed<HealthReport>) {
        let held =
            self.reports.iter().enumerate().filter(|(_, (_, held))| held.content.node == signed.content.node);
        let held = Vec::from_iter(held);
        if self.next_serial == u32::MAX || held.iter().any(|(_, (_, held))| *held == signed) {
            return;
        }
        if held.len() >= MAX_REPORTS_PER_DEVICE {
            let oldest_index = held[0].0;
            self.reports.remove(oldest_index);
        }
        self.reports.push_back((self.next_serial, signed));
        self.next_serial += 1;
    }

    /// Returns the reports from `first_serial` on that fit in a chunk.
    pub fn build_page(&self, first_serial: u64) -> HealthPage {
        let (generation, next_serial) = (self.generation, self.next_serial);
        let mut page = HealthPage { generation, next_serial, is_last: true, reports: Vec::new() };
        let mut byte_count = PAGE_HEADER_BYTES;
        for (serial, signed) in self.reports.iter().filter(|(serial, _)| u64::from(*serial) >= first_serial) {
            byte_count += encode_value(signed).len();
            if byte_count > CHUNK_BYTES {
                return HealthPage { next_serial: *serial, is_last: false, ..page };
            }
            page.reports.push(signed.clone());
        }
        page
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeId;
    use crate::environment::Environment;

    #[test]
    fn pages_fit_in_a_chunk_and_a_flood_displaces_only_its_own_reports() {
        let (environment, mut store) = (Environment::for_ring(20), ReportStore::new([0; 4]));
        let keys = (0..20).map(|node| (node, 0)).chain((0..100).map(|unix_ms| (3, unix_ms))).chain([(5, 0)]);
        for (node, unix_ms) in keys {
            let report =
                HealthReport { node: NodeId(node), unix_ms, device: Default::default(), links: Vec::new() };
            store.insert_report(environment.sign_value(report));
        }
        let pages = core::iter::successors(Some(store.build_page(0)), |page| {
            (!page.is_last).then(|| store.build_page(page.next_serial.into()))
        });
        let reports = pages
            .inspect(|page| assert!(encode_value(page).len() <= CHUNK_BYTES))
            .flat_map(|page| page.reports)
            .map(|signed| (signed.content.node.0, signed.content.unix_ms));
        let expected = (0..20)
            .filter(|node| *node != 3)
            .map(|node| (node, 0))
            .chain((96..100).map(|unix_ms| (3, unix_ms)));
        assert_eq!(Vec::from_iter(reports), Vec::from_iter(expected));
    }
}
