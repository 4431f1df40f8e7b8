//! A final block with the indexes and the JSON that all requests and streams share.
//!
//! Each part is built at its first use, so a node without such clients never builds it.

use std::sync::{Arc, OnceLock};

use ahash::HashMap;
use meterchain_models::ReceiptDetail;
use meterchain_storage::BlockTotals;
use meterchain_types::{Block, BlockEntry, LocalFault, TransactionId};

use crate::payload::append_json;
use crate::queries::postings::{FilterField, Postings};
use crate::queries::receipts::{FinalEntry, ReceiptDecoder, summarize_block};

/// A longer receipt is encoded for each subscriber, so that the cache stays near the block's size.
const MAX_CACHED_RECEIPT_BYTES: usize = 2 << 10;
/// The memory of an entry beyond its variable-length fields, with its share of the indexes.
const ENTRY_OVERHEAD_BYTES: usize = 1 << 10;
const MAX_INLINE_ENTRY_BYTES: usize = 8 << 10;

type ReceiptTexts = Box<[OnceLock<Box<[u8]>>]>;

pub struct IndexedBlock {
    pub block: Block,
    byte_count: OnceLock<usize>,
    indexes_by_id: OnceLock<HashMap<TransactionId, usize>>,
    postings: [OnceLock<Arc<Postings>>; FilterField::ALL.len()],
    summary_text: OnceLock<Vec<u8>>,
    full_receipts: OnceLock<ReceiptTexts>,
    brief_receipts: OnceLock<ReceiptTexts>,
}

impl IndexedBlock {
    pub fn new(block: Block) -> Self {
        Self {
            block,
            byte_count: OnceLock::new(),
            indexes_by_id: OnceLock::new(),
            postings: Default::default(),
            summary_text: OnceLock::new(),
            full_receipts: OnceLock::new(),
            brief_receipts: OnceLock::new(),
        }
    }

    pub fn estimate_bytes(&self) -> usize {
        let sizes = self.block.entries.iter().map(estimate_entry_bytes);
        *(self.byte_count).get_or_init(|| sizes.sum::<usize>() + ENTRY_OVERHEAD_BYTES)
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

    pub fn get_or_build_postings(
        &self,
        field: FilterField,
        build: impl FnOnce() -> Result<Arc<Postings>, LocalFault>,
    ) -> Result<&Postings, LocalFault> {
        let cell = &self.postings[field as usize];
        if let Some(postings) = cell.get() {
            return Ok(postings);
        }
        let postings = build()?;
        Ok(cell.get_or_init(|| postings))
    }

    /// Returns the JSON object of the block without `transactions`.
    pub fn get_summary_text(&self) -> &[u8] {
        self.summary_text.get_or_init(|| {
            let (mut text, mut totals) = (Vec::new(), BlockTotals::default());
            (self.block.entries.iter()).for_each(|entry| totals.add_receipt(&entry.receipt));
            append_json(&mut text, &summarize_block(&self.block.header, totals));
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
}

/// Returns whether the receipt is decoded on the read threads, whose time and memory are shared fairly.
pub fn is_large_receipt(entry: &BlockEntry, detail: ReceiptDetail) -> bool {
    detail == ReceiptDetail::Full && estimate_entry_bytes(entry) > MAX_INLINE_ENTRY_BYTES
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
    let call_bytes: usize = (receipt.calls.iter())
        .map(|receipt| ENTRY_OVERHEAD_BYTES + receipt.call.args.len())
        .sum();
    2 * transaction.args.len()
        + call_bytes
        + receipt.return_value.len()
        + size_of_val(&receipt.inputs[..])
        + event_bytes
        + ENTRY_OVERHEAD_BYTES
}
