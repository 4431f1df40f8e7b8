//! Stores a snapshot as it is verified, and installs it atomically.
//!
//! The state is staged first. Replacing the history is the commit point, and a restart completes
//! an installation that was interrupted after it.

use bytes::Bytes;
use meterchain_state::State;
use meterchain_types::{FinalBlock, Hash, LocalFault, TransactionId};

use super::{ImportError, Manifest, SnapshotVerifier};
use crate::{HistoryStore, StateImport, StateStore};

/// An import in progress. Dropping it leaves the node's state and history unchanged.
pub struct SnapshotImport {
    verifier: SnapshotVerifier,
    state: StateImport,
    /// See [`Self::store_calls_in`].
    call_store: Option<HistoryStore>,
}

/// A complete, verified snapshot that is not in use yet.
pub struct StagedSnapshot(Box<SnapshotImport>);

impl SnapshotImport {
    /// Starts an import with a `verifier` that has seen no part. A store has one import at a time.
    pub fn begin(verifier: SnapshotVerifier, state_store: &StateStore) -> Result<Self, LocalFault> {
        Ok(Self {
            state: state_store.begin_import(verifier.manifest.header().get_rules()?.commitment)?,
            verifier,
            call_store: None,
        })
    }

    /// Makes the import store the calls of the state's digests in the `history` of a stopped node as they
    /// arrive, since they can exceed the memory.
    pub fn store_calls_in(mut self, history: &HistoryStore) -> Self {
        self.call_store = Some(history.clone());
        self
    }

    /// Verifies and stores the next part.
    pub fn import_part(&mut self, part: &Bytes) -> Result<(), ImportError> {
        self.state.add_records(&self.verifier.verify_part(part)?)?;
        if let Some(history) = &self.call_store {
            (self.verifier.calls.drain(..))
                .try_for_each(|calls| history.store_kept_calls(&calls))?;
        }
        Ok(())
    }

    /// Makes the imported state durable.
    pub fn finish(mut self) -> Result<StagedSnapshot, ImportError> {
        self.verifier.check_complete()?;
        self.state.stage(self.verifier.manifest.header().clone())?;
        Ok(StagedSnapshot(Box::new(self)))
    }
}

impl StagedSnapshot {
    /// Returns the snapshot's block.
    pub fn block(&self) -> &FinalBlock {
        &self.0.verifier.manifest.block
    }

    /// Replaces only the contents of `state_store`, for a replay outside a node. Returns the state
    /// with the seeds and the transaction ids of the recent history.
    pub fn install_state(
        self,
        state_store: &StateStore,
    ) -> Result<(State, Vec<Hash>, Vec<TransactionId>), LocalFault> {
        let verifier = self.0.verifier;
        let state = state_store.activate_import(verifier.manifest.header().id())?;
        Ok((state, verifier.seeds, verifier.transaction_ids))
    }

    /// Replaces the contents of both stores. The block must be above the final height.
    pub fn install(
        self,
        history: &HistoryStore,
        state_store: &StateStore,
    ) -> Result<State, LocalFault> {
        let verifier = self.0.verifier;
        let block = &verifier.manifest.block;
        let headers = verifier.history.ancestors;
        let ancestors = std::iter::zip(headers.iter().cloned(), verifier.ancestor_ids);
        history.store_snapshot_ancestors(ancestors.collect())?;
        history.install_snapshot(
            block,
            verifier.seeds_anchor,
            verifier.seeds,
            verifier.transaction_ids,
            verifier.history.boundaries,
        )?;
        history.compare_with_ancestors(&headers)?;
        let state = state_store.activate_import(block.block.id())?;
        history.keep_owed_calls(&state)?;
        Ok(state)
    }
}

/// Completes an installation that a crash interrupted after its commit point, or else discards it.
/// Call it before reading the checkpoint.
pub fn resume_installation(
    history: &HistoryStore,
    state_store: &StateStore,
) -> Result<(), LocalFault> {
    let Some(staged) = state_store.get_staged_header() else {
        return Ok(());
    };
    let is_final = history
        .read_header(staged.height)?
        .is_some_and(|header| header.id() == staged.id());
    let is_newer = state_store
        .load_checkpoint()?
        .is_none_or(|(header, _)| header.height < staged.height);
    if is_final && is_newer {
        state_store.activate_import(staged.id()).map(drop)
    } else {
        state_store.discard_staged_state()
    }
}

/// Loads only the state of a snapshot into a scratch store, for inspection. The state is checked
/// against the manifest's header, but nothing proves that header final.
pub fn import_state(
    manifest: &Manifest,
    mut read_part: impl FnMut(usize) -> Result<Bytes, LocalFault>,
    state_store: &StateStore,
) -> Result<State, ImportError> {
    manifest.verify_subtrees()?;
    let mut import = state_store.begin_import(manifest.get_commitment()?)?;
    for index in 0..manifest.subtrees.len() {
        import.add_records(&manifest.verify_state_part(index, &read_part(index)?)?)?;
    }
    import.stage(manifest.header().clone())?;
    Ok(state_store.activate_import(manifest.header().id())?)
}
