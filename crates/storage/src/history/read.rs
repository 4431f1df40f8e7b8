//! Reads of final blocks and transactions. Every byte returned has passed its checksum.

use std::ops::RangeInclusive;

use bytes::Bytes;
use meterchain_types::{
    Block, BlockEntry, BlockHeader, Certificate, FinalBlock, Hash, LocalFault, SEED_HISTORY_LENGTH,
    SignedHeader, TransactionId,
};

use super::HistoryStore;
use super::block_index::{BlockRow, Posting};
use super::error::{self, HistoryError};
use super::record::RecordFile;
use super::segment::Segment;

/// A final transaction with its receipt and its position in the chain.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredTransaction {
    /// The height of its block.
    pub height: u64,
    /// The slot of its block.
    pub slot: u64,
    /// The transaction and its receipt.
    pub entry: BlockEntry,
}

impl HistoryStore {
    /// Returns the height of the last final block, or `None` if the store is empty.
    pub fn get_final_height(&self) -> Result<Option<u64>, LocalFault> {
        Ok(self.get_catalog().get_heights().next_back())
    }

    /// Returns the height of the oldest stored block, or `None` if the store is empty.
    pub fn get_first_height(&self) -> Result<Option<u64>, LocalFault> {
        Ok(self.get_catalog().get_heights().next())
    }

    /// Returns the final block at `height`, or `None` if it is not stored.
    pub fn read_block(&self, height: u64) -> Result<Option<FinalBlock>, LocalFault> {
        self.read_at_height(height, |log, row| {
            log.decode_value(row.block.offset, &read_final_bytes(log, row)?)
        })
    }

    /// Returns the canonical encoding of what [`Self::read_block`] returns, without decoding it.
    pub fn read_encoded_block(&self, height: u64) -> Result<Option<Bytes>, LocalFault> {
        self.read_at_height(height, |log, row| {
            read_final_bytes(log, row).map(Bytes::from)
        })
    }

    /// Returns the header at `height`, or `None` if it is not stored.
    pub fn read_header(&self, height: u64) -> Result<Option<SignedHeader>, LocalFault> {
        self.read_catalog(|catalog| catalog.read_header(height))
    }

    /// Returns the ids in the block at `height`, in block order, or `None` if it is not stored.
    pub fn read_transaction_ids(
        &self,
        height: u64,
    ) -> Result<Option<Vec<TransactionId>>, LocalFault> {
        self.read_at_height(height, read_ids)
    }

    /// Returns the seeds of `heights`, or fails if one is unknown. The store knows the seeds of its
    /// blocks and of up to [`SEED_HISTORY_LENGTH`] blocks before them.
    pub fn read_seeds(&self, heights: RangeInclusive<u64>) -> Result<Vec<Hash>, LocalFault> {
        self.read_catalog(|catalog| {
            catalog.read_seeds(*heights.start()..heights.end().saturating_add(1))
        })
    }

    /// Returns the `seeds_hash` at `height`, which is known from one block before the oldest seed.
    pub fn read_seeds_hash(&self, height: u64) -> Result<Option<Hash>, LocalFault> {
        self.read_catalog(|catalog| {
            if height >= catalog.get_heights().start {
                return Ok(catalog.read_header(height)?.map(|header| header.seeds_hash));
            }
            let seed_count = (height + 1).checked_sub(catalog.get_first_seed_height());
            Ok(seed_count.map(|seed_count| catalog.base.compute_seeds_hash(seed_count as usize)))
        })
    }

    /// Returns the readable seeds, ending with that of the stored block `header`, and the sorted
    /// ids of the transactions up to that block whose `expiry_slot` is at least its slot.
    pub fn read_recent_history(
        &self,
        header: &BlockHeader,
    ) -> Result<(Vec<Hash>, Vec<TransactionId>), LocalFault> {
        self.read_catalog(|catalog| {
            // After pruning, the stored blocks must reach one transaction lifetime back.
            let is_complete =
                catalog.base.transaction_ids.is_some() || catalog.covers_lifetime(header.slot);
            if !is_complete || !catalog.get_heights().contains(&header.height) {
                return Err(HistoryError::HeightUnavailable {
                    height: header.height,
                });
            }
            let end_height = header.height + 1;
            let seeds =
                catalog.read_seeds(end_height.saturating_sub(SEED_HISTORY_LENGTH)..end_height)?;
            let is_unexpired = |id: &TransactionId| id.expiry_slot() >= header.slot;
            let mut ids: Vec<_> = catalog
                .base
                .transaction_ids
                .iter()
                .flatten()
                .copied()
                .filter(is_unexpired)
                .collect();
            for segment in catalog
                .segments
                .iter()
                .filter(|segment| segment.get_summary().max_expiry_slot >= header.slot)
            {
                let log = segment.open_log()?;
                for row in segment
                    .read_rows(0..end_height)?
                    .iter()
                    .filter(|row| row.max_expiry_slot >= header.slot)
                {
                    ids.extend(read_ids(&log, row)?.into_iter().filter(is_unexpired));
                }
            }
            ids.sort_unstable();
            ids.dedup();
            Ok((seeds, ids))
        })
    }

    /// Returns the final transaction with the id `id`, if a stored block holds it.
    pub fn find_transaction(
        &self,
        id: &TransactionId,
    ) -> Result<Option<StoredTransaction>, LocalFault> {
        self.read_catalog(|catalog| {
            for segment in catalog.segments.iter().rev() {
                for posting in segment.find_by_id(id)? {
                    let stored = read_transaction(segment, &posting)?;
                    if stored.entry.transaction.id() == *id {
                        return Ok(Some(stored));
                    }
                }
            }
            Ok(None)
        })
    }

    /// Returns whether no block that could hold a transaction with `expiry_slot` precedes the
    /// stored history. Call it after [`Self::find_transaction`], because pruning runs concurrently.
    pub fn covers_lifetime(&self, expiry_slot: u64) -> Result<bool, LocalFault> {
        Ok(self.get_catalog().covers_lifetime(expiry_slot))
    }

    /// Returns the last header of every finished epoch since genesis, with its certificate.
    pub fn read_epoch_boundaries(&self) -> Result<Vec<(SignedHeader, Certificate)>, LocalFault> {
        let catalog = self.get_catalog();
        let mut boundaries = catalog.base.boundaries.clone();
        for segment in &catalog.segments {
            boundaries.extend_from_slice(&segment.get_summary().boundaries);
        }
        Ok(boundaries)
    }

    fn read_at_height<T>(
        &self,
        height: u64,
        read: impl FnOnce(&RecordFile, &BlockRow) -> error::Result<T>,
    ) -> Result<Option<T>, LocalFault> {
        self.read_catalog(|catalog| {
            catalog
                .locate_block(height)?
                .map(|(log, row)| read(&log, &row))
                .transpose()
        })
    }
}

fn read_final_bytes(log: &RecordFile, row: &BlockRow) -> error::Result<Vec<u8>> {
    let mut bytes = log.read_payload(row.block)?;
    let certificate =
        log.read_range(row.finalization, row.certificate_start..row.certificate_end)?;
    bytes.reserve_exact(certificate.len());
    bytes.extend(certificate);
    Ok(bytes)
}

fn read_ids(log: &RecordFile, row: &BlockRow) -> error::Result<Vec<TransactionId>> {
    let block: Block = log.read_value(row.block, 0..row.block.payload_length)?;
    Ok(block
        .entries
        .iter()
        .map(|entry| entry.transaction.id())
        .collect())
}

pub(super) fn read_transaction(
    segment: &Segment,
    posting: &Posting,
) -> error::Result<StoredTransaction> {
    let height = segment.get_heights().start + u64::from(posting.block_index);
    let row = segment
        .read_rows(height..height + 1)?
        .pop()
        .ok_or(HistoryError::HeightUnavailable { height })?;
    let entry = segment
        .open_log()?
        .read_value(row.block, posting.range.clone())?;
    Ok(StoredTransaction {
        height,
        slot: row.slot,
        entry,
    })
}
