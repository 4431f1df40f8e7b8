//! Checks that no node gives up a block that it should keep.

use std::collections::BTreeSet;

use super::Cluster;
use crate::history::{check_removed_blocks, list_readable_heights};

/// A node that keeps every block may be ready for this long while a peer has one that it lacks.
const MAX_DETECTION_US: u64 = 8_000_000;

impl Cluster<'_> {
    /// Compares the blocks of each running node with those that its disk had at the last call.
    pub(super) fn check_retention(&mut self) {
        if self.scenario.retentions.is_empty() {
            return;
        }
        let ids = self.checker.lock().list_block_ids();
        let peer_heights = BTreeSet::from_iter(
            (self
                .services
                .iter()
                .filter(|service| service.process.is_some()))
            .flat_map(|service| service.stored_heights.iter().copied()),
        );
        for (machine, service) in self.machines.iter().zip(&mut self.services) {
            if let Some((process, retention)) = service.process.as_ref().zip(service.retention)
                && let Some(heights) = list_readable_heights(&process.history, &ids)
            {
                let (node, previous) = ((&process.history, retention), &service.stored_heights);
                check_removed_blocks(&machine.name, node, (previous, &heights), &ids);
                let removed_count = previous.difference(&heights).count();
                (self.checker.lock()).add_count("history.pruned_blocks", removed_count as u64);
                let last_height = previous.last().copied().unwrap_or(0);
                let backfilled = Vec::from_iter(
                    heights
                        .range(..last_height)
                        .filter(|height| !previous.contains(height)),
                );
                // Peers prune the lowest block first.
                let lowest_missing = peer_heights
                    .difference(&heights)
                    .next()
                    .copied()
                    .unwrap_or(u64::MAX);
                let early_count = backfilled
                    .iter()
                    .filter(|height| ***height > lowest_missing)
                    .count();
                let mut checker = self.checker.lock();
                checker.add_count("history.backfilled_blocks", backfilled.len() as u64);
                checker.add_count("history.blocks_backfilled_early", early_count as u64);
                service.stored_heights = heights;
            }
        }
        for index in 0..self.services.len() {
            let is_wrongly_ready = self.active_fault_count == 0
                && self.lacks_blocks_of_peers(index)
                && (self.services[index].process.as_ref())
                    .is_some_and(|process| process.is_ready());
            let (now_us, service) = (
                self.machines[index].get_true_time_us(),
                &mut self.services[index],
            );
            let start_us = service.incomplete_since_us.unwrap_or(now_us);
            service.incomplete_since_us = is_wrongly_ready.then_some(start_us);
            assert!(
                !is_wrongly_ready || now_us - start_us <= MAX_DETECTION_US,
                "machine {index} is ready without blocks that a peer has"
            );
        }
    }

    /// Returns whether node `index` keeps every block, and a running peer has an earlier one that it lacks.
    pub(super) fn lacks_blocks_of_peers(&self, index: usize) -> bool {
        let Some(process) = &self.services[index].process else {
            return false;
        };
        let own_heights = &self.services[index].stored_heights;
        let first_height = process.history.get_first_height().unwrap().unwrap_or(0);
        let mut peers = self.services.iter().filter(|peer| peer.process.is_some());
        self.services[index].retention.is_some()
            && process.history.keeps_all_blocks()
            && first_height > 1
            && peers.any(|peer| {
                // A peer supplies a block only with a certificate that covers it.
                let history = &peer.process.as_ref().unwrap().history;
                (peer.stored_heights.range(1..first_height)).any(|height| {
                    !own_heights.contains(height) && history.has_certificate(*height) == Ok(true)
                })
            })
    }

    /// Reads every kept block whole, and counts those that no node and no archive has.
    pub(super) fn count_lost_blocks(&mut self) {
        let ids = self.checker.lock().list_block_ids();
        let mut kept_heights = BTreeSet::new();
        for (index, process) in self.list_processes() {
            for &height in &self.services[index].stored_heights {
                let block = process.history.read_block(height).unwrap().unwrap().block;
                assert!(
                    block.has_matching_body(),
                    "machine {index} has a wrong block {height}"
                );
                kept_heights.insert(height);
            }
            let is_archived =
                |height: &u64| process.history.find_archived_id(*height).unwrap().is_some();
            let archived_heights = Vec::from_iter((0..ids.len() as u64).filter(is_archived));
            let mut checker = self.checker.lock();
            checker.add_count("history.archived_blocks", archived_heights.len() as u64);
            let has_gap = process
                .history
                .list_earlier_heights()
                .iter()
                .any(|heights| heights.end > 1);
            checker.add_count("history.nodes_with_gap", has_gap.into());
            kept_heights.extend(archived_heights);
        }
        let last_height = kept_heights.last().copied().unwrap_or(0);
        let lost_count = (1..last_height)
            .filter(|height| !kept_heights.contains(height))
            .count();
        (self.checker.lock()).add_count("history.lost_blocks", lost_count as u64);
    }
}
