//! Rebuilds the final state at startup from the last checkpoint and the block log.

use std::collections::BTreeSet;
use std::sync::Arc;

use meterchain_chain::{BlockError, Chain, ChainState, RecentHistory};
use meterchain_platform::report_progress;
use meterchain_state::State;
use meterchain_storage::snapshot::resume_installation;
use meterchain_storage::{HistoryStore, StateStore};
use meterchain_types::{FinalBlock, Genesis, Hash, LocalFault, SignedHeader};
use tracing::{info, warn};

use crate::maintenance::limit_unstored_bytes;

/// How many final headers stay known, for a consensus engine that asks about them late.
pub(crate) const FINAL_HEADER_COUNT: usize = 32;

/// A long replay checkpoints at this interval, which lets it resume.
const CHECKPOINT_BLOCK_COUNT: u64 = 256;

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
    let mut state = match state_store.load_checkpoint()? {
        Some((header, state)) => restore_checkpoint(history, header, state)?,
        None => {
            let (block, state) = chain.create_genesis(genesis, state_store.get_empty_state())?;
            if history.get_final_height()?.is_none() {
                history.append_final(&[FinalBlock {
                    block,
                    certificate: None,
                }])?;
            }
            state_store.finalize(&state.header, &state.state);
            state_store.checkpoint()?;
            state
        }
    };
    if let Err(fault) = history.reclaim_disk_space(state.header.height) {
        warn!(%fault, "cannot free disk space by pruning");
    }
    chain.prepare_contracts(&state)?;
    let final_height = history.get_final_height()?.unwrap_or_default();
    info!(
        checkpoint_height = state.header.height,
        final_height, "replaying the block log"
    );
    for height in state.header.height + 1..=final_height {
        state = replay_stored_block(chain, history, &state, height)?;
        state_store.finalize(&state.header, &state.state);
        limit_unstored_bytes(state_store)?;
        report_progress();
        if height % CHECKPOINT_BLOCK_COUNT == 0 {
            state_store.checkpoint()?;
        }
    }
    Ok(state)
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

fn replay_stored_block(
    chain: &Chain,
    history: &HistoryStore,
    parent: &ChainState,
    height: u64,
) -> Result<ChainState, LocalFault> {
    let stored = history
        .read_block(height)?
        .ok_or_else(|| LocalFault::Corruption(format!("the block log lacks block {height}")))?;
    // The signatures were verified before the block was stored.
    chain
        .replay_block(parent, &stored.block, false)
        .map_err(|error| match error {
            BlockError::Fault(fault) => fault,
            BlockError::Invalid(error) => {
                LocalFault::Corruption(format!("stored block {height} does not replay: {error}"))
            }
        })
}
