//! The JSON form of a receipt.

use std::collections::BTreeMap;
use std::sync::Arc;

use meterchain_abi::{Abi, AbiError};
use meterchain_state::State;
use meterchain_types::{
    BlockEntry, ErrorCode, Input, LocalFault, Name, Receipt, SystemAction, Transaction,
};
use serde::Deserialize;

use super::JsonObject;
use crate::abi_cache::{AbiCache, find_active_code_hash};

/// The `receipts` query parameter.
#[derive(Clone, Copy, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ReceiptDetail {
    #[default]
    Full,
    /// Only the height, the outcome and the bill.
    Brief,
    None,
}

impl ReceiptDetail {
    /// Returns the usual size of one transaction's JSON, for sizing buffers.
    pub fn estimate_bytes(self) -> usize {
        match self {
            Self::Full => 640,
            Self::Brief => 200,
            Self::None => 100,
        }
    }
}

/// Writes the receipts of one response, each with the ABI that was active in its slot.
pub struct ReceiptWriter<'a> {
    abis: &'a AbiCache,
    /// Any state at or after the receipts: it keeps all earlier deployments.
    state: &'a State,
    pub detail: ReceiptDetail,
    abis_by_slot: BTreeMap<(u64, Name), Option<Arc<Abi>>>,
}

impl<'a> ReceiptWriter<'a> {
    pub fn new(abis: &'a AbiCache, state: &'a State, detail: ReceiptDetail) -> Self {
        Self {
            abis,
            state,
            detail,
            abis_by_slot: BTreeMap::new(),
        }
    }

    /// Writes the fields of `entry`. A brief receipt has no `id`, since its parent object has one.
    pub fn write_receipt(
        &mut self,
        object: &mut JsonObject<'_>,
        height: u64,
        slot: u64,
        entry: &BlockEntry,
    ) {
        let BlockEntry {
            transaction,
            receipt,
        } = entry;
        if self.detail == ReceiptDetail::Full {
            object.write_hex("id", &transaction.id().0);
        }
        object
            .write_value("height", &height)
            .write_value("outcome", &receipt.outcome())
            .write_value("error_code", &receipt.error_code.map(|code| code.as_str()))
            .write_value("cpu_us", &receipt.cpu_us)
            .write_value("charged_us", &receipt.charged_us());
        if self.detail != ReceiptDetail::Full {
            return;
        }
        object
            .write_value("slot", &slot)
            .write_unescaped("sender", transaction.sender.as_bytes())
            .write_unescaped("contract", transaction.contract.as_bytes())
            .write_unescaped("action", transaction.action.as_bytes())
            .write_value("max_cpu_us", &transaction.max_cpu_us)
            .write_value("fuel", &receipt.fuel);
        self.write_call_data(object, slot, transaction, receipt);
        self.write_error_details(object, slot, receipt);
        object.write_objects("inputs", &receipt.inputs, |object, input| {
            match input {
                Input::Time(time_us) => object
                    .write_unescaped("kind", "time")
                    .write_value("value", time_us),
                Input::Cpu(cpu_us) => object
                    .write_unescaped("kind", "cpu")
                    .write_value("value", cpu_us),
                Input::Random(bytes) => object
                    .write_unescaped("kind", "random")
                    .write_hex("value", bytes),
            };
        });
        object.write_objects("events", &receipt.events, |object, event| {
            object
                .write_unescaped("contract", event.contract.as_bytes())
                .write_value("name", &event.name);
            let abi = self.find_abi(event.contract, slot);
            write_decoded(
                object,
                ("data", "data_hex"),
                &event.data,
                abi,
                |abi, output| abi.write_event(event.name.as_str(), &event.data, output),
            );
        });
    }

    fn write_call_data(
        &mut self,
        object: &mut JsonObject<'_>,
        slot: u64,
        transaction: &Transaction,
        receipt: &Receipt,
    ) {
        let Transaction {
            contract,
            action,
            args,
            ..
        } = transaction;
        let abi = self.find_abi(*contract, slot);
        if *contract == Name::SYSTEM
            && let Ok(system_action) = SystemAction::decode(action, args)
        {
            object.write_value("args", &system_action.to_json());
        } else {
            write_decoded(object, ("args", "args_hex"), args, abi, |abi, output| {
                abi.write_args(action.as_str(), args, output)
            });
        }
        if receipt.return_value.is_empty() {
            object.write_value("return_value", &());
        } else {
            write_decoded(
                object,
                ("return_value", "return_value_hex"),
                &receipt.return_value,
                abi,
                |abi, output| {
                    abi.write_return_value(action.as_str(), &receipt.return_value, output)
                },
            );
        }
    }

    fn write_error_details(&mut self, object: &mut JsonObject<'_>, slot: u64, receipt: &Receipt) {
        match receipt.error_code {
            Some(ErrorCode::Aborted { contract, code }) => {
                let name = self
                    .find_abi(contract, slot)
                    .and_then(|abi| abi.get_error_name(code));
                object
                    .open_object("error_details")
                    .write_value("contract", &contract)
                    .write_value("code", &code)
                    .write_value("name", &name);
            }
            Some(ErrorCode::CpuExceeded { checkpoint_index }) => {
                object
                    .open_object("error_details")
                    .write_value("checkpoint_index", &checkpoint_index);
            }
            _ => {}
        }
    }

    /// A local fault leaves the bytes undecoded, because it must not hide that a transaction is final.
    fn find_abi(&mut self, contract: Name, slot: u64) -> Option<&Abi> {
        let load_abi = || match find_active_code_hash(self.state, contract, slot)? {
            Some(code_hash) => Ok(self.abis.load_abi(self.state, &code_hash)?.ok()),
            None => Ok(None),
        };
        let abi = self
            .abis_by_slot
            .entry((slot, contract))
            .or_insert_with(|| {
                load_abi().unwrap_or_else(|fault: LocalFault| {
                    tracing::error!(%fault, %contract, "cannot read an ABI");
                    None
                })
            });
        abi.as_deref()
    }
}

/// Writes the decoded value, or `null` and the bytes in hex if they do not match the ABI.
#[inline]
fn write_decoded(
    object: &mut JsonObject<'_>,
    (key, hex_key): (&'static str, &'static str),
    bytes: &[u8],
    abi: Option<&Abi>,
    decode: impl FnOnce(&Abi, &mut Vec<u8>) -> Result<(), AbiError>,
) {
    let output = object.write_key(key);
    if abi.is_none_or(|abi| decode(abi, output).is_err()) {
        output.extend_from_slice(b"null");
        object.write_hex(hex_key, bytes);
    }
}
