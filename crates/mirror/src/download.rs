//! The first stage: downloads consecutive blocks, and encodes each under the ABIs of its slot.

use std::collections::BTreeMap;
use std::sync::Arc;

use anyhow::ensure;
use futures::{StreamExt, TryStreamExt, stream};
use meterchain_client::Prefetcher;
use meterchain_export::convert_receipts;
use meterchain_models::{BlockChanges, BlockReference};
use meterchain_types::Hash;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::spawn_blocking;

use crate::cells::Dialect;
use crate::cursor::Cursor;
use crate::encoder::{Encoder, HistoryTuples, RowWrite, RowWrites};
use crate::schema::{ContractSchema, Schema};
use crate::source::{BlockReceipts, Deployments, Source};

const PREFETCHED_BLOCK_COUNT: usize = 4;
/// The encoded blocks that wait for a transaction, and so the most that one has.
const MAX_QUEUED_BYTES: usize = 64 << 20;
/// What even an empty block counts for.
const BLOCK_OVERHEAD_BYTES: usize = 16 << 10;

pub struct EncodedBlock {
    pub reference: BlockReference,
    pub schema: Arc<Schema>,
    pub history: Vec<HistoryTuples>,
    /// `None` if no node has the block's changes any longer.
    pub writes: Option<RowWrites>,
}

impl EncodedBlock {
    fn count_bytes(&self) -> usize {
        let history = self.history.iter().flat_map(BTreeMap::values).map(Vec::len);
        let writes = self.writes.iter().flat_map(BTreeMap::values).flatten();
        let count_write = |write: &RowWrite| {
            size_of::<RowWrite>() + write.id.len() + write.tuple.as_ref().map_or(0, |t| t.len())
        };
        BLOCK_OVERHEAD_BYTES + history.chain(writes.map(count_write)).sum::<usize>()
    }
}

/// A block, and its share of [`MAX_QUEUED_BYTES`].
pub type QueuedBlock = (EncodedBlock, OwnedSemaphorePermit);

struct Downloader {
    source: Arc<Source>,
    dialect: Dialect,
    deployments: Deployments,
    schema: Arc<Schema>,
    last_id: Option<Hash>,
    room: Arc<Semaphore>,
    queue: mpsc::UnboundedSender<QueuedBlock>,
}

/// Queues the blocks after `cursor` until a request fails or `queue` closes. The cursor's own block
/// comes first, without rows, so that tables can be copied while the chain is halted.
pub async fn download_blocks(
    source: Arc<Source>,
    dialect: Dialect,
    cursor: Cursor,
    queue: mpsc::UnboundedSender<QueuedBlock>,
) -> anyhow::Result<()> {
    let mut downloader = Downloader {
        deployments: source.download_deployments().await?,
        source: source.clone(),
        dialect,
        schema: Arc::default(),
        last_id: cursor.block.map(|block| block.id),
        room: Arc::new(Semaphore::new(MAX_QUEUED_BYTES)),
        queue,
    };
    // A node that is behind the cursor can lack a deployment.
    if let Some(reference) = cursor.block
        && reference.height <= downloader.deployments.height
    {
        let block = EncodedBlock {
            reference,
            schema: downloader.select_schema(reference.slot).await?,
            history: Vec::new(),
            writes: Some(RowWrites::new()),
        };
        downloader.queue_block(block).await?;
    }
    let mut next_height = cursor.height + 1;
    while !downloader.queue.is_closed() {
        let heights = next_height..=next_height.max(source.client.get_min_height());
        next_height = heights.end() + 1;
        let prefetcher = Prefetcher::default();
        let mut downloads = stream::iter(heights)
            .map(|height| {
                // A task of its own progresses while earlier blocks are encoded.
                let mut task = tokio::task::JoinSet::new();
                task.spawn(prefetcher.limit_download(download_block(source.clone(), height)));
                async move { task.join_next().await.expect("the set has a task") }
            })
            .buffered(PREFETCHED_BLOCK_COUNT);
        while let Some((download, _permit)) = downloads.try_next().await? {
            let (height, receipts, changes) = download?;
            let block = downloader.encode_block(height, receipts, changes).await?;
            if !downloader.queue_block(block).await? {
                break;
            }
        }
    }
    Ok(())
}

async fn download_block(
    source: Arc<Source>,
    height: u64,
) -> anyhow::Result<(u64, BlockReceipts, Option<BlockChanges>)> {
    let changes = source.download_changes(height).await?;
    Ok((height, source.download_receipts(height).await?, changes))
}

impl Downloader {
    async fn encode_block(
        &mut self,
        height: u64,
        receipts: BlockReceipts,
        changes: Option<BlockChanges>,
    ) -> anyhow::Result<EncodedBlock> {
        let BlockReceipts {
            slot,
            id,
            parent_id,
            transactions,
        } = receipts;
        let last_id = self.last_id.replace(id).unwrap_or(parent_id);
        ensure!(
            last_id == parent_id,
            "block {height} has the parent {parent_id}, but the mirror has block {last_id}, and the nodes report no recovery; mirror this chain into an empty database"
        );
        let may_deploy = (changes.as_ref()).is_none_or(|changes| !changes.contracts.is_empty());
        match height.checked_sub(self.deployments.height) {
            None | Some(0) => {}
            Some(1) if !may_deploy => self.deployments.height = height,
            _ => self.deployments = self.source.download_deployments().await?,
        }
        let encoder = Encoder {
            dialect: self.dialect,
            schema: self.select_schema(slot).await?,
        };
        let row_encoder = encoder.clone();
        let writes = spawn_blocking(move || {
            (changes.map(|changes| row_encoder.encode_changes(&changes.rows, height))).transpose()
        });
        let history = convert_receipts(&self.source.client, &encoder, transactions).await;
        self.source.check_incarnation()?;
        Ok(EncodedBlock {
            reference: BlockReference { height, slot, id },
            history: history?,
            writes: writes.await??,
            schema: encoder.schema,
        })
    }

    /// Returns the previous schema, unless another deployment is active in `slot`.
    async fn select_schema(&mut self, slot: u64) -> anyhow::Result<Arc<Schema>> {
        let active = (self.deployments.by_contract.iter()).filter_map(|(name, versions)| {
            let version = (versions.iter()).rfind(|version| version.activation_slot <= slot)?;
            Some((*name, version.code_hash))
        });
        let active = Vec::from_iter(active);
        let previous = (self.schema.0.iter()).map(|(name, (code_hash, _))| (*name, *code_hash));
        if !previous.eq(active.iter().copied()) {
            let mut schema = Schema::default();
            for (name, code_hash) in active {
                let contract = match self.schema.0.get(&name) {
                    Some((previous_hash, contract)) if *previous_hash == code_hash => {
                        contract.clone()
                    }
                    _ => {
                        let abi = self.source.download_abi(name, slot).await?;
                        Arc::new(
                            (abi.map(|abi| ContractSchema::new(name, &abi))).unwrap_or_default(),
                        )
                    }
                };
                schema.0.insert(name, (code_hash, contract));
            }
            self.schema = schema.into();
        }
        Ok(self.schema.clone())
    }

    /// Returns false if the queue has closed.
    async fn queue_block(&self, block: EncodedBlock) -> anyhow::Result<bool> {
        let byte_count = block.count_bytes().min(MAX_QUEUED_BYTES).try_into()?;
        let permit = self.room.clone().acquire_many_owned(byte_count).await?;
        Ok(self.queue.send((block, permit)).is_ok())
    }
}
