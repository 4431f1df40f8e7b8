//! The JSON form of a block.

use meterchain_types::{Block, BlockEntry, Name, SignedHeader, get_block_time_us};

use super::{JsonObject, ReceiptDetail, ReceiptWriter};
use crate::context::Context;

/// Selects the transactions that match every field that is set.
#[derive(Clone, Copy, Default)]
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
}

pub fn write_header(object: &mut JsonObject<'_>, header: &SignedHeader) {
    object
        .write_value("height", &header.height)
        .write_value("slot", &header.slot)
        .write_value("time_us", &get_block_time_us(header.slot))
        .write_value("id", &header.id())
        .write_value("parent_id", &header.parent_id)
        .write_value("producer", &header.producer)
        .write_value("state_root", &header.state_root)
        .write_value("epoch", &header.epoch)
        .write_value("view", &header.view)
        .write_value("seed", &header.seed());
}

/// Appends a final `block` to `output`, with the receipts that `filter` selects.
pub fn write_block(
    context: &Context,
    output: &mut Vec<u8>,
    block: &Block,
    filter: TransactionFilter,
    detail: ReceiptDetail,
) {
    let mut object = JsonObject::open(output);
    write_header(&mut object, &block.header);
    let charged_us: u64 = block
        .entries
        .iter()
        .map(|entry| entry.receipt.charged_us())
        .sum();
    object
        .write_value("transaction_count", &block.entries.len())
        .write_value("charged_us", &charged_us);
    if detail == ReceiptDetail::None {
        return;
    }
    let head = context.get_head();
    let mut receipts = ReceiptWriter::new(&context.abis, &head.chain_state.state, detail);
    let entries = block
        .entries
        .iter()
        .filter(|entry| filter.matches_entry(entry));
    object.write_objects("transactions", entries, |object, entry| {
        if detail == ReceiptDetail::Brief {
            object.write_hex("id", &entry.transaction.id().0);
        }
        receipts.write_receipt(object, block.header.height, block.header.slot, entry)
    })
}
