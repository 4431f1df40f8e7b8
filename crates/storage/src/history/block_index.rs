//! The index data of one block, derived from its log record.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use meterchain_types::{Block, Hash, SignedTransaction, encode, encode_into, get_encoded_length};

use super::record::RecordLocation;
use super::totals::BlockTotals;

const TYPICAL_ENTRY_BYTES: usize = 288;
const PREFETCH_LENGTH: usize = 64;

/// The two ways to look up a transaction.
#[derive(Clone, Copy)]
pub(super) enum Table {
    ById,
    BySender,
}

/// Returns the index key of a transaction id or a sender name. Keys can collide, so readers
/// compare the entry that they find.
pub(super) fn compute_key(bytes: &[u8]) -> u32 {
    crc32fast::hash(bytes)
}

/// Where a final block is in its segment. The encoding has a fixed size.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct BlockRow {
    pub slot: u64,
    pub seed: Hash,
    pub min_expiry_slot: u64,
    pub max_expiry_slot: u64,
    pub block: RecordLocation,
    pub header_length: u32,
    /// The record that holds the block's encoded `Option<Certificate>`.
    pub finalization: RecordLocation,
    pub certificate_start: u32,
    pub certificate_end: u32,
}

impl BlockRow {
    pub const ENCODED_BYTES: u32 = 92;
}

/// Where a transaction's block entry is in its segment. The encoding has a fixed size.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct Posting {
    pub key: u32,
    /// The block's height minus the segment's first height.
    pub block_index: u32,
    /// The entry's bytes within the encoded block.
    pub range: Range<u32>,
}

impl Posting {
    pub const ENCODED_BYTES: u32 = 16;
}

/// A block's index in memory: 12 to 16 bytes for each transaction.
pub(super) struct BlockIndex {
    pub row: BlockRow,
    id_keys: Vec<u32>,
    sender_keys: Vec<u32>,
    /// The start of each entry within the encoded block, then the end of the last.
    entry_offsets: Vec<u32>,
    /// The indexes of the entries that have a sponsor or an event. No other can have a tag.
    tagged_indexes: Vec<u32>,
    pub totals: BlockTotals,
}

impl BlockIndex {
    /// Returns the encoding of `block` and its index, from one pass over the entries. The block's
    /// finalization fills the locations.
    pub fn encode_block(block: &Block) -> (Vec<u8>, Self) {
        let header_length = get_encoded_length(&block.header) as u32;
        let entry_count = block.entries.len();
        let mut index = Self {
            row: BlockRow {
                slot: block.header.slot,
                seed: block.header.seed(),
                min_expiry_slot: u64::MAX,
                max_expiry_slot: 0,
                block: RecordLocation::default(),
                header_length,
                finalization: RecordLocation::default(),
                certificate_start: 0,
                certificate_end: 0,
            },
            id_keys: Vec::with_capacity(entry_count),
            sender_keys: Vec::with_capacity(entry_count),
            entry_offsets: Vec::with_capacity(entry_count + 1),
            tagged_indexes: Vec::new(),
            totals: BlockTotals::default(),
        };
        let mut payload = encode(&(&block.header, entry_count as u32));
        payload.reserve(entry_count * TYPICAL_ENTRY_BYTES);
        let groups = block.entries.chunks(PREFETCH_LENGTH).inspect(|group| {
            SignedTransaction::prefetch_all(group.iter().map(|entry| &entry.transaction))
        });
        for entry in groups.flatten() {
            let transaction = &entry.transaction;
            index.row.min_expiry_slot = index.row.min_expiry_slot.min(transaction.expiry_slot);
            index.row.max_expiry_slot = index.row.max_expiry_slot.max(transaction.expiry_slot);
            if transaction.options.sponsor.is_some() || !entry.receipt.events.is_empty() {
                index.tagged_indexes.push(index.id_keys.len() as u32);
            }
            index.totals.add_receipt(&entry.receipt);
            index.id_keys.push(compute_key(&transaction.id().0));
            index
                .sender_keys
                .push(compute_key(transaction.sender.as_bytes()));
            index.entry_offsets.push(payload.len() as u32);
            encode_into(entry, &mut payload);
        }
        index.entry_offsets.push(payload.len() as u32);
        debug_assert!(
            payload == encode(block),
            "a block is encoded as header, entry count, entries"
        );
        (payload, index)
    }

    /// Returns the bytes within the encoded block of each entry that can have a tag.
    pub fn list_tagged_entries(&self) -> Vec<Range<u32>> {
        let get_range = |index: usize| self.entry_offsets[index]..self.entry_offsets[index + 1];
        Vec::from_iter(
            self.tagged_indexes
                .iter()
                .map(|index| get_range(*index as usize)),
        )
    }

    pub fn get_keys(&self, table: Table) -> &[u32] {
        match table {
            Table::ById => &self.id_keys,
            Table::BySender => &self.sender_keys,
        }
    }

    /// Returns one posting for each entry, in block order.
    pub fn iter_postings(&self, table: Table, block_index: usize) -> impl Iterator<Item = Posting> {
        self.get_keys(table)
            .iter()
            .zip(self.entry_offsets.windows(2))
            .map(move |(key, offsets)| Posting {
                key: *key,
                block_index: block_index as u32,
                range: offsets[0]..offsets[1],
            })
    }
}
