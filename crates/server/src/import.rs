//! Verifies final blocks and snapshots from outside the network, and stores them in a stopped node.

use anyhow::ensure;
use meterchain_chain::{Chain, ChainState};
use meterchain_node::{FinalBlockApplier, recover_final_state};
use meterchain_platform::WorkerPool;
use meterchain_storage::{HistoryStore, StateStore};
use meterchain_types::{FinalBlock, Genesis, SignedHeader, get_encoded_length};

/// Imported blocks are synced once they reach this size.
const BATCH_BYTES: usize = 16 << 20;

/// Runs `function` on a thread with a stack of [`WorkerPool::STACK_BYTES`], outside any async runtime.
pub fn run_on_worker_stack<T: Send>(
    function: impl FnOnce() -> anyhow::Result<T> + Send,
) -> anyhow::Result<T> {
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new()
            .stack_size(WorkerPool::STACK_BYTES)
            .spawn_scoped(scope, function)?;
        thread
            .join()
            .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

/// Replays blocks, and stores each only after it has verified a certificate that covers it.
pub struct BlockImporter {
    applier: FinalBlockApplier,
    history: HistoryStore,
    /// The last block with a certificate, and the number of blocks in `batch` up to it.
    certified: (ChainState, usize),
    batch: Vec<FinalBlock>,
    batch_bytes: usize,
}

impl BlockImporter {
    /// Recovers the final state of the stores.
    pub fn new(
        chain: Chain,
        genesis: &Genesis,
        history: HistoryStore,
        state_store: StateStore,
    ) -> anyhow::Result<Self> {
        let chain = chain.with_lineage(history.get_lineage());
        let head = recover_final_state(&chain, genesis, &history, &state_store)?;
        Ok(Self {
            certified: (head.clone(), 0),
            applier: FinalBlockApplier::new(chain, state_store, head),
            history,
            batch: Vec::new(),
            batch_bytes: 0,
        })
    }

    /// Returns the height of the last replayed block, which may still lack a certificate.
    pub fn get_height(&self) -> u64 {
        self.applier.get_head().header.height
    }

    /// Returns whether a certificate covers every replayed block.
    pub fn is_certified(&self) -> bool {
        self.certified.1 == self.batch.len()
    }

    /// Replays the next block, or skips one that the node has already.
    pub fn import_block(&mut self, block: FinalBlock) -> anyhow::Result<()> {
        let (height, next_height) = (block.block.header.height, self.get_height() + 1);
        if height < next_height {
            self.store_certified_blocks()?;
            let stored = self.history.read_header(height)?;
            ensure!(
                stored.is_none_or(|stored| stored.id() == block.block.id()),
                "the node has a different block at height {height}"
            );
            return Ok(());
        }
        ensure!(
            height == next_height,
            "its next block has height {height}, but the node needs block {next_height}"
        );
        self.applier.apply_block(&block, true)?;
        if block.certificate.is_some() {
            self.certified = (self.applier.get_head().clone(), self.batch.len() + 1);
        }
        self.batch_bytes += get_encoded_length(&block);
        self.batch.push(block);
        let is_due = self.applier.is_checkpoint_due();
        if self.is_certified() && (is_due || self.batch_bytes >= BATCH_BYTES) {
            self.store_certified_blocks()?;
            if is_due {
                self.maintain_history()?;
            }
        }
        Ok(())
    }

    /// Stores the certified blocks with a checkpoint, and returns the last of them.
    pub fn finish(mut self) -> anyhow::Result<SignedHeader> {
        self.store_certified_blocks()?;
        self.applier.write_checkpoint()?;
        self.maintain_history()?;
        Ok(SignedHeader::clone(&self.certified.0.header))
    }

    /// Syncs the blocks that a certificate covers.
    pub fn store_certified_blocks(&mut self) -> anyhow::Result<()> {
        let (state, block_count) = &mut self.certified;
        if *block_count > 0 {
            self.history.append_final(&self.batch[..*block_count])?;
            self.batch.drain(..std::mem::take(block_count));
            self.batch_bytes = 0;
            self.applier.store_state(state)?;
        }
        Ok(())
    }

    /// Packs and archives after a checkpoint, so that a long import needs no more disk than a
    /// running node.
    fn maintain_history(&mut self) -> anyhow::Result<()> {
        while self.history.pack_blocks()? {}
        self.history.maintain(self.certified.0.header.height)?;
        while (self.history.archive_pack())
            .inspect_err(|error| tracing::warn!(%error, "cannot archive blocks"))
            .unwrap_or(false)
        {}
        Ok(())
    }
}
