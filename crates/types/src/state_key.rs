//! Constructors of state keys. The first byte selects the kind of record.

use bytes::Bytes;
use smallvec::SmallVec;

use crate::{CallId, Hash, Name, PlayerKey, TransactionId, encode};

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
/// The first byte of [`sponsored_usage`] keys.
pub const SPONSORED_USAGE_PREFIX: u8 = 7;
/// The first byte of [`owed_call`] keys.
pub const OWED_CALL_PREFIX: u8 = 8;
/// The first byte of [`sponsored_unpaid`] keys.
pub const SPONSORED_UNPAID_PREFIX: u8 = 9;
/// The first byte of [`cancelled_call`] keys.
pub const CANCELLED_CALL_PREFIX: u8 = 10;
/// The first byte of [`owed_bytes`] keys.
pub const OWED_BYTES_PREFIX: u8 = 11;
/// The first byte of [`account_revision`] keys.
pub const ACCOUNT_REVISION_PREFIX: u8 = 12;
/// The first byte of [`total_owed_bytes`] keys.
pub const TOTAL_OWED_BYTES_PREFIX: u8 = 13;
/// The first byte of [`change_slots`] keys.
pub const CHANGE_SLOTS_PREFIX: u8 = 14;
/// The first byte of [`draw_limit`] keys.
pub const DRAW_LIMIT_PREFIX: u8 = 15;
/// The first byte of [`missed_turns`] keys.
pub const MISSED_TURNS_PREFIX: u8 = 16;
/// The first byte of [`key_holder`] keys.
pub const KEY_HOLDER_PREFIX: u8 = 25;
/// The key of the last account that the [`key_holder`] index has reached after an upgrade. It is absent
/// once the index is complete.
pub const KEY_INDEX_CURSOR: &[u8] = &[26];

/// The first byte of [`draw_keys`] keys.
pub const DRAW_KEYS_PREFIX: u8 = 22;
/// The first byte of the records of pending tickets and their seeds.
pub const TICKET_PREFIX: u8 = 23;

/// Calls `visit` with the key that consists of `prefix` and `name`, without allocating.
pub fn with_name_key<T>(prefix: u8, name: &Name, visit: impl FnOnce(&[u8]) -> T) -> T {
    let mut buffer = [0; Name::MAX_LENGTH + 2];
    borsh::to_writer(buffer.as_mut_slice(), &(prefix, name)).expect("the buffer holds any name");
    visit(&buffer[..name.as_bytes().len().saturating_add(2)])
}

/// The key of an [`Account`](crate::Account).
pub fn account(name: &Name) -> Bytes {
    with_name_key(ACCOUNT_PREFIX, name, Bytes::copy_from_slice)
}

/// The key of an empty value that is present while `public_key` is a full key of `account`.
pub fn key_holder(public_key: &PlayerKey, account: &Name) -> Bytes {
    encode(&(KEY_HOLDER_PREFIX, public_key, account)).into()
}

/// The start of every [`key_holder`] key of `public_key`.
pub fn key_holder_prefix(public_key: &PlayerKey) -> Bytes {
    encode(&(KEY_HOLDER_PREFIX, public_key)).into()
}

/// The key of a [`ContractRecord`](crate::ContractRecord).
pub fn contract(name: &Name) -> Bytes {
    with_name_key(CONTRACT_PREFIX, name, Bytes::copy_from_slice)
}

/// The key of a WebAssembly module's bytes.
pub fn code(code_hash: &Hash) -> Bytes {
    encode(&(CODE_PREFIX, code_hash)).into()
}

/// The key of the row that `contract` stores under `row_key`.
pub fn row(contract: &Name, row_key: &[u8]) -> Bytes {
    with_row_key(contract, row_key, Bytes::copy_from_slice)
}

/// Calls `visit` with the key that [`row`] returns, without allocating for a usual `row_key`.
pub fn with_row_key<T>(contract: &Name, row_key: &[u8], visit: impl FnOnce(&[u8]) -> T) -> T {
    let mut key = SmallVec::<[u8; 128]>::new();
    with_name_key(ROW_PREFIX, contract, |prefix| key.extend_from_slice(prefix));
    key.extend_from_slice(row_key);
    visit(&key)
}

/// The key of the total size of a contract's rows, a Borsh `u64`.
pub fn storage_usage(contract: &Name) -> Bytes {
    with_name_key(STORAGE_USAGE_PREFIX, contract, Bytes::copy_from_slice)
}

/// The key of an [`EpochConfig`](crate::EpochConfig).
pub fn epoch(epoch: u64) -> Bytes {
    encode(&(EPOCH_PREFIX, epoch.to_be_bytes())).into()
}

/// The key of the [`MissedTurns`](crate::MissedTurns) of `epoch`, which are stored unless empty.
pub fn missed_turns(epoch: u64) -> Bytes {
    encode(&(MISSED_TURNS_PREFIX, epoch.to_be_bytes())).into()
}

/// The key of the [`UsageWindow`](crate::UsageWindow) of what `sponsor` has paid for `player`.
pub fn sponsored_usage(sponsor: &Name, player: &Name) -> Bytes {
    encode(&(SPONSORED_USAGE_PREFIX, sponsor, player)).into()
}

/// The key of an [`OwedCall`](crate::OwedCall).
pub fn owed_call(id: &CallId) -> Bytes {
    encode(&(OWED_CALL_PREFIX, id)).into()
}

/// The key of an [`OwedCallDigest`](crate::OwedCallDigest), which sorts among those of [`owed_call`].
pub fn owed_call_digest(id: &TransactionId) -> Bytes {
    encode(&(OWED_CALL_PREFIX, id)).into()
}

/// The key of the height at which the operator cancelled an owed call, a Borsh `u64`.
pub fn cancelled_call(id: &CallId) -> Bytes {
    encode(&(CANCELLED_CALL_PREFIX, id)).into()
}

/// The key of what the bills that `sponsor` paid for `player` left unpaid, a positive Borsh `u64`.
pub fn sponsored_unpaid(sponsor: &Name, player: &Name) -> Bytes {
    encode(&(SPONSORED_UNPAID_PREFIX, sponsor, player)).into()
}

/// The key of the size of the calls that `debtor` owes for draws of `sender`, a positive Borsh `u64`.
pub fn owed_bytes(debtor: &Name, sender: &Name) -> Bytes {
    encode(&(OWED_BYTES_PREFIX, debtor, sender)).into()
}

/// The key of an [`AccountRevision`](crate::AccountRevision).
pub fn account_revision(name: &Name) -> Bytes {
    with_name_key(ACCOUNT_REVISION_PREFIX, name, Bytes::copy_from_slice)
}

/// The key of an account's [`ChangeSlots`](crate::ChangeSlots).
pub fn change_slots(name: &Name) -> Bytes {
    with_name_key(CHANGE_SLOTS_PREFIX, name, Bytes::copy_from_slice)
}

/// The key of the sum of the [`owed_bytes`] of `debtor`, a positive Borsh `u64`.
pub fn total_owed_bytes(debtor: &Name) -> Bytes {
    with_name_key(TOTAL_OWED_BYTES_PREFIX, debtor, Bytes::copy_from_slice)
}

/// The key of the most fuel that `contract` can reserve for a draw, a Borsh `u64`.
pub fn draw_limit(contract: &Name) -> Bytes {
    with_name_key(DRAW_LIMIT_PREFIX, contract, Bytes::copy_from_slice)
}

/// The key of the [`DrawKeys`](crate::DrawKeys) of the producers with `producers_hash`.
pub fn draw_keys(producers_hash: &Hash) -> Bytes {
    encode(&(DRAW_KEYS_PREFIX, producers_hash)).into()
}
