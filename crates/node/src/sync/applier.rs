//! Replays final blocks one after another: at start-up, in an import and in `verify`.

use anyhow::{Context, ensure};
use meterchain_chain::{BlockError, Chain, ChainState};
use meterchain_crypto::verify_header;
use meterchain_platform::report_progress;
use meterchain_storage::StateStore;
use meterchain_types::{Block, FinalBlock, LocalFault};

use crate::maintenance::limit_unstored_bytes;

/// The transactions between two checkpoints, which let an interrupted replay resume.
const CHECKPOINT_ENTRY_COUNT: usize = 500_000;
/// An empty block takes as long as this many transactions.
const ENTRIES_PER_BLOCK: usize = 32;

/// Advances a state by final blocks, in bounded memory.
pub struct FinalBlockApplier {
    chain: Chain,
    store: StateStore,
    head: ChainState,
    /// The work since the last checkpoint, in transactions.
    entry_count: usize,
}

impl FinalBlockApplier {
    /// Starts from `head`, a state of `store`.
    pub fn new(chain: Chain, store: StateStore, head: ChainState) -> Self {
        Self {
            chain,
            store,
            head,
            entry_count: 0,
        }
    }

    /// Returns the state after the last applied block.
    pub fn get_head(&self) -> &ChainState {
        &self.head
    }

    /// Checks every rule for the next block, and its certificate if it has one.
    pub fn apply_block(
        &mut self,
        FinalBlock { block, certificate }: &FinalBlock,
        checks_signatures: bool,
    ) -> anyhow::Result<()> {
        let mut verify_block = || {
            ensure!(
                certificate.is_some() || block.header.next_epoch.is_none(),
                "it ends epoch {} without a certificate of that epoch",
                block.header.epoch
            );
            let (chain_id, epoch) = (self.chain.id(), &self.head.epoch);
            verify_header(&chain_id, epoch, &block.header, certificate.as_ref())?;
            Ok(self.replay_block(block, checks_signatures)?)
        };
        verify_block().with_context(|| format!("block {} does not verify", block.header.height))
    }

    /// Applies the next block of this node's own log, which it verified before it stored it.
    pub(crate) fn apply_stored_block(&mut self, block: &Block) -> Result<(), LocalFault> {
        let height = block.header.height;
        self.replay_block(block, false)
            .map_err(|error| match error {
                BlockError::Fault(fault) => fault,
                BlockError::Invalid(error) => LocalFault::Corruption(format!(
                    "stored block {height} does not replay: {error}"
                )),
            })
    }

    fn replay_block(&mut self, block: &Block, checks_signatures: bool) -> Result<(), BlockError> {
        self.head = (self.chain).replay_block(&self.head, block, checks_signatures)?;
        self.entry_count += block.entries.len() + ENTRIES_PER_BLOCK;
        report_progress();
        Ok(())
    }

    /// Returns whether the next [`Self::store_state`] writes a checkpoint.
    pub fn is_checkpoint_due(&self) -> bool {
        self.entry_count >= CHECKPOINT_ENTRY_COUNT
    }

    /// Gives the store `state`, the head or an ancestor. A node must have stored its block.
    pub fn store_state(&mut self, state: &ChainState) -> Result<(), LocalFault> {
        self.store.finalize(&state.header, &state.state);
        if self.is_checkpoint_due() {
            self.write_checkpoint()?;
            tracing::info!(height = state.header.height, "replayed final blocks");
        }
        limit_unstored_bytes(&self.store)
    }

    /// Makes the last stored state durable.
    pub fn write_checkpoint(&mut self) -> Result<(), LocalFault> {
        self.entry_count = 0;
        self.store.checkpoint().map(drop)
    }
}
