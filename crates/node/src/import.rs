//! Verifies final blocks and snapshots from outside the network, and stores them in a stopped node.

use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use meterchain_chain::{Chain, ChainState};
use meterchain_crypto::verify_header;
use meterchain_platform::WorkerPool;
use meterchain_storage::{HistoryStore, StateStore};
use meterchain_types::{FinalBlock, Genesis, SignedHeader, get_encoded_length};

use crate::maintenance::limit_unstored_bytes;
use crate::recovery::recover_final_state;

const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(10);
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

/// Checks every rule for `block`, and its certificate if it has one.
pub fn apply_final_block(
    chain: &Chain,
    parent: &ChainState,
    FinalBlock { block, certificate }: &FinalBlock,
    checks_signatures: bool,
) -> anyhow::Result<ChainState> {
    ensure!(
        certificate.is_some() || block.header.next_epoch.is_none(),
        "it ends epoch {} without a certificate of that epoch",
        block.header.epoch
    );
    verify_header(
        &chain.id(),
        &parent.epoch,
        &block.header,
        certificate.as_ref(),
    )?;
    Ok(chain.replay_block(parent, block, checks_signatures)?)
}

/// Replays blocks, and stores each only after it has verified a certificate that covers it.
pub struct BlockImporter {
    chain: Chain,
    history: HistoryStore,
    state_store: StateStore,
    head: ChainState,
    /// The last block with a certificate, and the number of blocks in `batch` up to it.
    certified: (ChainState, usize),
    batch: Vec<FinalBlock>,
    batch_bytes: usize,
    checkpointed_at: Instant,
}

impl BlockImporter {
    /// Recovers the final state of the stores.
    pub fn new(
        chain: Chain,
        genesis: &Genesis,
        history: HistoryStore,
        state_store: StateStore,
    ) -> anyhow::Result<Self> {
        let head = recover_final_state(&chain, genesis, &history, &state_store)?;
        Ok(Self {
            chain,
            history,
            state_store,
            certified: (head.clone(), 0),
            head,
            batch: Vec::new(),
            batch_bytes: 0,
            checkpointed_at: Instant::now(),
        })
    }

    /// Returns the height of the last replayed block, which may still lack a certificate.
    pub fn get_height(&self) -> u64 {
        self.head.header.height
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
        self.head = apply_final_block(&self.chain, &self.head, &block, true)
            .with_context(|| format!("block {height} does not verify"))?;
        if block.certificate.is_some() {
            self.certified = (self.head.clone(), self.batch.len() + 1);
        }
        self.batch_bytes += get_encoded_length(&block);
        self.batch.push(block);
        let is_due = self.checkpointed_at.elapsed() >= CHECKPOINT_INTERVAL;
        if self.is_certified() && (is_due || self.batch_bytes >= BATCH_BYTES) {
            self.store_certified_blocks()?;
            if is_due {
                self.write_checkpoint()?;
                tracing::info!("imported up to height {height}");
            }
        }
        Ok(())
    }

    /// Stores the certified blocks with a checkpoint, and returns the last of them.
    pub fn finish(mut self) -> anyhow::Result<SignedHeader> {
        self.store_certified_blocks()?;
        self.write_checkpoint()?;
        Ok(SignedHeader::clone(&self.certified.0.header))
    }

    /// Syncs the blocks that a certificate covers.
    pub fn store_certified_blocks(&mut self) -> anyhow::Result<()> {
        let (state, block_count) = &mut self.certified;
        if *block_count > 0 {
            self.history.append_final(&self.batch[..*block_count])?;
            self.batch.drain(..std::mem::take(block_count));
            self.batch_bytes = 0;
            self.state_store.finalize(&state.header, &state.state);
            limit_unstored_bytes(&self.state_store)?;
        }
        Ok(())
    }

    /// Also packs and archives, so that a long import needs no more disk than a running node.
    fn write_checkpoint(&mut self) -> anyhow::Result<()> {
        self.state_store.checkpoint()?;
        while self.history.pack_blocks()? {}
        self.history.maintain(self.certified.0.header.height)?;
        while (self.history.archive_pack())
            .inspect_err(|error| tracing::warn!(%error, "cannot archive blocks"))
            .unwrap_or(false)
        {}
        self.checkpointed_at = Instant::now();
        Ok(())
    }
}
