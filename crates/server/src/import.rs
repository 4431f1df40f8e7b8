//! Verifies final blocks and snapshots from outside the network, and stores them in a stopped node.

use anyhow::ensure;
use meterchain_chain::{Chain, ChainState};
use meterchain_node::{FinalBlockApplier, recover_final_state};
use meterchain_platform::WorkerPool;
use meterchain_storage::{BlockInserter, HistoryStore, StateStore, TrustAnchor};
use meterchain_types::{FinalBlock, Genesis, Hash, SignedHeader, get_encoded_length};

use crate::archive::is_signed;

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
    earlier_blocks: EarlierBlocks,
}

/// Fills the gaps below the final height. No state precedes those blocks, so they are not replayed.
struct EarlierBlocks {
    anchor: TrustAnchor,
    inserter: BlockInserter,
    /// The missing blocks since the last certificate.
    uncertified_blocks: Vec<FinalBlock>,
    last_id: Option<Hash>,
    inserted_count: u64,
}

impl EarlierBlocks {
    fn import_block(&mut self, history: &HistoryStore, block: FinalBlock) -> anyhow::Result<()> {
        let (header, is_certified) = (block.block.header.clone(), block.certificate.is_some());
        let (height, stored) = (header.height, history.read_header(header.height)?);
        ensure!(
            stored
                .as_ref()
                .is_none_or(|stored| stored.id() == header.id()),
            "the node has a different block at height {height}"
        );
        ensure!(
            self.last_id.replace(header.id()) == Some(header.parent_id)
                || self.uncertified_blocks.is_empty(),
            "block {height} is not the child of the preceding block"
        );
        let is_stored = stored.is_some();
        if is_stored {
            history.confirm_block(&header)?;
        }
        if !is_stored && history.has_room_for_earlier_blocks() {
            // Nobody signs the genesis block, so only its child proves it.
            let is_signed = match height {
                0 => !is_certified,
                _ => is_signed(history, &self.anchor, &header, block.certificate.as_ref()),
            };
            ensure!(
                is_signed
                    && (is_certified || header.next_epoch.is_none() || height == 0)
                    && !history.get_lineage().excludes_header(&header)
                    && block.block.has_matching_body(),
                "block {height} does not verify"
            );
            self.uncertified_blocks.push(block);
        } else if !is_stored {
            self.uncertified_blocks.clear();
        }
        if is_certified || is_stored {
            for block in self.uncertified_blocks.drain(..) {
                self.inserted_count += u64::from(self.inserter.insert_block(&block, None)?);
            }
        }
        Ok(())
    }
}

impl BlockImporter {
    /// Recovers the final state of the stores.
    pub fn new(
        chain: Chain,
        genesis: &Genesis,
        history: HistoryStore,
        state_store: StateStore,
    ) -> anyhow::Result<Self> {
        let anchor = TrustAnchor::new(chain.id(), genesis);
        let chain = chain.with_lineage(history.get_lineage());
        let head = recover_final_state(&chain, genesis, &history, &state_store)?;
        Ok(Self {
            certified: (head.clone(), 0),
            applier: FinalBlockApplier::new(chain, state_store, head),
            earlier_blocks: EarlierBlocks {
                anchor,
                inserter: BlockInserter::new(&history),
                uncertified_blocks: Vec::new(),
                last_id: None,
                inserted_count: 0,
            },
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
        self.certified.1 == self.batch.len() && self.earlier_blocks.uncertified_blocks.is_empty()
    }

    /// Returns how many blocks have filled gaps below the final height.
    pub fn count_earlier_blocks(&self) -> u64 {
        self.earlier_blocks.inserted_count
    }

    /// Replays the next block, adds an earlier one that the node lacks, or skips one that it has.
    pub fn import_block(&mut self, block: FinalBlock) -> anyhow::Result<()> {
        let (height, next_height) = (block.block.header.height, self.get_height() + 1);
        if height < next_height {
            self.store_replayed_blocks()?;
            return self.earlier_blocks.import_block(&self.history, block);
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
        self.history.join_earlier_blocks(None)?;
        self.maintain_history()?;
        Ok(SignedHeader::clone(&self.certified.0.header))
    }

    /// Syncs the blocks that a certificate covers.
    pub fn store_certified_blocks(&mut self) -> anyhow::Result<()> {
        self.earlier_blocks.inserter.commit_pack()?;
        self.store_replayed_blocks()
    }

    fn store_replayed_blocks(&mut self) -> anyhow::Result<()> {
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
        self.history.keep_owed_calls(&self.certified.0.state)?;
        self.history.maintain(self.certified.0.header.height)?;
        while (self.history.archive_pack())
            .inspect_err(|error| tracing::warn!(%error, "cannot archive blocks"))
            .unwrap_or(false)
        {}
        Ok(())
    }
}
