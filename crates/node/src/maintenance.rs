//! Background work that follows finalization: checkpoints, pruning and contract compilation.

use std::time::Duration;

use commonware_runtime::Clock;
use meterchain_chain::{Chain, ChainState};
use meterchain_storage::{HistoryStore, StateStore};
use meterchain_types::LocalFault;
use tokio::sync::watch;

/// The pause between checkpoints, which bounds what a restart replays.
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) async fn run_checkpoints(
    clock: impl Clock,
    state_store: StateStore,
    history: HistoryStore,
    mut final_state: watch::Receiver<ChainState>,
) -> Result<(), LocalFault> {
    while final_state.changed().await.is_ok() {
        clock.sleep(CHECKPOINT_INTERVAL).await;
        final_state.mark_unchanged();
        if let Some(height) = state_store.checkpoint()? {
            history.maintain(height)?;
        }
    }
    Ok(())
}

/// Compiles each deployed contract during its activation delay, off the block path.
pub(crate) async fn run_compiler(
    chain: Chain,
    mut final_state: watch::Receiver<ChainState>,
) -> Result<(), LocalFault> {
    while final_state.changed().await.is_ok() {
        let state = final_state.borrow_and_update().clone();
        chain.prepare_contracts(&state)?;
    }
    Ok(())
}
