//! Rebuilds the final state at startup from the last checkpoint and the block log.

use std::collections::BTreeSet;
use std::sync::Arc;

use meterchain_chain::{Chain, ChainState, RecentHistory};
use meterchain_state::State;
use meterchain_storage::snapshot::resume_installation;
use meterchain_storage::{HistoryStore, StateStore};
use meterchain_types::{FinalBlock, Genesis, Hash, LocalFault, SignedHeader};
use tracing::{info, warn};

use crate::genesis::store_genesis;
use crate::sync::FinalBlockApplier;

/// How many final headers stay known, for a consensus engine that asks about them late.
pub(crate) const FINAL_HEADER_COUNT: usize = 32;

pub(crate) struct RecoveredChain {
    pub state: ChainState,
    /// The latest final headers, oldest first.
    pub final_headers: Vec<Arc<SignedHeader>>,
    /// The stored blocks above the final height.
    pub candidate_ids: BTreeSet<Hash>,
}

pub(crate) fn recover_chain(
    chain: &Chain,
    genesis: &Genesis,
    history: &HistoryStore,
    state_store: &StateStore,
) -> anyhow::Result<RecoveredChain> {
    let state = recover_final_state(chain, genesis, history, state_store)?;
    let end_height = state.header.height + 1;
    let mut final_headers = Vec::new();
    for height in end_height.saturating_sub(FINAL_HEADER_COUNT as u64)..end_height {
        final_headers.extend(history.read_header(height)?.map(Arc::new));
    }
    Ok(RecoveredChain {
        state,
        final_headers,
        candidate_ids: history.list_candidate_ids()?,
    })
}

/// Returns the state after the last block in `history`. Empty stores are started from `genesis`.
pub fn recover_final_state(
    chain: &Chain,
    genesis: &Genesis,
    history: &HistoryStore,
    state_store: &StateStore,
) -> anyhow::Result<ChainState> {
    resume_installation(history, state_store)?;
    let state = match state_store.load_checkpoint()? {
        Some((header, state)) => restore_checkpoint(history, header, state)?,
        None => store_genesis(chain, genesis, state_store, |block| {
            if history.get_final_height()?.is_none() {
                history.append_final(&[FinalBlock {
                    block: block.clone(),
                    certificate: None,
                }])?;
            }
            Ok(())
        })?,
    };
    if let Err(fault) = history.reclaim_disk_space(state.header.height) {
        warn!(%fault, "cannot free disk space by pruning");
    }
    let final_height = history.get_final_height()?.unwrap_or_default();
    info!(
        checkpoint_height = state.header.height,
        final_height, "replaying the block log"
    );
    let heights = state.header.height + 1..=final_height;
    let mut applier = FinalBlockApplier::new(chain.clone(), state_store.clone(), state);
    for height in heights {
        let stored = (history.read_block(height)?)
            .ok_or_else(|| LocalFault::Corruption(format!("the block log lacks block {height}")))?;
        applier.apply_stored_block(&stored.block)?;
        applier.store_state(&applier.get_head().clone())?;
    }
    // Producers that restart together have the same head, but not the same checkpoint.
    chain.prepare_contracts(applier.get_head())?;
    Ok(applier.get_head().clone())
}

/// Joins the stored `state` of the block `header` with its recent history.
pub(crate) fn restore_checkpoint(
    history: &HistoryStore,
    header: SignedHeader,
    state: State,
) -> Result<ChainState, LocalFault> {
    if history
        .read_header(header.height)?
        .is_none_or(|stored| stored.id() != header.id())
    {
        return Err(LocalFault::Corruption(format!(
            "the block log lacks block {} of the state checkpoint",
            header.height
        )));
    }
    let (seeds, ids) = history.read_recent_history(&header)?;
    let recent_history = RecentHistory::restore(&header, seeds, ids.into_iter())?;
    ChainState::restore(header, state, recent_history)
}
