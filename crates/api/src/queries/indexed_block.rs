//! A final block with the indexes and the JSON that all requests and streams share.
//!
//! Each part is built at its first use, so a node without such clients never builds it.

use std::sync::{Arc, OnceLock};

use ahash::HashMap;
use meterchain_models::ReceiptDetail;
use meterchain_storage::BlockTotals;
use meterchain_types::{
    Block, BlockEntry, Certificate, Event, FinalBlock, LocalFault, Name, ReceiptTree, Rules,
    TransactionId,
};

use crate::link::ProvenBlock;
use crate::payload::append_json;
use crate::queries::event_topics::EventTopics;
use crate::queries::postings::{FilterField, Postings};
use crate::queries::receipts::{FinalEntry, ReceiptDecoder, summarize_block};

/// A longer receipt is encoded for each subscriber, so that the cache stays near the block's size.
const MAX_CACHED_RECEIPT_BYTES: usize = 2 << 10;
/// The memory of an entry beyond its variable-length fields, with its share of the indexes.
const ENTRY_OVERHEAD_BYTES: usize = 1 << 10;
const MAX_INLINE_ENTRY_BYTES: usize = 8 << 10;

/// What a subscription gets of one receipt.
#[derive(Clone)]
pub enum ReceiptForm {
    Detail(ReceiptDetail),
    /// The brief form with the events at these indexes.
    Events(Vec<usize>),
}

type ReceiptTexts = Box<[OnceLock<Box<[u8]>>]>;

pub struct IndexedBlock {
    /// On a gateway it has only some of the entries.
    pub block: Block,
    /// On a gateway: the index of each entry in the whole block.
    positions: Option<Box<[u32]>>,
    certificate: OnceLock<Certificate>,
    totals: OnceLock<BlockTotals>,
    has_system_call: OnceLock<bool>,
    receipt_tree: OnceLock<ReceiptTree>,
    byte_count: OnceLock<usize>,
    indexes_by_id: OnceLock<HashMap<TransactionId, usize>>,
    postings: [OnceLock<Arc<Postings>>; FilterField::ALL.len()],
    pub event_topics: EventTopics,
    summary_text: OnceLock<Vec<u8>>,
    full_receipts: OnceLock<ReceiptTexts>,
    brief_receipts: OnceLock<ReceiptTexts>,
}

impl IndexedBlock {
    pub fn from_final(block: &FinalBlock) -> Self {
        Self {
            certificate: (block.certificate.clone()).map_or_else(OnceLock::new, OnceLock::from),
            ..Self::new(block.block.clone())
        }
    }

    /// Returns a gateway's part of a block.
    pub fn from_part(proven: &ProvenBlock) -> Self {
        let totals = BlockTotals {
            transaction_count: proven.proof.entry_count.into(),
            charged_us: proven.totals.charged_us,
        };
        Self {
            positions: Some(proven.proof.indexes[..].into()),
            totals: totals.into(),
            has_system_call: proven.totals.has_system_call.into(),
            ..Self::new(proven.block.clone())
        }
    }

    fn new(block: Block) -> Self {
        Self {
            block,
            positions: None,
            certificate: OnceLock::new(),
            totals: OnceLock::new(),
            has_system_call: OnceLock::new(),
            receipt_tree: OnceLock::new(),
            byte_count: OnceLock::new(),
            indexes_by_id: OnceLock::new(),
            postings: Default::default(),
            event_topics: EventTopics::default(),
            summary_text: OnceLock::new(),
            full_receipts: OnceLock::new(),
            brief_receipts: OnceLock::new(),
        }
    }

    pub fn estimate_bytes(&self) -> usize {
        let sizes = self.block.entries.iter().map(estimate_entry_bytes);
        *(self.byte_count).get_or_init(|| sizes.sum::<usize>() + ENTRY_OVERHEAD_BYTES)
    }

    pub fn is_partial(&self) -> bool {
        self.positions.is_some()
    }

    /// Returns the index in the whole block of the entry at `index`. Two parts agree on it.
    pub fn get_position(&self, index: usize) -> usize {
        (self.positions.as_ref()).map_or(index, |positions| positions[index] as usize)
    }

    /// Returns the index of the first entry at or after `position`.
    pub fn find_position(&self, position: usize) -> usize {
        (self.positions.as_ref()).map_or(position, |positions| {
            positions.partition_point(|other| (*other as usize) < position)
        })
    }

    pub fn get_certificate(&self) -> Option<&Certificate> {
        self.certificate.get()
    }

    /// Takes the certificate of another copy of this block.
    pub fn merge_certificate(&self, other: &Self) {
        if let Some(certificate) = other.get_certificate() {
            self.certificate.get_or_init(|| certificate.clone());
        }
    }

    pub fn get_totals(&self) -> BlockTotals {
        *self.totals.get_or_init(|| {
            let mut totals = BlockTotals::default();
            (self.block.entries.iter()).for_each(|entry| totals.add_receipt(&entry.receipt));
            totals
        })
    }

    pub fn has_system_call(&self) -> bool {
        let is_system_call = |entry: &BlockEntry| entry.transaction.contract == Name::SYSTEM;
        *(self.has_system_call).get_or_init(|| self.block.entries.iter().any(is_system_call))
    }

    pub fn has_receipt_tree(&self) -> bool {
        self.receipt_tree.get().is_some()
    }

    pub fn get_receipt_tree(&self, rules: &Rules) -> &ReceiptTree {
        (self.receipt_tree).get_or_init(|| ReceiptTree::build(rules, &self.block.entries))
    }

    pub fn find_entry(&self, id: &TransactionId) -> Option<FinalEntry<'_>> {
        let entry = &self.block.entries[self.find_index(id)?];
        Some(FinalEntry::new(&self.block, entry))
    }

    pub fn find_index(&self, id: &TransactionId) -> Option<usize> {
        let entries = &self.block.entries;
        let indexes_by_id = (self.indexes_by_id).get_or_init(|| {
            entries
                .iter()
                .map(|entry| entry.transaction.id())
                .zip(0..)
                .collect()
        });
        indexes_by_id.get(id).copied()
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
            let (mut text, totals) = (Vec::new(), self.get_totals());
            append_json(&mut text, &summarize_block(&self.block.header, totals));
            text
        })
    }

    /// Appends the JSON of the receipt at `index` to `output`.
    pub fn append_receipt(
        &self,
        output: &mut Vec<u8>,
        index: usize,
        form: &ReceiptForm,
        decoder: &mut ReceiptDecoder<'_>,
    ) {
        let entries = &self.block.entries;
        let entry = FinalEntry::new(&self.block, &entries[index]);
        let detail = match form {
            ReceiptForm::Detail(detail) => *detail,
            ReceiptForm::Events(indexes) => {
                return append_json(output, &decoder.select_events(entry, indexes));
            }
        };
        let texts = match detail {
            ReceiptDetail::Full => &self.full_receipts,
            _ => &self.brief_receipts,
        };
        let text = &texts.get_or_init(|| entries.iter().map(|_| OnceLock::new()).collect())[index];
        if let Some(text) = text.get() {
            return output.extend_from_slice(text);
        }
        let start = output.len();
        append_json(output, &decoder.select_block_receipt(entry, detail));
        if output.len() - start <= MAX_CACHED_RECEIPT_BYTES {
            text.get_or_init(|| output[start..].into());
        }
    }
}

impl ReceiptForm {
    /// See [`is_large_receipt`].
    pub fn is_large(&self, entry: &BlockEntry) -> bool {
        match self {
            Self::Detail(detail) => is_large_receipt(entry, *detail),
            Self::Events(indexes) => {
                let events = indexes.iter().map(|index| &entry.receipt.events[*index]);
                estimate_event_bytes(events) > MAX_INLINE_ENTRY_BYTES
            }
        }
    }
}

fn estimate_event_bytes<'a>(events: impl Iterator<Item = &'a Event>) -> usize {
    events
        .map(|event| size_of_val(event) + event.data.len())
        .sum()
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
    let event_bytes = estimate_event_bytes(receipt.events.iter());
    let call_bytes: usize = (receipt.calls.iter())
        .map(|receipt| ENTRY_OVERHEAD_BYTES + receipt.call.args.len())
        .sum();
    let leading_bytes: usize = (transaction.options.leading_calls.iter())
        .map(|call| ENTRY_OVERHEAD_BYTES + 2 * call.args.len())
        .chain(
            receipt
                .leading_results
                .iter()
                .map(|result| result.return_value.len()),
        )
        .sum();
    2 * transaction.args.len()
        + leading_bytes
        + call_bytes
        + receipt.return_value.len()
        + size_of_val(&receipt.inputs[..])
        + event_bytes
        + ENTRY_OVERHEAD_BYTES
}
