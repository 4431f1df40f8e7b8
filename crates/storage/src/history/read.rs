//! Reads of final blocks and transactions. Every byte returned has passed its checksum.

use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use meterchain_types::{
    Block, BlockHeader, Certificate, FinalBlock, Hash, LocalFault, MAX_LIFETIME_SLOTS,
    SEED_HISTORY_LENGTH, SignedHeader, TransactionId,
};

use super::HistoryStore;
use super::block_index::{BlockRow, Posting};
use super::catalog::HistoryStart;
use super::error::{self, HistoryError};
use super::pack::{Pack, PackIndex};
use super::record::RecordFile;
use super::segment::{Segment, read_final_bytes};
use super::stored_transaction::StoredTransaction;
use super::verified_indexes::IndexSearch;

impl HistoryStore {
    /// Returns the height of the last final block, or `None` if the store is empty.
    pub fn get_final_height(&self) -> Result<Option<u64>, LocalFault> {
        Ok(self.get_catalog().get_heights().next_back())
    }

    /// Returns the height from which this handle reads every block, or `None` if the store is empty.
    pub fn get_first_height(&self) -> Result<Option<u64>, LocalFault> {
        Ok(self.get_start_for_slot(0).map(|start| start.height))
    }

    /// Returns the final block at `height`, or `None` if it is not stored.
    pub fn read_block(&self, height: u64) -> Result<Option<FinalBlock>, LocalFault> {
        Ok(self.find_block(height)?)
    }

    /// Returns the canonical encoding of what [`Self::read_block`] returns. A block in the log is
    /// not decoded.
    pub fn read_encoded_block(&self, height: u64) -> Result<Option<Bytes>, LocalFault> {
        let bytes = match self.read_from_log(height, read_final_bytes)? {
            None => self.read_pack(height, |pack| pack.read_encoded_block(height))?,
            bytes => bytes,
        };
        Ok(bytes.map(Bytes::from))
    }

    /// Returns the header at `height`, or `None` if it is not stored.
    pub fn read_header(&self, height: u64) -> Result<Option<SignedHeader>, LocalFault> {
        Ok(self.find_header(height)?)
    }

    /// Returns the ids in the block at `height`, in block order, or `None` if it is not stored.
    pub fn read_transaction_ids(
        &self,
        height: u64,
    ) -> Result<Option<Vec<TransactionId>>, LocalFault> {
        Ok(self.read_ids(height, 0)?.map(|(_, ids)| ids))
    }

    /// Returns the number of transactions in the block at `height` without decoding them, or `None`
    /// if it is not stored.
    pub fn count_transactions(&self, height: u64) -> Result<Option<usize>, LocalFault> {
        let read_count = |log: &RecordFile, row: &BlockRow| {
            let range = row.header_length..row.header_length + size_of::<u32>() as u32;
            Ok(log.read_value::<u32>(row.block, range)? as usize)
        };
        match self.read_from_log(height, read_count)? {
            None => Ok(self.read_pack(height, |pack| pack.count_entries(height))?),
            count => Ok(count),
        }
    }

    /// Returns whether the block at `height` is stored with a certificate.
    pub fn has_certificate(&self, height: u64) -> Result<bool, LocalFault> {
        // `None` is encoded as one byte.
        let is_certified = |row: &BlockRow| row.certificate_end - row.certificate_start > 1;
        let result = match self.read_from_log(height, |_, row| Ok(is_certified(row)))? {
            None => self.read_pack(height, |pack| Ok(pack.read_header(height)?.1.is_some()))?,
            result => result,
        };
        Ok(result == Some(true))
    }

    /// Returns the seeds of `heights`, or fails if one is unknown. The store knows the seeds of its
    /// blocks and of up to [`SEED_HISTORY_LENGTH`] blocks before its log.
    pub fn read_seeds(&self, heights: RangeInclusive<u64>) -> Result<Vec<Hash>, LocalFault> {
        let Range { start, end } = *heights.start()..heights.end().saturating_add(1);
        let later_seeds = self.read_catalog(|catalog| {
            catalog.read_seeds(start.max(catalog.get_first_seed_height())..end)
        })?;
        let mut seeds = Vec::new();
        for height in start..end - later_seeds.len() as u64 {
            let seed = self.read_pack(height, |pack| pack.read_seed(height))?;
            seeds.push(seed.ok_or(HistoryError::HeightUnavailable { height })?);
        }
        seeds.extend(later_seeds);
        Ok(seeds)
    }

    /// Returns the `seeds_hash` at `height`, which is known from one block before the oldest seed.
    pub fn read_seeds_hash(&self, height: u64) -> Result<Option<Hash>, LocalFault> {
        let catalog = self.get_catalog();
        // A detached block can be damaged, or of another branch.
        if height < catalog.get_local_heights().start
            && let hash @ Some(_) = catalog.compute_base_seeds_hash(height)
        {
            return Ok(hash);
        }
        Ok(self.find_header(height)?.map(|header| header.seeds_hash))
    }

    /// Returns the readable seeds, ending with that of the stored block `header`, and the sorted
    /// ids of the transactions up to that block whose `expiry_slot` is at least its slot.
    pub fn read_recent_history(
        &self,
        header: &BlockHeader,
    ) -> Result<(Vec<Hash>, Vec<TransactionId>), LocalFault> {
        let (catalog, height) = (self.get_catalog(), header.height);
        let heights = catalog.get_local_heights();
        let lifetime_start = header.slot.saturating_sub(MAX_LIFETIME_SLOTS);
        // After pruning, the stored blocks must reach one transaction lifetime back.
        let is_complete = catalog.base.transaction_ids.is_some()
            || (catalog.get_local_start()).is_some_and(|start| start.covers_slot(lifetime_start));
        if !is_complete || !heights.contains(&height) {
            return Err(HistoryError::HeightUnavailable { height }.into());
        }
        let seeds = self.read_seeds((height + 1).saturating_sub(SEED_HISTORY_LENGTH)..=height)?;
        let mut ids = catalog.base.transaction_ids.clone().unwrap_or_default();
        for height in (heights.start..=height).rev() {
            let block = self.read_ids(height, header.slot)?;
            let (slot, block_ids) = block.ok_or(HistoryError::HeightUnavailable { height })?;
            ids.extend(block_ids);
            if slot <= lifetime_start {
                break;
            }
        }
        ids.retain(|id| id.expiry_slot() >= header.slot);
        ids.sort_unstable();
        ids.dedup();
        Ok((seeds, ids))
    }

    /// Returns the final transaction with the id `id`, if a stored block holds it.
    pub fn find_transaction(
        &self,
        id: &TransactionId,
    ) -> Result<Option<StoredTransaction>, LocalFault> {
        match self.search_lifetime(id) {
            // The lifetime can continue after the lost blocks, where only a match is conclusive.
            Err(fault @ LocalFault::LostBlocks { next_height }) => {
                let heights = next_height..self.get_catalog().get_heights().start;
                let find_ordinals = |pack: &Pack| pack.find_ordinals(PackIndex::Ids, &id.0);
                let stored = self.find_packed_transaction(id, heights, find_ordinals)?;
                stored.ok_or(fault).map(Some)
            }
            result => result,
        }
    }

    fn search_lifetime(&self, id: &TransactionId) -> Result<Option<StoredTransaction>, LocalFault> {
        let (stored, log_start) = self.read_catalog(|catalog| {
            let detached = catalog.detached.list_segments().map(|(segment, _)| segment);
            for segment in catalog.segments.iter().rev().chain(detached) {
                for posting in segment.find_by_id(id)? {
                    let stored = read_transaction(segment, &posting)?;
                    if stored.entry.transaction.id() == *id {
                        return Ok((Some(stored), None));
                    }
                }
            }
            Ok((None, catalog.get_log_start()))
        })?;
        let lifetime_start = id.expiry_slot().saturating_sub(MAX_LIFETIME_SLOTS);
        if stored.is_none()
            && let stored @ Some(_) = self.search_detached_packs(id, lifetime_start)?
        {
            return Ok(stored);
        }
        match (log_start, self.get_start_for_slot(lifetime_start)) {
            (Some(log_start), Some(start)) if !log_start.covers_slot(lifetime_start) => {
                let height =
                    self.find_pack_by_slot(start.height..log_start.height, lifetime_start)?;
                let heights = height..log_start.height;
                // A match is verified by its block, so only an absence needs verified indexes.
                let find_ordinals = |pack: &Pack| pack.find_ordinals(PackIndex::Ids, &id.0);
                let stored = self.find_packed_transaction(id, heights.clone(), find_ordinals)?;
                if stored.is_some() || !self.is_only_in_archive(height) {
                    return Ok(stored);
                }
                Ok(self.find_packed_transaction(id, heights, |pack| {
                    IndexSearch::new(self, pack, None).find_ordinals(PackIndex::Ids, &id.0)
                })?)
            }
            _ => Ok(stored),
        }
    }

    fn search_detached_packs(
        &self,
        id: &TransactionId,
        lifetime_start: u64,
    ) -> error::Result<Option<StoredTransaction>> {
        let (catalog, local) = (self.get_catalog(), self.without_archive());
        let mut next_start = catalog.get_local_start();
        for packs in catalog.detached.ranges.iter().rev() {
            if next_start.is_some_and(|start| start.covers_slot(lifetime_start)) {
                break;
            }
            let (Range { start, end }, slot) = (packs.heights.clone(), packs.first_slot);
            next_start = Some(HistoryStart {
                height: start,
                slot,
            });
            if slot <= id.expiry_slot() {
                let heights = local.find_pack_by_slot(start..end, lifetime_start)?..end;
                let find_ordinals = |pack: &Pack| pack.find_ordinals(PackIndex::Ids, &id.0);
                let stored = local.find_packed_transaction(id, heights, find_ordinals)?;
                if stored.is_some() {
                    return Ok(stored);
                }
            }
        }
        Ok(None)
    }

    /// Returns whether no block that could hold a transaction with `expiry_slot` precedes the
    /// stored history. It must hold before and after [`Self::find_transaction`], because the start moves both ways.
    pub fn covers_lifetime(&self, expiry_slot: u64) -> Result<bool, LocalFault> {
        let lifetime_start = expiry_slot.saturating_sub(MAX_LIFETIME_SLOTS);
        let start = self.get_start_for_slot(lifetime_start);
        Ok(start.is_some_and(|start| start.covers_slot(lifetime_start)))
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

    /// Returns the start of the local history if that covers `slot`, and else the earliest start
    /// that this handle reads.
    pub(super) fn get_start_for_slot(&self, slot: u64) -> Option<HistoryStart> {
        let local = self.get_catalog().get_local_start()?;
        let archived = (self.get_archive_link().filter(|_| !local.covers_slot(slot)))
            .map(|link| link.get_start());
        Some(archived.map_or(local, |archived| archived.min(local)))
    }

    pub(super) fn find_header(&self, height: u64) -> error::Result<Option<SignedHeader>> {
        match self.read_catalog(|catalog| catalog.read_header(height))? {
            None => self.read_pack(height, |pack| Ok(pack.read_header(height)?.0)),
            header => Ok(header),
        }
    }

    pub(super) fn find_block(&self, height: u64) -> error::Result<Option<FinalBlock>> {
        match self.read_logged_block(height)? {
            None => self.read_pack(height, |pack| pack.read_block(height)),
            block => Ok(block),
        }
    }

    pub(super) fn read_logged_block(&self, height: u64) -> error::Result<Option<FinalBlock>> {
        self.read_catalog(|catalog| catalog.read_block(height))
    }

    /// Returns the block's slot, and its ids unless all of them expire before `min_expiry_slot`.
    fn read_ids(
        &self,
        height: u64,
        min_expiry_slot: u64,
    ) -> error::Result<Option<(u64, Vec<TransactionId>)>> {
        let logged = self.read_from_log(height, |log, row| {
            if row.max_expiry_slot < min_expiry_slot {
                return Ok((row.slot, Vec::new()));
            }
            let block: Block = log.read_value(row.block, 0..row.block.payload_length)?;
            let ids = block.entries.iter().map(|entry| entry.transaction.id());
            Ok((row.slot, ids.collect()))
        })?;
        match logged {
            None => self.read_pack(height, |pack| pack.read_ids(height, min_expiry_slot)),
            logged => Ok(logged),
        }
    }

    /// Searches the packs of `heights` up to the transaction's expiry.
    fn find_packed_transaction(
        &self,
        id: &TransactionId,
        mut heights: Range<u64>,
        find_ordinals: impl Fn(&Pack) -> error::Result<Option<Vec<u32>>>,
    ) -> error::Result<Option<StoredTransaction>> {
        while !heights.is_empty() {
            let mut end_height = self.get_pack_heights(heights.start).end;
            let result = self.read_pack(heights.start, |pack| {
                end_height = pack.header.heights.end;
                for ordinal in find_ordinals(pack)?.into_iter().flatten() {
                    let (_, stored) = pack.read_transaction(ordinal)?;
                    if stored.entry.transaction.id() == *id {
                        return Ok((Some(stored), true));
                    }
                }
                Ok((None, pack.header.last_slot >= id.expiry_slot()))
            })?;
            if let Some((stored, true)) = result {
                return Ok(stored);
            }
            heights.start = end_height;
        }
        Ok(None)
    }

    pub(super) fn read_from_log<T>(
        &self,
        height: u64,
        read: impl FnOnce(&RecordFile, &BlockRow) -> error::Result<T>,
    ) -> error::Result<Option<T>> {
        self.read_catalog(|catalog| {
            catalog
                .locate_block(height)?
                .map(|(log, row)| read(&log, &row))
                .transpose()
        })
    }
}

fn read_transaction(segment: &Segment, posting: &Posting) -> error::Result<StoredTransaction> {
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
