//! Index lookups in one segment, whether its index is in memory or in a file.

use std::ops::Range;
use std::sync::Arc;

use meterchain_types::{MAX_LIFETIME_SLOTS, Name, TransactionId};
use parking_lot::{MappedRwLockReadGuard, RwLock, RwLockReadGuard};

use super::block_index::{BlockIndex, BlockRow, Posting, Table, compute_key};
use super::error::Result;
use super::index_file::{IndexFile, Summary};
use super::log::{FinalizedBlock, LogHeader, SegmentLog, get_log_name};
use super::record::RecordFile;
use crate::file_system::FileSystem;

struct Index {
    summary: Summary,
    /// Empty once `file` is set.
    blocks: Vec<BlockIndex>,
    file: Option<IndexFile>,
}

/// The final blocks of one log file.
pub(super) struct Segment {
    pub number: u64,
    file_system: Arc<dyn FileSystem>,
    index: RwLock<Index>,
}

impl Segment {
    /// Indexes `blocks`, which are all final blocks of `log`, in memory.
    pub fn from_log(
        file_system: &Arc<dyn FileSystem>,
        log: &SegmentLog,
        blocks: Vec<FinalizedBlock>,
    ) -> Self {
        let first_height = log.header.first_height;
        let summary = Summary {
            heights: first_height..first_height,
            min_expiry_slot: u64::MAX,
            ..Summary::default()
        };
        let index = RwLock::new(Index {
            summary,
            blocks: Vec::new(),
            file: None,
        });
        let segment = Self {
            number: log.number,
            file_system: file_system.clone(),
            index,
        };
        segment.extend(log, blocks);
        segment
    }

    /// Opens a sealed segment without reading its log.
    pub fn from_index_file(file_system: &Arc<dyn FileSystem>, number: u64) -> Result<Self> {
        let (file, summary) = IndexFile::open(&**file_system, number)?;
        let index = RwLock::new(Index {
            summary,
            blocks: Vec::new(),
            file: Some(file),
        });
        Ok(Self {
            number,
            file_system: file_system.clone(),
            index,
        })
    }

    /// Makes `blocks`, which are durable in `log`, visible to readers.
    pub fn extend(&self, log: &SegmentLog, blocks: Vec<FinalizedBlock>) {
        let Index {
            summary,
            blocks: indexed_blocks,
            ..
        } = &mut *self.index.write();
        summary.heights.end = log.next_height;
        summary.log_bytes = log.length;
        for FinalizedBlock { index, boundary } in blocks {
            summary.first_slot.get_or_insert(index.row.slot);
            summary.min_expiry_slot = summary.min_expiry_slot.min(index.row.min_expiry_slot);
            summary.max_expiry_slot = summary.max_expiry_slot.max(index.row.max_expiry_slot);
            summary
                .boundaries
                .extend(boundary.map(|boundary| *boundary));
            indexed_blocks.push(index);
        }
    }

    /// Moves the index of this sealed segment from memory to its file.
    pub fn flush_index(&self) -> Result<()> {
        let file = match &*self.index.read() {
            Index { file: Some(_), .. } => return Ok(()),
            Index {
                summary, blocks, ..
            } => IndexFile::create(&*self.file_system, self.number, summary, blocks)?,
        };
        let mut index = self.index.write();
        index.file = Some(file);
        index.blocks = Vec::new();
        Ok(())
    }

    pub fn get_summary(&self) -> MappedRwLockReadGuard<'_, Summary> {
        RwLockReadGuard::map(self.index.read(), |index| &index.summary)
    }

    pub fn get_heights(&self) -> Range<u64> {
        self.get_summary().heights.clone()
    }

    /// Returns the size of the log and the index file.
    pub fn get_stored_bytes(&self) -> u64 {
        let index = self.index.read();
        index.summary.log_bytes + index.file.map_or(0, |file| file.get_length())
    }

    /// Opens the log file and checks its format version.
    pub fn open_log(&self) -> Result<RecordFile> {
        let file = RecordFile::open(&*self.file_system, &get_log_name(self.number))?;
        // A segment without an index file was scanned, and its header may be overwritten meanwhile.
        if self.index.read().file.is_some() {
            file.read_file_header::<LogHeader>()?;
        }
        Ok(file)
    }

    /// Returns the rows of those `heights` that are in this segment.
    pub fn read_rows(&self, heights: Range<u64>) -> Result<Vec<BlockRow>> {
        let stored = self.get_heights();
        let get_index =
            |height: u64| (height.clamp(stored.start, stored.end) - stored.start) as usize;
        let indices = get_index(heights.start)..get_index(heights.end);
        if indices.is_empty() {
            return Ok(Vec::new());
        }
        self.query_index(
            |file| file.read_rows(&*self.file_system, indices.clone()),
            |blocks| {
                blocks[indices.clone()]
                    .iter()
                    .map(|block| block.row)
                    .collect()
            },
        )
    }

    /// Runs `read` on the index of the block at `height`, if that is still in memory.
    pub fn read_block_index<T>(
        &self,
        height: u64,
        read: impl FnOnce(&BlockIndex) -> T,
    ) -> Option<T> {
        let index = self.index.read();
        let block_index = height.checked_sub(index.summary.heights.start)?;
        index.blocks.get(block_index as usize).map(read)
    }

    /// Returns the entries that may have the id `id`.
    pub fn find_by_id(&self, id: &TransactionId) -> Result<Vec<Posting>> {
        let (key, expiry_slot) = (compute_key(&id.0), id.expiry_slot());
        let Summary {
            min_expiry_slot,
            max_expiry_slot,
            ..
        } = *self.get_summary();
        if !(min_expiry_slot..=max_expiry_slot).contains(&expiry_slot) {
            return Ok(Vec::new());
        }
        self.query_index(
            |file| file.read_postings(&*self.file_system, Table::ById, key),
            |blocks| {
                let first_slot = expiry_slot.saturating_sub(MAX_LIFETIME_SLOTS);
                let in_lifetime = blocks
                    .iter()
                    .enumerate()
                    .skip(blocks.partition_point(|block| block.row.slot < first_slot))
                    .take_while(|(_, block)| block.row.slot <= expiry_slot)
                    .filter(|(_, block)| {
                        (block.row.min_expiry_slot..=block.row.max_expiry_slot)
                            .contains(&expiry_slot)
                    });
                scan_blocks(in_lifetime, Table::ById, key)
            },
        )
    }

    /// Returns the entries that may have the sender `sender`, in log order.
    pub fn find_by_sender(&self, sender: &Name) -> Result<Vec<Posting>> {
        let key = compute_key(sender.as_bytes());
        self.query_index(
            |file| file.read_postings(&*self.file_system, Table::BySender, key),
            |blocks| scan_blocks(blocks.iter().enumerate(), Table::BySender, key),
        )
    }

    /// Runs one of the two queries. A damaged index file is rebuilt from the log.
    fn query_index<T>(
        &self,
        query_file: impl FnOnce(&IndexFile) -> Result<T>,
        query_memory: impl FnOnce(&[BlockIndex]) -> T,
    ) -> Result<T> {
        let file = match &*self.index.read() {
            Index {
                file: Some(file), ..
            } => *file,
            Index { blocks, .. } => return Ok(query_memory(blocks)),
        };
        match query_file(&file) {
            Err(error) if error.is_corruption() => {
                tracing::warn!(segment = self.number, "rebuilding a damaged history index");
                let (log, blocks) = SegmentLog::scan(&*self.file_system, self.number)?;
                let index = Self::from_log(&self.file_system, &log, blocks)
                    .index
                    .into_inner();
                if index.summary.heights != self.get_heights() {
                    return Err(error);
                }
                let output = query_memory(&index.blocks);
                *self.index.write() = index;
                Ok(output)
            }
            result => result,
        }
    }
}

fn scan_blocks<'a>(
    blocks: impl Iterator<Item = (usize, &'a BlockIndex)>,
    table: Table,
    key: u32,
) -> Vec<Posting> {
    blocks
        // `contains` is vectorized, and most blocks have no match.
        .filter(|(_, block)| block.get_keys(table).contains(&key))
        .flat_map(|(block_index, block)| block.iter_postings(table, block_index))
        .filter(|posting| posting.key == key)
        .collect()
}

pub(super) fn read_final_bytes(log: &RecordFile, row: &BlockRow) -> Result<Vec<u8>> {
    let mut bytes = log.read_payload(row.block)?;
    let certificate =
        log.read_range(row.finalization, row.certificate_start..row.certificate_end)?;
    bytes.reserve_exact(certificate.len());
    bytes.extend(certificate);
    Ok(bytes)
}
