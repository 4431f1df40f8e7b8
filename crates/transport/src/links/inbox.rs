//! Collects one peer's shards within a memory limit, and passes each message on once.

use std::collections::{BTreeMap, BTreeSet};

use super::coding::{Layout, MAX_SHARD_BYTES, ShardSet};
use super::outbox::WINDOW_BYTES;

/// Bounds both the shards of incomplete messages and the remembered ids. It is twice what an honest
/// peer has unacknowledged.
const MAX_ENTRY_COUNT: usize = 2 * WINDOW_BYTES / MAX_SHARD_BYTES;

#[derive(Default)]
pub(super) struct Inbox {
    incomplete: BTreeMap<u64, ShardSet>,
    shard_count: usize,
    delivered_ids: BTreeSet<u64>,
    /// The ids up to this one count as delivered.
    forgotten_id: u64,
    /// The messages completed in this tick, and those of the last one.
    completed_ids: [Vec<u64>; 2],
}

impl Inbox {
    /// Returns all shards of message `id` once they suffice to decode it.
    pub fn add_shard(
        &mut self,
        id: u64,
        layout: Layout,
        index: usize,
        shard: &[u8],
    ) -> Option<ShardSet> {
        if self.is_delivered(id) {
            return None;
        }
        let set = (self.incomplete.entry(id)).or_insert_with(|| ShardSet::new(layout));
        self.shard_count -= set.count_shards();
        let is_complete = set.insert_shard(index, shard);
        self.shard_count += set.count_shards();
        if is_complete {
            let set = self.remove_shards(id);
            self.record_delivery(id);
            self.completed_ids[0].push(id);
            return set;
        }
        while self.shard_count.max(self.incomplete.len()) > MAX_ENTRY_COUNT {
            self.remove_shards(*self.incomplete.first_key_value()?.0);
        }
        None
    }

    /// Returns whether message `id` is new.
    pub fn record_delivery(&mut self, id: u64) -> bool {
        let is_new = id > self.forgotten_id && self.delivered_ids.insert(id);
        self.remove_shards(id);
        if self.delivered_ids.len() > MAX_ENTRY_COUNT {
            self.forgotten_id = self.delivered_ids.pop_first().unwrap_or_default();
        }
        is_new
    }

    /// Returns the ids to acknowledge in this tick. Each is returned twice, in case of loss.
    pub fn take_acknowledgements(&mut self) -> Vec<u64> {
        let [new_ids, old_ids] = std::mem::take(&mut self.completed_ids);
        let ids = [old_ids, new_ids.clone()].concat();
        self.completed_ids[1] = new_ids;
        ids
    }

    fn is_delivered(&self, id: u64) -> bool {
        id <= self.forgotten_id || self.delivered_ids.contains(&id)
    }

    fn remove_shards(&mut self, id: u64) -> Option<ShardSet> {
        let set = self.incomplete.remove(&id)?;
        self.shard_count -= set.count_shards();
        Some(set)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn replayed_message_is_refused_however_old_it_is() {
        let mut inbox = Inbox::default();
        let mut add_message = |id| inbox.add_shard(id, Layout::new(2), 0, &[1, 2]).is_some();
        let ids = 1..3 * MAX_ENTRY_COUNT as u64;
        assert!(ids.clone().all(&mut add_message));
        assert!(!ids.clone().any(add_message));
        assert!(!ids.into_iter().any(|id| inbox.record_delivery(id)));
        assert_eq!(inbox.delivered_ids.len(), MAX_ENTRY_COUNT);
    }

    #[test]
    fn messages_that_never_complete_take_bounded_memory() {
        let (mut inbox, layout) = (Inbox::default(), Layout::new(10 * MAX_SHARD_BYTES));
        for id in 1..3 * MAX_ENTRY_COUNT as u64 {
            // The later shards fit no layout.
            let shard = vec![0; MAX_SHARD_BYTES + usize::from(id > MAX_ENTRY_COUNT as u64)];
            (0..3).for_each(|index| assert!(inbox.add_shard(id, layout, index, &shard).is_none()));
            assert!(
                inbox.shard_count <= MAX_ENTRY_COUNT && inbox.incomplete.len() <= MAX_ENTRY_COUNT
            );
        }
    }
}
