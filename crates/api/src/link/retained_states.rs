//! Keeps the latest states, of which gateways request proofs. A stored past state has no tree.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use meterchain_chain::ChainState;
use meterchain_state::State;
use parking_lot::Mutex;

use crate::context::Context;
use crate::queries::head_state::HeadState;

/// A gateway's head is at most a few blocks behind its follower's.
const LATEST_STATE_COUNT: usize = 3;
/// The memory of the older states that clients keep reading, as they do from page to page.
const MAX_PINNED_BYTES: usize = 256 << 20;
const PIN_DURATION: Duration = Duration::from_secs(2);
const MAX_PINNED_BLOCK_COUNT: u64 = 120;

/// The states by height. All links share it.
#[derive(Default)]
pub struct StateWindow(Mutex<WindowStates>);

#[derive(Default)]
struct WindowStates {
    by_height: BTreeMap<u64, RetainedState>,
    /// The states that were offered since a link last removed any.
    offered_count: usize,
}

struct RetainedState {
    state: State,
    /// The time of its last read while it was not the latest.
    read_time: Option<Instant>,
}

impl From<&ChainState> for RetainedState {
    fn from(chain_state: &ChainState) -> Self {
        Self {
            state: chain_state.state.clone(),
            read_time: None,
        }
    }
}

/// Holds no state while there is no link.
#[derive(Default)]
pub struct RetainedStates(Mutex<Weak<StateWindow>>);

impl RetainedStates {
    pub fn join_window(&self) -> Arc<StateWindow> {
        let mut shared = self.0.lock();
        let window = shared.upgrade().unwrap_or_default();
        *shared = Arc::downgrade(&window);
        window
    }

    /// Adds the state of each block, since a link that is woken once for two would miss the first.
    /// It frees nothing, so that the caller does not wait.
    pub fn offer_state(&self, chain_state: &ChainState) {
        let Some(window) = self.0.lock().upgrade() else {
            return;
        };
        let mut states = window.0.lock();
        if states.offered_count < LATEST_STATE_COUNT {
            states.offered_count += 1;
            (states.by_height).insert(chain_state.header.height, chain_state.into());
        }
    }
}

impl StateWindow {
    /// Adds the state of `head`, and removes the older ones that may not stay.
    pub fn insert_head(&self, context: &Context, head: &HeadState) {
        let (Some(replica), Ok(services)) = (&head.replica, context.get_node_services()) else {
            return;
        };
        // A state keeps the disk space of all later writes. The store gives up past heights when that
        // space is short, so no pin may be older than they are.
        let min_height = (services
            .state_store
            .get_first_readable_height()
            .unwrap_or(0))
        .max(head.header.height.saturating_sub(MAX_PINNED_BLOCK_COUNT));
        let states = &mut *self.0.lock();
        states.offered_count = 0;
        (states.by_height.entry(head.header.height)).or_insert_with(|| replica.into());
        let removed = states.remove_old_states(min_height, MAX_PINNED_BYTES);
        // Freeing a state can take milliseconds.
        if !removed.is_empty() {
            tokio::task::spawn_blocking(move || drop(removed));
        }
    }

    /// Returns the state at `height`. Reading an older one than the latest keeps it for longer.
    pub fn get_state(&self, height: u64) -> Option<State> {
        let states = &mut self.0.lock().by_height;
        let is_latest = states.range(height..).count() == 1;
        let retained = states.get_mut(&height)?;
        if !is_latest {
            retained.read_time = Some(Instant::now());
        }
        Some(retained.state.clone())
    }

    /// Replaces `state`, the one at `height`, with an equal one whose memory does not grow, and returns
    /// that. It needs a read thread.
    pub fn pin_state(&self, height: u64, state: State) -> State {
        let reader = state.to_reader();
        if let Some(retained) = self.0.lock().by_height.get_mut(&height) {
            retained.state = reader.clone();
        }
        reader
    }
}

impl WindowStates {
    /// Keeps the latest states, and of those from `min_height` on that are being read, the oldest ones
    /// that fit `max_bytes`. A scan that has begun thus ends before a later one starts.
    fn remove_old_states(&mut self, min_height: u64, max_bytes: usize) -> Vec<RetainedState> {
        let Some(&end_height) = self.by_height.keys().nth_back(LATEST_STATE_COUNT - 1) else {
            return Vec::new();
        };
        let (mut pinned_bytes, mut previous_dirtied_bytes) = (0, None);
        let removed = (self.by_height).extract_if(..end_height, |height, retained| {
            let dirtied_bytes = retained.state.get_dirtied_bytes();
            // It shares with the previous pin whatever has not changed since.
            let changed_bytes =
                previous_dirtied_bytes.and_then(|previous| dirtied_bytes.checked_sub(previous));
            let added_bytes =
                (retained.state.get_memory_bytes()).min(changed_bytes.unwrap_or(usize::MAX));
            let is_kept = *height >= min_height
                && (retained.read_time).is_some_and(|time| time.elapsed() <= PIN_DURATION)
                && pinned_bytes + added_bytes <= max_bytes;
            if is_kept {
                pinned_bytes += added_bytes;
                previous_dirtied_bytes = Some(dirtied_bytes);
            }
            !is_kept
        });
        removed.map(|(_, retained)| retained).collect()
    }
}

#[cfg(test)]
mod tests {
    use meterchain_platform::WorkerPool;
    use meterchain_storage::{MemoryFileSystem, StateStore};
    use meterchain_types::Commitment;

    use super::*;

    const BLOCK_BYTES: usize = 100_000;

    /// Returns the heights that stay of 1 to 20, each of which is being read and rewrites one large row.
    fn list_kept_heights(min_height: u64, max_bytes: usize) -> Vec<u64> {
        let store = StateStore::open(Arc::new(MemoryFileSystem::default())).unwrap();
        let (mut states, mut state) = (WindowStates::default(), store.get_empty_state());
        state = state.with_commitment(Commitment::Ordered).unwrap();
        for height in 1..=20 {
            let value = [height as u8; BLOCK_BYTES];
            state = (state.apply_entries([(&b"row"[..], Some(&value[..]))], &WorkerPool::inline()))
                .unwrap();
            let retained = RetainedState {
                state: state.clone(),
                read_time: Some(Instant::now() + Duration::from_secs(3_600)),
            };
            states.by_height.insert(height, retained);
        }
        states.remove_old_states(min_height, max_bytes);
        states.by_height.into_keys().collect()
    }

    #[test]
    fn pins_are_bounded_by_bytes_and_by_height_and_not_by_their_number() {
        assert_eq!(
            list_kept_heights(0, 30 * BLOCK_BYTES),
            Vec::from_iter(1..=20)
        );
        assert_eq!(
            list_kept_heights(0, 5 * BLOCK_BYTES / 2),
            [1, 2, 18, 19, 20]
        );
        assert_eq!(
            list_kept_heights(16, 30 * BLOCK_BYTES),
            [16, 17, 18, 19, 20]
        );
        assert_eq!(list_kept_heights(20, 0), [18, 19, 20]);
    }
}
