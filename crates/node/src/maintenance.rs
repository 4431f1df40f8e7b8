//! Background work that follows finalization: checkpoints and pruning.

use std::ops::Range;
use std::time::Duration;

use commonware_runtime::Clock;
use meterchain_chain::ChainState;
use meterchain_storage::{HistoryStore, StateStore};
use meterchain_types::{LocalFault, PublicKey};
use rand::{Rng, RngExt};
use tokio::sync::watch;

/// The pause between checkpoints, which bounds what a restart replays. It is random, so that a
/// quorum of producers never checkpoints at the same moment.
const CHECKPOINT_INTERVAL: Range<Duration> = Duration::from_secs(4)..Duration::from_secs(12);
/// Changed pages cannot be evicted, so catching up or a burst of writes brings
/// a checkpoint forward.
const MAX_BLOCKS_PER_CHECKPOINT: u64 = 32;
const MIN_CHECKPOINT_INTERVAL: Duration = Duration::from_secs(2);
/// Replay waits once the changes exceed this multiple of [`compute_due_bytes`].
const MAX_UNSTORED_FACTOR: usize = 3;

/// Returns the memory of the changes at which a checkpoint is due. More cores change more of the
/// state in the same time, and frequent checkpoints would write the same pages again and again.
fn compute_due_bytes(state_store: &StateStore) -> usize {
    (32 << 20) * state_store.get_thread_count().max(4)
}

/// Writes a checkpoint on the calling thread if the background ones have fallen far behind. This
/// slows replay to the speed of the disk instead of exhausting the memory.
pub(crate) fn limit_unstored_bytes(state_store: &StateStore) -> Result<(), LocalFault> {
    if state_store.get_unstored_bytes() > MAX_UNSTORED_FACTOR * compute_due_bytes(state_store) {
        state_store.checkpoint()?;
    }
    Ok(())
}

/// Returns 0 while checkpoints keep up, and 1 when [`limit_unstored_bytes`] starts to block.
pub(crate) fn compute_checkpoint_backlog(state_store: &StateStore) -> f64 {
    let due_bytes = compute_due_bytes(state_store);
    let excess_bytes = state_store.get_unstored_bytes().saturating_sub(due_bytes);
    excess_bytes as f64 / ((MAX_UNSTORED_FACTOR - 1) * due_bytes) as f64
}

/// Returns whether `producer_key` leads one of the next views. No quorum needs a slow voter, but
/// every one needs the leader, whose processor and disk a checkpoint would occupy.
fn is_turn_near(state: &ChainState, producer_key: Option<PublicKey>) -> bool {
    let view_count = (state.epoch.producers.len() as u64 - 1).min(4);
    let mut leaders =
        (1..=view_count).filter_map(|offset| state.schedule.get_leader(state.header.view + offset));
    leaders.any(|leader| Some(leader.public_key) == producer_key)
}

pub(crate) async fn run_checkpoints(
    mut context: impl Clock + Rng,
    state_store: StateStore,
    history: HistoryStore,
    mut final_state: watch::Receiver<ChainState>,
    producer_key: Option<PublicKey>,
) -> Result<(), LocalFault> {
    let state = final_state.borrow().state.clone();
    history.keep_owed_calls(&state)?;
    drop(state);
    while final_state.changed().await.is_ok() {
        let interval = context.random_range(CHECKPOINT_INTERVAL);
        let due_height = final_state.borrow().header.height + MAX_BLOCKS_PER_CHECKPOINT;
        let is_due = |state: &ChainState| {
            state.header.height >= due_height
                || state_store.get_unstored_bytes() >= compute_due_bytes(&state_store)
        };
        context.sleep(MIN_CHECKPOINT_INTERVAL).await;
        tokio::select! {
            biased;
            _ = final_state.wait_for(is_due) => {}
            () = context.sleep(interval - MIN_CHECKPOINT_INTERVAL) => {}
        }
        tokio::select! {
            biased;
            _ = final_state.wait_for(|state| !is_turn_near(state, producer_key)) => {}
            () = context.sleep(MIN_CHECKPOINT_INTERVAL) => {}
        }
        final_state.mark_unchanged();
        if let Some(height) = state_store.checkpoint()? {
            let state = final_state.borrow().state.clone();
            history.keep_owed_calls(&state)?;
            history.maintain(height)?;
        }
    }
    Ok(())
}
