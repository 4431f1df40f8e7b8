//! Rewrites the state of another chain, so that only devnet keys have authority in it.

use anyhow::Context;
use meterchain_crypto::derive_devnet_key;
use meterchain_state::Record;
use meterchain_storage::snapshot::SnapshotFile;
use meterchain_types::state_key::{
    self, ACCOUNT_PREFIX, CONTRACT_PREFIX, DRAW_KEYS_PREFIX, EPOCH_PREFIX, KEY_HOLDER_PREFIX,
    MISSED_TURNS_PREFIX,
};
use meterchain_types::{
    Account, AccountKey, EpochConfig, LocalFault, Name, PlayerKey, Rules, decode, encode,
};
use rayon::prelude::*;

pub(super) type EntryWriter<'a> = dyn FnMut(&[u8], &[u8]) -> Result<(), LocalFault> + 'a;

/// Returns the name, the devnet key and the new value of the account in `record`.
fn replace_keys(record: &Record<'_>) -> anyhow::Result<(Name, PlayerKey, Vec<u8>)> {
    let name: Name = decode(&record.key[1..])?;
    let key = AccountKey::full(derive_devnet_key(name.as_str()).public_key());
    let public_key = key.public_key;
    let account = Account {
        keys: vec![key],
        threshold: 1,
        ..decode(record.value).with_context(|| format!("account {name} does not decode"))?
    };
    Ok((name, public_key, encode(&account)))
}

/// Passes the entries of the copy to `write`, in no particular order, except for its epochs and draw
/// keys. Returns the epoch that governs the block after `snapshot`.
pub(super) fn copy_entries(
    snapshot: &SnapshotFile,
    rules: &Rules,
    write: &mut EntryWriter<'_>,
) -> anyhow::Result<EpochConfig> {
    let header = snapshot.manifest().header();
    let epoch_number = (header.next_epoch.as_ref()).map_or(header.epoch, |epoch| epoch.epoch);
    let (epoch_key, mut epoch) = (state_key::epoch(epoch_number), None);
    for records in snapshot.iter_records() {
        let (records, mut accounts) = (records?, Vec::new());
        for record in Record::iter(&records) {
            match record.key.first().copied() {
                Some(ACCOUNT_PREFIX) => accounts.push(record),
                Some(EPOCH_PREFIX) if record.key == epoch_key => {
                    epoch = Some(decode(record.value)?)
                }
                Some(EPOCH_PREFIX | MISSED_TURNS_PREFIX | DRAW_KEYS_PREFIX | KEY_HOLDER_PREFIX) => {
                }
                _ => write(record.key, record.value)?,
            }
        }
        for account in Vec::from_par_iter(accounts.par_iter().map(replace_keys)) {
            let (name, public_key, value) = account?;
            write(&state_key::account(&name), &value)?;
            if rules.has_key_index {
                write(&state_key::key_holder(&public_key, &name), &[])?;
            }
        }
    }
    epoch.with_context(|| format!("the snapshot lacks epoch {epoch_number}"))
}

/// Returns the accounts of `snapshot`, which is in key order, except for the operator and the contracts.
pub(super) fn list_player_names(snapshot: &SnapshotFile) -> anyhow::Result<Vec<Name>> {
    let (mut names, mut excluded_names) = (Vec::new(), vec![Name::OPERATOR]);
    'parts: for records in snapshot.iter_records() {
        for record in Record::iter(&records?) {
            match record.key {
                [ACCOUNT_PREFIX, name @ ..] => names.push(decode(name)?),
                [CONTRACT_PREFIX, name @ ..] => excluded_names.push(decode(name)?),
                _ => break 'parts,
            }
        }
    }
    excluded_names.sort_unstable();
    names.retain(|name| excluded_names.binary_search(name).is_err());
    Ok(names)
}
