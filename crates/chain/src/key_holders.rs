//! Finds the accounts that have a full key.

use meterchain_state::{ScanOrder, StateReader};
use meterchain_types::{LocalFault, Name, PlayerKey, state_key};

use crate::records::decode_record;

/// Returns the first `limit` accounts after `cursor` that have `public_key` as a full key, shortest name first.
pub fn list_key_holders(
    state: &impl StateReader,
    public_key: &PlayerKey,
    cursor: Option<&Name>,
    limit: usize,
) -> Result<Vec<Name>, LocalFault> {
    let prefix = state_key::key_holder_prefix(public_key);
    let cursor = cursor.map(|account| state_key::key_holder(public_key, account));
    let entries = state.scan_in_order(ScanOrder::Ascending, &prefix, cursor.as_deref(), limit)?;
    (entries.iter())
        .map(|(key, _)| decode_record(key, &key[prefix.len()..]))
        .collect()
}
