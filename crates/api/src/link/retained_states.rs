//! Keeps the latest states, of which gateways request proofs. A stored past state has no tree.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use meterchain_chain::ChainState;
use parking_lot::Mutex;

use crate::queries::head_state::{HeadState, StateView};

/// A gateway's head is at most a few blocks behind its follower's.
const LATEST_STATE_COUNT: usize = 3;
/// Older states that clients keep reading, as they do from page to page. Each holds the memory of
/// what has changed since.
const MAX_PINNED_STATE_COUNT: usize = 4;
const PIN_DURATION: Duration = Duration::from_secs(2);
const MAX_PINNED_BLOCK_COUNT: u64 = 120;

/// The states by height, each with the time of its last read. All links share it.
#[derive(Default)]
pub struct StateWindow(Mutex<BTreeMap<u64, (StateView, Option<Instant>)>>);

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
        if states.len() < 2 * LATEST_STATE_COUNT + MAX_PINNED_STATE_COUNT {
            let state = StateView::Latest(chain_state.state.clone());
            states.insert(chain_state.header.height, (state, None));
        }
    }
}

impl StateWindow {
    pub fn insert_head(&self, head: &HeadState) {
        let (mut states, height) = (self.0.lock(), head.header.height);
        (states.entry(height)).or_insert_with(|| (head.state.clone(), None));
        let older_states = states.iter().rev().skip(LATEST_STATE_COUNT);
        let mut pinned = Vec::from_iter(older_states.map(|(height, (_, time))| (*time, *height)));
        pinned.sort_unstable_by(|left, right| right.cmp(left));
        let mut removed = Vec::new();
        for (index, (read_time, pinned_height)) in pinned.into_iter().enumerate() {
            if index >= MAX_PINNED_STATE_COUNT
                || read_time.is_none_or(|time| time.elapsed() > PIN_DURATION)
                || pinned_height + MAX_PINNED_BLOCK_COUNT < height
            {
                removed.extend(states.remove(&pinned_height));
            }
        }
        // Freeing a state can take milliseconds.
        if !removed.is_empty() {
            tokio::task::spawn_blocking(move || drop(removed));
        }
    }

    /// Returns the state at `height`. Reading an older one than the latest keeps it for longer.
    pub fn get_state(&self, height: u64) -> Option<StateView> {
        let mut states = self.0.lock();
        let is_latest = states.range(height..).count() == 1;
        let (state, read_time) = states.get_mut(&height)?;
        if !is_latest {
            *read_time = Some(Instant::now());
        }
        Some(state.clone())
    }
}
