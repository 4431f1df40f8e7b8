//! A final block with the indexes and the JSON that all requests and streams share.
//!
//! Each part is built at its first use, so a node without such clients never builds it.

use std::sync::OnceLock;

use ahash::HashMap;
use meterchain_models::ReceiptDetail;
use meterchain_types::{Block, BlockEntry, Name, TransactionId};
use smallvec::SmallVec;

use crate::payload::append_json;
use crate::receipts::{FinalEntry, ReceiptDecoder, describe_block};

/// A longer receipt is encoded for each subscriber, so that the cache stays near the block's size.
const MAX_CACHED_RECEIPT_BYTES: usize = 2 << 10;
/// The memory of an entry beyond its variable-length fields, with its share of the indexes.
const ENTRY_OVERHEAD_BYTES: usize = 1 << 10;

/// Selects the transactions that match every field that is set.
#[derive(Clone, Copy)]
pub struct TransactionFilter {
    pub sender: Option<Name>,
    /// The called contract, or one that emitted an event. With `event`, the emitting contract.
    pub contract: Option<Name>,
    pub action: Option<Name>,
    pub event: Option<Name>,
}

impl TransactionFilter {
    fn matches_entry(
        &self,
        BlockEntry {
            transaction,
            receipt,
        }: &BlockEntry,
    ) -> bool {
        let matches =
            |expected: Option<Name>, actual: Name| expected.is_none_or(|name| name == actual);
        let matches_call = self.event.is_none() && matches(self.contract, transaction.contract);
        matches(self.sender, transaction.sender)
            && matches(self.action, transaction.action)
            && (matches_call
                || receipt.events.iter().any(|event| {
                    matches(self.contract, event.contract) && matches(self.event, event.name)
                }))
    }

    fn list_fields(&self) -> [Option<Name>; 4] {
        [self.sender, self.contract, self.action, self.event]
    }
}

/// The ascending indexes of the entries that have each name in one field of a filter.
type Postings = HashMap<Name, SmallVec<[u32; 4]>>;
type ReceiptTexts = Box<[OnceLock<Box<[u8]>>]>;

pub struct IndexedBlock {
    pub block: Block,
    indexes_by_id: OnceLock<HashMap<TransactionId, usize>>,
    /// In the order of [`TransactionFilter::list_fields`].
    postings: [OnceLock<Postings>; 4],
    summary_text: OnceLock<Vec<u8>>,
    full_receipts: OnceLock<ReceiptTexts>,
    brief_receipts: OnceLock<ReceiptTexts>,
}

impl IndexedBlock {
    pub fn new(block: Block) -> Self {
        Self {
            block,
            indexes_by_id: OnceLock::new(),
            postings: Default::default(),
            summary_text: OnceLock::new(),
            full_receipts: OnceLock::new(),
            brief_receipts: OnceLock::new(),
        }
    }

    pub fn estimate_bytes(&self) -> usize {
        self.block
            .entries
            .iter()
            .map(estimate_entry_bytes)
            .sum::<usize>()
            + ENTRY_OVERHEAD_BYTES
    }

    pub fn find_entry(&self, id: &TransactionId) -> Option<FinalEntry<'_>> {
        let entries = &self.block.entries;
        let indexes_by_id = (self.indexes_by_id).get_or_init(|| {
            entries
                .iter()
                .map(|entry| entry.transaction.id())
                .zip(0..)
                .collect()
        });
        Some(FinalEntry::new(
            &self.block,
            &entries[*indexes_by_id.get(id)?],
        ))
    }

    /// Returns the first index from `start_index` on whose entry matches `filter`.
    pub fn find_match(&self, filter: &TransactionFilter, start_index: usize) -> Option<usize> {
        let entries = &self.block.entries;
        let candidates = (filter.list_fields().into_iter().enumerate())
            .filter_map(|(field_index, name)| Some(self.get_postings(field_index, &name?)))
            .min_by_key(|indexes| indexes.len());
        let Some(candidates) = candidates else {
            return (start_index < entries.len()).then_some(start_index);
        };
        let skipped_count = candidates.partition_point(|index| (*index as usize) < start_index);
        (candidates[skipped_count..]
            .iter()
            .map(|index| *index as usize))
        .find(|index| filter.matches_entry(&entries[*index]))
    }

    /// Returns the JSON object of the block without `transactions`.
    pub fn get_summary_text(&self) -> &[u8] {
        self.summary_text.get_or_init(|| {
            let mut text = Vec::new();
            append_json(&mut text, &describe_block(&self.block, None));
            text
        })
    }

    /// Appends the JSON of the receipt at `index` to `output`.
    pub fn append_receipt(
        &self,
        output: &mut Vec<u8>,
        index: usize,
        detail: ReceiptDetail,
        decoder: &mut ReceiptDecoder<'_>,
    ) {
        let entries = &self.block.entries;
        let texts = match detail {
            ReceiptDetail::Full => &self.full_receipts,
            _ => &self.brief_receipts,
        };
        let text = &texts.get_or_init(|| entries.iter().map(|_| OnceLock::new()).collect())[index];
        if let Some(text) = text.get() {
            return output.extend_from_slice(text);
        }
        let (start, entry) = (output.len(), FinalEntry::new(&self.block, &entries[index]));
        append_json(output, &decoder.select_block_receipt(entry, detail));
        if output.len() - start <= MAX_CACHED_RECEIPT_BYTES {
            text.get_or_init(|| output[start..].into());
        }
    }

    fn get_postings(&self, field_index: usize, name: &Name) -> &[u32] {
        let postings = self.postings[field_index].get_or_init(|| {
            let mut postings = Postings::default();
            for (
                BlockEntry {
                    transaction,
                    receipt,
                },
                index,
            ) in self.block.entries.iter().zip(0..)
            {
                let call = [
                    Some(transaction.sender),
                    Some(transaction.contract),
                    Some(transaction.action),
                    None,
                ];
                let events = (receipt.events.iter())
                    .map(|event| [None, Some(event.contract), None, Some(event.name)]);
                for name in events.chain([call]).filter_map(|names| names[field_index]) {
                    let indexes = postings.entry(name).or_default();
                    if indexes.last() != Some(&index) {
                        indexes.push(index);
                    }
                }
            }
            postings
        });
        postings.get(name).map_or(&[], |indexes| indexes)
    }
}

/// Returns the memory of an entry, with its share of the indexes and the cached JSON.
pub fn estimate_entry_bytes(
    BlockEntry {
        transaction,
        receipt,
    }: &BlockEntry,
) -> usize {
    let event_bytes: usize = (receipt.events.iter())
        .map(|event| size_of_val(event) + event.data.len())
        .sum();
    2 * transaction.args.len()
        + receipt.return_value.len()
        + size_of_val(&receipt.inputs[..])
        + event_bytes
        + ENTRY_OVERHEAD_BYTES
}
