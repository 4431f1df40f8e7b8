//! Chooses the peers that a catch-up connects to, at a limited rate.

use std::collections::BTreeSet;

use crate::PrunedPeer;
use crate::address_book::Role;
use crate::shared::NetworkState;

/// Visits every known address once per round, so an honest peer is reached whatever others do.
pub(super) struct SourceSelector {
    visited: BTreeSet<String>,
    prefers_producers: bool,
    /// The connections that may be opened in a burst. One more is allowed per tick.
    connection_tokens: usize,
    max_connection_tokens: usize,
    is_round_complete: bool,
    has_seen_pruned_peer: bool,
    pruned_round_count: u32,
    oldest_peer: Option<PrunedPeer>,
    round_count: u64,
}

impl SourceSelector {
    pub(super) fn new(prefers_producers: bool, max_request_count: usize) -> Self {
        let max_connection_tokens = max_request_count.saturating_add(2);
        Self {
            visited: BTreeSet::new(),
            prefers_producers,
            connection_tokens: max_connection_tokens,
            max_connection_tokens,
            is_round_complete: false,
            has_seen_pruned_peer: false,
            pruned_round_count: 0,
            oldest_peer: None,
            round_count: 0,
        }
    }

    /// Returns the next address to connect to: the parent first, then peers of the preferred role,
    /// which keeps followers' catch-up and all backfills away from the producers.
    pub(super) fn choose_address(
        &mut self,
        shared: &NetworkState,
        is_saturated: impl Fn(&str) -> bool,
    ) -> Option<String> {
        let remaining_tokens = self.connection_tokens.checked_sub(1)?;
        let is_excluded = |address: &str| self.visited.contains(address) || is_saturated(address);
        // In a mass join no follower has the blocks yet, so every fourth choice is a producer.
        let role = if self.prefers_producers || self.visited.len() % 4 == 3 {
            Role::Producer
        } else {
            Role::Follower
        };
        let parent_address = shared.tree.lock().get_parent_address();
        let mut addresses = shared.addresses.lock();
        let address = parent_address
            .filter(|address| !is_excluded(address) && !addresses.is_suspended(address))
            .or_else(|| addresses.choose_address(role, is_excluded));
        match &address {
            Some(address) => {
                self.visited.insert(address.clone());
                self.connection_tokens = remaining_tokens;
            }
            None => self.is_round_complete = true,
        }
        address
    }

    pub(super) fn advance_tick(&mut self) {
        self.connection_tokens =
            (self.max_connection_tokens).min(self.connection_tokens.saturating_add(1));
        if std::mem::take(&mut self.is_round_complete) {
            self.visited.clear();
            self.round_count = self.round_count.saturating_add(1);
            let has_seen_pruned_peer = std::mem::take(&mut self.has_seen_pruned_peer);
            self.pruned_round_count = self
                .pruned_round_count
                .saturating_add(has_seen_pruned_peer.into());
        }
    }

    /// Records a peer whose history starts above the next height.
    pub(super) fn record_pruned_peer(&mut self, peer: PrunedPeer) {
        self.has_seen_pruned_peer = true;
        self.oldest_peer = self.oldest_peer.take().into_iter().chain([peer]).min();
    }

    /// Returns the peer with the oldest block among those that have pruned the next one.
    pub(super) fn get_oldest_peer(&self) -> Option<PrunedPeer> {
        self.oldest_peer.clone()
    }

    /// Returns the number of complete rounds.
    pub(super) fn get_round_count(&self) -> u64 {
        self.round_count
    }

    /// Records that a peer has supplied blocks.
    pub(super) fn record_progress(&mut self) {
        self.has_seen_pruned_peer = false;
        self.pruned_round_count = 0;
        self.oldest_peer = None;
    }

    /// Returns the number of rounds in which some peer had pruned the next block and none served it.
    pub(super) fn get_pruned_round_count(&self) -> u32 {
        self.pruned_round_count
    }
}
