//! Converts blocks and their entries to the API's models.

use meterchain_abi::{Abi, AbiError};
use meterchain_models::{
    self as models, BriefReceipt, ErrorDetails, JsonText, ReceiptDetail, RecordedInput,
    SelectedReceipt,
};
use meterchain_storage::BlockTotals;
use meterchain_types::{
    Block, BlockEntry, CallId, DeferredCall, ErrorCode, Event, Input, LeadingCall, Name,
    SignedHeader, SystemRequest, Ticket,
};
use serde_json::value::{RawValue, to_raw_value};

use crate::queries::abi_cache::{AbiCache, ReceiptAbi};
use crate::queries::head_state::HeadState;
use crate::queries::limit_text::describe_limit;

/// An ABI can turn one byte into 128 bytes of JSON. Beyond this much, a response has hex instead.
pub const MAX_DECODED_BYTES: usize = 32 << 20;

pub fn summarize_block(header: &SignedHeader, totals: BlockTotals) -> models::Block {
    models::Block {
        header: header.into(),
        transaction_count: totals.transaction_count,
        charged_us: totals.charged_us,
        transactions: None,
    }
}

/// An entry with the height and the slot of its block.
#[derive(Clone, Copy)]
pub struct FinalEntry<'a> {
    pub height: u64,
    pub slot: u64,
    pub entry: &'a BlockEntry,
}

impl<'a> FinalEntry<'a> {
    pub fn new(block: &Block, entry: &'a BlockEntry) -> Self {
        Self {
            height: block.header.height,
            slot: block.header.slot,
            entry,
        }
    }
}

impl<'a> From<&'a meterchain_storage::StoredTransaction> for FinalEntry<'a> {
    fn from(stored: &'a meterchain_storage::StoredTransaction) -> Self {
        Self {
            height: stored.height,
            slot: stored.slot,
            entry: &stored.entry,
        }
    }
}

/// Decodes the receipts of one response, each with the ABI that was active in its slot.
pub struct ReceiptDecoder<'a> {
    abis: &'a AbiCache,
    /// Any state at or after the receipts: it keeps all earlier deployments.
    head: &'a HeadState,
    /// The latest contract and slot with their ABI, which spares most receipts the cache's lock.
    last_abi: Option<((Name, u64), ReceiptAbi)>,
    /// The size of the arguments, return values and events so far.
    pub decoded_bytes: usize,
    /// Whether the limit has left a value in hex. Each later one then is too.
    is_truncated: bool,
}

impl<'a> ReceiptDecoder<'a> {
    pub fn new(abis: &'a AbiCache, head: &'a HeadState) -> Self {
        Self {
            abis,
            head,
            last_abi: None,
            decoded_bytes: 0,
            is_truncated: false,
        }
    }

    fn find_abi(&mut self, contract: Name, slot: u64) -> ReceiptAbi {
        self.last_abi.take_if(|(key, _)| *key != (contract, slot));
        let load_abi = || {
            (
                (contract, slot),
                self.abis.find_receipt_abi(self.head, contract, slot),
            )
        };
        self.last_abi.get_or_insert_with(load_abi).1.clone()
    }

    /// Returns the receipt as part of a block, in which a brief receipt has an `id`.
    pub fn select_block_receipt(
        &mut self,
        entry: FinalEntry<'_>,
        detail: ReceiptDetail,
    ) -> Option<SelectedReceipt> {
        let mut receipt = self.select_receipt(entry, detail);
        if let Some(SelectedReceipt::Brief(receipt)) = &mut receipt {
            receipt.id = Some(entry.entry.transaction.id());
        }
        receipt
    }

    /// Returns the brief receipt of a block with the events at `event_indexes`.
    pub fn select_events(
        &mut self,
        entry: FinalEntry<'_>,
        event_indexes: &[usize],
    ) -> Option<SelectedReceipt> {
        let mut receipt = self.select_block_receipt(entry, ReceiptDetail::Brief);
        if let Some(SelectedReceipt::Brief(receipt)) = &mut receipt {
            let events = event_indexes
                .iter()
                .map(|index| &entry.entry.receipt.events[*index]);
            receipt.events = Some(self.decode_events(events, entry.slot));
        }
        receipt
    }

    pub fn select_receipt(
        &mut self,
        entry: FinalEntry<'_>,
        detail: ReceiptDetail,
    ) -> Option<SelectedReceipt> {
        let receipt = &entry.entry.receipt;
        match detail {
            ReceiptDetail::Full => {
                Some(SelectedReceipt::Full(Box::new(self.decode_receipt(entry))))
            }
            ReceiptDetail::Brief => Some(SelectedReceipt::Brief(BriefReceipt {
                id: None,
                height: entry.height,
                outcome: receipt.outcome(),
                error_code: receipt.error_code.map(|code| code.as_str().into()),
                cpu_us: receipt.cpu_us,
                charged_us: receipt.charged_us(),
                failed_call_count: receipt.iter_failed_calls().count(),
                events: None,
            })),
            ReceiptDetail::None => None,
        }
    }

    pub fn decode_receipt(
        &mut self,
        FinalEntry {
            height,
            slot,
            entry,
        }: FinalEntry<'_>,
    ) -> models::Receipt {
        let BlockEntry {
            transaction,
            receipt,
        } = entry;
        let (contract, action) = (transaction.contract, transaction.action);
        let abi = self.find_abi(contract, slot);
        let (args, args_hex) = if contract == Name::SYSTEM
            && let Ok(system_action) = SystemRequest::decode(&action, &transaction.args)
        {
            self.decoded_bytes += 2 * transaction.args.len();
            (
                to_raw_value(&system_action.to_json()).ok().map(JsonText),
                None,
            )
        } else {
            self.decode_bytes(abi.as_deref(), action, &transaction.args, Abi::write_args)
        };
        let (return_value, return_value_hex) =
            self.decode_return_value(abi.as_deref(), action, &receipt.return_value);
        let final_entry = FinalEntry {
            height,
            slot,
            entry,
        };
        let calls = (0..=u8::MAX)
            .map_while(|index| self.decode_call(final_entry, index))
            .collect();
        models::Receipt {
            id: transaction.id(),
            height,
            outcome: receipt.outcome(),
            error_code: receipt.error_code.map(|code| code.as_str().into()),
            cpu_us: receipt.cpu_us,
            charged_us: receipt.charged_us(),
            slot,
            sender: transaction.sender,
            contract,
            action,
            max_cpu_us: transaction.max_cpu_us,
            fuel: receipt.fuel,
            sponsor: transaction.options.sponsor,
            scheduled_key: (transaction.is_scheduled()).then(|| transaction.salt.to_string()),
            incarnation: transaction.options.incarnation,
            draw: (transaction.options.draw.as_ref()).map(|terms| models::DrawInfo {
                ticket_id: terms.ticket_id,
                seed: terms.seed,
            }),
            resource_us: receipt.resource_us,
            cold_key_count: receipt.cold_key_count,
            args,
            args_hex,
            return_value,
            return_value_hex,
            events: self.decode_events(&receipt.events, slot),
            calls,
            leading_calls: self.decode_leading_calls(entry, slot),
            failed_call_index: receipt.failed_call_index,
            error_details: receipt
                .error_code
                .and_then(|code| self.describe_error(code, slot)),
            failed_calls: Vec::from_iter(receipt.iter_failed_calls().map(|call| {
                models::FailedCall {
                    index: call.index,
                    error_code: call.error_code.as_str().into(),
                    error_details: self.describe_error(call.error_code, slot),
                }
            })),
            inputs: receipt.inputs.iter().map(describe_input).collect(),
            is_truncated: self.is_truncated,
        }
    }

    fn decode_return_value(
        &mut self,
        abi: Option<&Abi>,
        action: Name,
        bytes: &[u8],
    ) -> (Option<JsonText>, Option<String>) {
        match bytes {
            [] => (None, None),
            _ => self.decode_bytes(abi, action, bytes, Abi::write_return_value),
        }
    }

    fn decode_leading_calls(&mut self, entry: &BlockEntry, slot: u64) -> Vec<models::LeadingCall> {
        let decode_call = |(index, call): (usize, &LeadingCall)| {
            let (abi, result) = (
                self.find_abi(call.contract, slot),
                entry.receipt.leading_results.get(index),
            );
            let (args, args_hex) =
                self.decode_bytes(abi.as_deref(), call.action, &call.args, Abi::write_args);
            let bytes = result.map_or(&[][..], |result| &result.return_value);
            let (return_value, return_value_hex) =
                self.decode_return_value(abi.as_deref(), call.action, bytes);
            models::LeadingCall {
                contract: call.contract,
                action: call.action,
                args,
                args_hex,
                return_value,
                return_value_hex,
                event_count: result.map_or(0, |result| result.event_count),
            }
        };
        (entry.transaction.options.leading_calls.iter().enumerate())
            .map(decode_call)
            .collect()
    }

    /// Returns the receipt of the entry's call `index`, if it has that many calls after a draw.
    pub fn decode_call(
        &mut self,
        FinalEntry { slot, entry, .. }: FinalEntry<'_>,
        index: u8,
    ) -> Option<models::CallReceipt> {
        let (_, receipt, events) = entry.receipt.iter_calls().nth(index.into())?;
        let id = CallId::new(entry.transaction.id(), index);
        Some(models::CallReceipt {
            call: self.summarize_call(id, &receipt.call, receipt.error_code, slot),
            outcome: receipt.outcome(),
            fuel: receipt.fuel,
            events: self.decode_events(events, slot),
        })
    }

    pub fn summarize_call(
        &mut self,
        id: CallId,
        call: &DeferredCall,
        error_code: Option<ErrorCode>,
        slot: u64,
    ) -> models::CallSummary {
        let (args, args_hex) = self.decode_args(call.contract, call.action, &call.args, slot);
        models::CallSummary {
            id,
            contract: call.contract,
            action: call.action,
            args,
            args_hex,
            error_code: error_code.map(|code| code.as_str().into()),
            error_details: error_code.and_then(|code| self.describe_error(code, slot)),
        }
    }

    /// Returns the arguments under the ABI at `slot`, or in hex if they do not match it.
    pub fn decode_args(
        &mut self,
        contract: Name,
        action: Name,
        args: &[u8],
        slot: u64,
    ) -> (Option<JsonText>, Option<String>) {
        let abi = self.find_abi(contract, slot);
        self.decode_bytes(abi.as_deref(), action, args, Abi::write_args)
    }

    fn decode_events<'e>(
        &mut self,
        events: impl IntoIterator<Item = &'e Event>,
        slot: u64,
    ) -> Vec<models::Event> {
        let decode_event = |event: &Event| {
            let abi = self.find_abi(event.contract, slot);
            let (data, data_hex) = match Ticket::from_event(event) {
                Some(ticket) => (self.describe_ticket(&ticket, slot), None),
                None => {
                    self.decode_bytes(abi.as_deref(), event.name, &event.data, Abi::write_event)
                }
            };
            let topics = abi.map_or(Vec::new(), |abi| {
                abi.list_topics(event.name.as_str(), &event.data)
            });
            self.decoded_bytes += size_of_val(&topics[..]);
            self.decoded_bytes += topics.iter().map(String::len).sum::<usize>();
            models::Event {
                contract: event.contract,
                name: event.name,
                data,
                data_hex,
                topics,
            }
        };
        events.into_iter().map(decode_event).collect()
    }

    /// Returns the data of the event that commits `ticket`.
    fn describe_ticket(&mut self, ticket: &Ticket, slot: u64) -> Option<JsonText> {
        let abi = self.find_abi(ticket.contract, slot);
        let (args, args_hex) =
            self.decode_bytes(abi.as_deref(), ticket.action, &ticket.args, Abi::write_args);
        let mut data = serde_json::json!({
            "id": ticket.id,
            "contract": ticket.contract,
            "action": ticket.action,
            "args": args,
            "max_fuel": ticket.max_fuel.to_string(),
        });
        if let Some(args_hex) = args_hex {
            data["args_hex"] = args_hex.into();
        }
        to_raw_value(&data).ok().map(JsonText)
    }

    pub fn describe_error(&mut self, error_code: ErrorCode, slot: u64) -> Option<ErrorDetails> {
        match error_code {
            ErrorCode::Aborted { contract, code } => {
                let abi = self.find_abi(contract, slot);
                let name = abi.and_then(|abi| abi.get_error_name(code).map(str::to_owned));
                Some(ErrorDetails::Aborted {
                    contract,
                    code,
                    name,
                })
            }
            ErrorCode::CpuExceeded { checkpoint_index } => {
                Some(ErrorDetails::CpuExceeded { checkpoint_index })
            }
            _ => describe_limit(error_code).map(|limit| ErrorDetails::Limit { limit }),
        }
    }

    /// Returns the decoded value, or the bytes in hex if they do not match the ABI.
    fn decode_bytes(
        &mut self,
        abi: Option<&Abi>,
        item: Name,
        bytes: &[u8],
        write_json: impl FnOnce(&Abi, &str, &[u8], &mut Vec<u8>) -> Result<(), AbiError>,
    ) -> (Option<JsonText>, Option<String>) {
        self.is_truncated = self.decoded_bytes >= MAX_DECODED_BYTES;
        let decoded = abi.filter(|_| !self.is_truncated).and_then(|abi| {
            let mut text = Vec::with_capacity(64);
            write_json(abi, item.as_str(), bytes, &mut text).ok()?;
            RawValue::from_string(String::from_utf8(text).ok()?).ok()
        });
        self.decoded_bytes += decoded
            .as_ref()
            .map_or(2 * bytes.len(), |text| text.get().len());
        match decoded {
            Some(text) => (Some(JsonText(text)), None),
            None => (None, Some(const_hex::encode(bytes))),
        }
    }
}

fn describe_input(input: &Input) -> RecordedInput {
    match input {
        Input::Time(time_us) => RecordedInput::Time(*time_us),
        Input::Cpu(cpu_us) => RecordedInput::Cpu(*cpu_us),
        Input::Random(bytes) => RecordedInput::Random(const_hex::encode(bytes)),
    }
}
