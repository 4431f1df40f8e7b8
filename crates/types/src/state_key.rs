//! Constructors of state keys. The first byte selects the kind of record.

use bytes::Bytes;

use crate::encoding::encode_into;
use crate::{Hash, Name, encode, get_encoded_length};

/// The first byte of [`account`] keys.
pub const ACCOUNT_PREFIX: u8 = 1;
/// The first byte of [`contract`] keys.
pub const CONTRACT_PREFIX: u8 = 2;
/// The first byte of [`code`] keys.
pub const CODE_PREFIX: u8 = 3;
/// The first byte of [`row`] keys.
pub const ROW_PREFIX: u8 = 4;
/// The first byte of [`storage_usage`] keys.
pub const STORAGE_USAGE_PREFIX: u8 = 5;
/// The first byte of [`epoch`] keys.
pub const EPOCH_PREFIX: u8 = 6;

/// The key of an [`Account`](crate::Account).
pub fn account(name: &Name) -> Bytes {
    encode(&(ACCOUNT_PREFIX, name)).into()
}

/// The key of a [`ContractRecord`](crate::ContractRecord).
pub fn contract(name: &Name) -> Bytes {
    encode(&(CONTRACT_PREFIX, name)).into()
}

/// The key of a WebAssembly module's bytes.
pub fn code(code_hash: &Hash) -> Bytes {
    encode(&(CODE_PREFIX, code_hash)).into()
}

/// The key of the row that `contract` stores under `row_key`.
pub fn row(contract: &Name, row_key: &[u8]) -> Bytes {
    let prefix = (ROW_PREFIX, contract);
    let mut key = Vec::with_capacity(get_encoded_length(&prefix).saturating_add(row_key.len()));
    encode_into(&prefix, &mut key);
    key.extend_from_slice(row_key);
    key.into()
}

/// The key of the total size of a contract's rows, a Borsh `u64`.
pub fn storage_usage(contract: &Name) -> Bytes {
    encode(&(STORAGE_USAGE_PREFIX, contract)).into()
}

/// The key of an [`EpochConfig`](crate::EpochConfig).
pub fn epoch(epoch: u64) -> Bytes {
    encode(&(EPOCH_PREFIX, epoch.to_be_bytes())).into()
}
