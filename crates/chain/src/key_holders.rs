//! Finds the accounts that have a full key.

use bytes::Bytes;
use meterchain_state::{ScanOrder, State, StateReader, WriteSet};
use meterchain_types::state_key::{ACCOUNT_PREFIX, KEY_INDEX_CURSOR};
use meterchain_types::{Account, KeyScope, LocalFault, Name, PlayerKey, encode, state_key};

use crate::ChainState;
use crate::records::{decode_record, is_key_index_complete, read_record};

/// The accounts that each block after an upgrade adds to the index. All at once would stall a block.
const BACKFILL_ACCOUNT_COUNT: usize = 1_024;

/// Returns the writes that index the next accounts, for the child of `parent` whose transactions left `state`.
pub(crate) fn backfill_key_index(
    parent: &ChainState,
    state: &State,
) -> Result<WriteSet, LocalFault> {
    let mut writes = WriteSet::new();
    if is_key_index_complete(&parent.header, &parent.state)? {
        return Ok(writes);
    }
    let cursor = read_record(state, KEY_INDEX_CURSOR)?.map(|name| state_key::account(&name));
    let records = state.scan(&[ACCOUNT_PREFIX], cursor.as_deref(), BACKFILL_ACCOUNT_COUNT)?;
    let mut last_name = None;
    for (key, value) in &records {
        let (_, name): (u8, Name) = decode_record(key, key)?;
        let account: Account = decode_record(key, value)?;
        for key in account
            .keys
            .iter()
            .filter(|key| key.scope == KeyScope::Full)
        {
            writes.insert(
                state_key::key_holder(&key.public_key, &name),
                Some(Bytes::new()),
            );
        }
        last_name = Some(name);
    }
    let next_cursor = last_name.filter(|_| records.len() == BACKFILL_ACCOUNT_COUNT);
    writes.insert(
        KEY_INDEX_CURSOR.into(),
        next_cursor.map(|name| encode(&name).into()),
    );
    Ok(writes)
}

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
