//! Typed access to the records in state.

use borsh::BorshDeserialize;
use bytes::Bytes;
use meterchain_state::StateReader;
use meterchain_types::state_key::{
    ACCOUNT_PREFIX, CONTRACT_PREFIX, OWED_CALL_PREFIX, STORAGE_USAGE_PREFIX, with_name_key,
};
use meterchain_types::{
    Account, AccountRevision, BlockHeader, CallId, ChangeSlots, ContractRecord, ContractVersion,
    EpochConfig, Hash, LocalFault, MissedTurns, Name, OwedCall, OwedCallDigest, TransactionId,
    UsageWindow, decode, state_key,
};

/// What a row counts against the storage quota in addition to its key and value.
pub const ROW_OVERHEAD_BYTES: u64 = 64;
/// What a module counts in addition to its length, for its key and its version entry.
const CODE_OVERHEAD_BYTES: u32 = 128;

/// Returns the account `name`.
pub fn read_account(state: &impl StateReader, name: &Name) -> Result<Option<Account>, LocalFault> {
    with_name_key(ACCOUNT_PREFIX, name, |key| read_record(state, key))
}

/// Returns the account of the sender of `transaction`. `system` has none, and counts as empty.
pub fn read_sender(
    state: &impl StateReader,
    transaction: &meterchain_types::Transaction,
) -> Result<Option<Account>, LocalFault> {
    match transaction.sender == Name::SYSTEM {
        true => Ok(Some(Account::default())),
        false => read_account(state, &transaction.sender),
    }
}

/// Returns the revision of the account `name`.
pub fn read_account_revision(
    state: &impl StateReader,
    name: &Name,
) -> Result<AccountRevision, LocalFault> {
    Ok(read_record(state, &state_key::account_revision(name))?.unwrap_or_default())
}

/// Returns when each setting and key of the account `name` last changed.
pub fn read_change_slots(state: &impl StateReader, name: &Name) -> Result<ChangeSlots, LocalFault> {
    Ok(read_record(state, &state_key::change_slots(name))?.unwrap_or_default())
}

/// Returns the deployments of the contract `name`.
pub fn read_contract(
    state: &impl StateReader,
    name: &Name,
) -> Result<Option<ContractRecord>, LocalFault> {
    with_name_key(CONTRACT_PREFIX, name, |key| read_record(state, key))
}

/// Returns what `sponsor` has paid for `player`, with the allowance that it offers now.
pub fn read_sponsored_usage(
    state: &impl StateReader,
    sponsor_name: &Name,
    sponsor: &Account,
    player: &Name,
) -> Result<UsageWindow, LocalFault> {
    let stored = read_record(state, &state_key::sponsored_usage(sponsor_name, player))?;
    Ok(UsageWindow {
        allowance_us: (sponsor.sponsorship.as_ref()).map_or(0, |offer| offer.player_allowance_us),
        ..stored.unwrap_or_default()
    })
}

/// Returns what the bills that `sponsor` paid for `player` left unpaid.
pub fn read_sponsored_unpaid_us(
    state: &impl StateReader,
    sponsor: &Name,
    player: &Name,
) -> Result<u64, LocalFault> {
    Ok(read_record(state, &state_key::sponsored_unpaid(sponsor, player))?.unwrap_or(0))
}

/// Returns the call `id` if it is owed.
pub fn read_owed_call(
    state: &impl StateReader,
    id: &CallId,
) -> Result<Option<OwedCall>, LocalFault> {
    read_record(state, &state_key::owed_call(id))
}

/// Returns the digest that stands for the call `id`, if there is one and the call is owed.
pub fn read_owed_call_digest(
    state: &impl StateReader,
    id: &CallId,
) -> Result<Option<OwedCallDigest>, LocalFault> {
    let digest = read_record(state, &state_key::owed_call_digest(&id.transaction_id()))?;
    Ok(digest.filter(|digest: &OwedCallDigest| digest.is_owed(id.index())))
}

/// Returns the size of the calls that `debtor` owes for draws of `sender`, and that no quota counts.
pub fn read_owed_bytes(
    state: &impl StateReader,
    debtor: &Name,
    sender: &Name,
) -> Result<u64, LocalFault> {
    Ok(read_record(state, &state_key::owed_bytes(debtor, sender))?.unwrap_or(0))
}

/// Returns the sum of [`read_owed_bytes`] over all senders.
pub fn read_total_owed_bytes(state: &impl StateReader, debtor: &Name) -> Result<u64, LocalFault> {
    let read_total = |key: &[u8]| read_record(state, key);
    Ok(with_name_key(state_key::TOTAL_OWED_BYTES_PREFIX, debtor, read_total)?.unwrap_or(0))
}

/// Returns the draw limit of `contract`. One from genesis or from before protocol version 5 has none,
/// until the operator sets it.
pub fn read_draw_limit(
    state: &impl StateReader,
    contract: &Name,
) -> Result<Option<u64>, LocalFault> {
    with_name_key(state_key::DRAW_LIMIT_PREFIX, contract, |key| {
        read_record(state, key)
    })
}

/// Returns the height at which the operator cancelled the call `id`, if it did.
pub fn read_cancellation_height(
    state: &impl StateReader,
    id: &CallId,
) -> Result<Option<u64>, LocalFault> {
    read_record(state, &state_key::cancelled_call(id))
}

/// What the state holds about an owed call.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum OwedRecord {
    /// The call itself.
    Call(OwedCall),
    /// The digest of its transaction's calls.
    Digest(OwedCallDigest),
}

impl OwedRecord {
    /// Returns the contract that drew.
    pub fn get_debtor(&self) -> Name {
        let (Self::Call(OwedCall { debtor, .. }) | Self::Digest(OwedCallDigest { debtor, .. })) =
            self;
        *debtor
    }

    /// Returns the sender of the transaction that drew.
    pub fn get_sender(&self) -> Name {
        let (Self::Call(OwedCall { sender, .. }) | Self::Digest(OwedCallDigest { sender, .. })) =
            self;
        *sender
    }

    /// Returns the height of that transaction's block.
    pub fn get_height(&self) -> u64 {
        let (Self::Call(OwedCall { height, .. }) | Self::Digest(OwedCallDigest { height, .. })) =
            self;
        *height
    }
}

/// Returns the first `limit` owed calls whose ids are greater than `cursor`, in order of id.
pub fn list_owed_calls(
    state: &impl StateReader,
    cursor: Option<&CallId>,
    limit: usize,
) -> Result<Vec<(CallId, OwedRecord)>, LocalFault> {
    let list_calls = |transaction_id, digest: OwedCallDigest| {
        (0..=u8::MAX)
            .filter(move |index| digest.is_owed(*index))
            .map(move |index| {
                (
                    CallId::new(transaction_id, index),
                    OwedRecord::Digest(digest),
                )
            })
    };
    let mut calls = Vec::new();
    // The key of a digest precedes the cursor of any of its calls.
    if let Some(cursor) = cursor
        && let Some(digest) = read_record(
            state,
            &state_key::owed_call_digest(&cursor.transaction_id()),
        )?
    {
        calls.extend(list_calls(cursor.transaction_id(), digest).filter(|(id, _)| id > cursor));
    }
    let cursor = cursor.map(state_key::owed_call);
    for (key, value) in state.scan(&[OWED_CALL_PREFIX], cursor.as_deref(), limit)? {
        match decode::<TransactionId>(&key[1..]) {
            Ok(id) => calls.extend(list_calls(id, decode_record(&key, &value)?)),
            Err(_) => calls.push((
                decode_record(&key, &key[1..])?,
                OwedRecord::Call(decode_record(&key, &value)?),
            )),
        }
    }
    calls.truncate(limit);
    Ok(calls)
}

/// The code that a contract runs in one slot.
pub(crate) struct ActiveDeployment {
    pub code_hash: Hash,
    pub is_paused: bool,
}

/// Returns the deployment of the contract `name` that is active in `slot`. Only the end of the
/// record is decoded, so that a call does not cost more with each upgrade.
pub(crate) fn read_active_deployment(
    state: &impl StateReader,
    name: &Name,
    slot: u64,
) -> Result<Option<ActiveDeployment>, LocalFault> {
    with_name_key(CONTRACT_PREFIX, name, |key| {
        state.visit_value(key, |record| {
            find_active_deployment(key, record.unwrap_or_default(), slot)
        })?
    })
}

/// Returns the last `count` deployments of the contract `name`, newest first, and decodes no others.
pub(crate) fn read_latest_versions(
    state: &impl StateReader,
    name: &Name,
    count: usize,
) -> Result<Vec<ContractVersion>, LocalFault> {
    with_name_key(CONTRACT_PREFIX, name, |key| {
        state.visit_value(key, |record| {
            let (entries, _) = split_contract_record(record.unwrap_or_default());
            (entries.take(count).map(|entry| decode_record(key, entry))).collect()
        })?
    })
}

/// Returns the encoded deployments of `record`, newest first, and whether the contract is paused.
fn split_contract_record(record: &[u8]) -> (impl Iterator<Item = &[u8]>, bool) {
    // Only a paused contract has format 2, which appends the flag.
    let (fields, is_paused) = match record {
        [2, fields @ .., 1] => (fields, true),
        record => (record, false),
    };
    // The fields before `versions` are shorter than one entry.
    (
        fields.rchunks_exact(ContractVersion::ENCODED_BYTES),
        is_paused,
    )
}

fn find_active_deployment(
    key: &[u8],
    record: &[u8],
    slot: u64,
) -> Result<Option<ActiveDeployment>, LocalFault> {
    let (entries, is_paused) = split_contract_record(record);
    for entry in entries {
        let version: ContractVersion = decode_record(key, entry)?;
        if version.activation_slot <= slot {
            return Ok(Some(ActiveDeployment {
                code_hash: version.code_hash,
                is_paused,
            }));
        }
    }
    Ok(None)
}

/// Returns the name and deployments of the first `limit` contracts.
pub fn list_contracts(
    state: &impl StateReader,
    limit: usize,
) -> Result<Vec<(Name, ContractRecord)>, LocalFault> {
    let entries = state.scan(&[CONTRACT_PREFIX], None, limit)?;
    entries
        .iter()
        .map(|(key, value)| Ok((decode_record(key, &key[1..])?, decode_record(key, value)?)))
        .collect()
}

/// Returns the configuration of a past, current or scheduled `epoch`.
pub fn read_epoch(state: &impl StateReader, epoch: u64) -> Result<Option<EpochConfig>, LocalFault> {
    read_record(state, &state_key::epoch(epoch))
}

/// Returns what the leader schedule of `epoch` has recorded.
pub(crate) fn read_missed_turns(
    state: &impl StateReader,
    epoch: u64,
) -> Result<MissedTurns, LocalFault> {
    Ok(read_record(state, &state_key::missed_turns(epoch))?.unwrap_or_default())
}

/// Returns the bytes that count against the storage quota of `contract`.
pub fn read_storage_usage(state: &impl StateReader, contract: &Name) -> Result<u64, LocalFault> {
    let usage_bytes = with_name_key(STORAGE_USAGE_PREFIX, contract, |key| {
        read_record(state, key)
    })?;
    Ok(usage_bytes.unwrap_or(0))
}

/// Returns the storage quota of `contract`. Each draw reads it, so the account's keys are not decoded.
pub(crate) fn read_storage_quota(
    state: &impl StateReader,
    contract: &Name,
) -> Result<Option<u64>, LocalFault> {
    /// The version, the window and the quota.
    type Prefix = (u8, UsageWindow, u64);
    const PREFIX_BYTES: usize = 41;
    with_name_key(ACCOUNT_PREFIX, contract, |key| {
        state.visit_value(key, |value| {
            let prefix = value.map(|value| value.get(..PREFIX_BYTES).unwrap_or(value));
            (prefix.map(|prefix| Ok(decode_record::<Prefix>(key, prefix)?.2))).transpose()
        })?
    })
}

/// Returns the module that a [`ContractRecord`] names by `code_hash`.
pub fn read_code(state: &impl StateReader, code_hash: &Hash) -> Result<Bytes, LocalFault> {
    let code = state.get(&state_key::code(code_hash))?;
    code.ok_or_else(|| {
        LocalFault::Corruption(format!("the state lacks the module with hash {code_hash}"))
    })
}

pub(crate) fn read_record<T: BorshDeserialize>(
    state: &impl StateReader,
    key: &[u8],
) -> Result<Option<T>, LocalFault> {
    state.visit_value(key, |value| {
        value.map(|value| decode_record(key, value)).transpose()
    })?
}

pub(crate) fn decode_record<T: BorshDeserialize>(
    key: &[u8],
    value: &[u8],
) -> Result<T, LocalFault> {
    decode(value).map_err(|error| {
        LocalFault::Corruption(format!(
            "state record {} does not decode: {error}",
            key.escape_ascii()
        ))
    })
}

/// Returns what a row counts against its contract's storage quota.
pub(crate) fn compute_row_bytes(key: &[u8], value_length: usize) -> Option<u64> {
    u64::try_from(key.len().checked_add(value_length)?)
        .ok()?
        .checked_add(ROW_OVERHEAD_BYTES)
}

/// Returns what the module `code` counts against its contract's storage quota.
pub fn compute_code_bytes(code: &[u8]) -> u32 {
    u32::try_from(code.len())
        .unwrap_or(u32::MAX)
        .saturating_add(CODE_OVERHEAD_BYTES)
}

/// Returns whether the index of keys in `state`, which follows `header`, has all accounts.
pub fn is_key_index_complete(
    header: &BlockHeader,
    state: &impl StateReader,
) -> Result<bool, LocalFault> {
    Ok(header.get_rules()?.has_key_index && state.get(state_key::KEY_INDEX_CURSOR)?.is_none())
}
