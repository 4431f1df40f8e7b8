//! The tickets whose attempts have failed, and the order of their retries.
//!
//! A retry's due slot follows from the slot of the commit and the number of attempts alone, so no
//! leader's delay can move it relative to the contract's other tickets.

use std::collections::BTreeMap;

use bytes::Bytes;
use meterchain_state::{State, StateReader, WriteSet};
use meterchain_types::state_key::TICKET_PREFIX;
use meterchain_types::{FailedTicket, LocalFault, Name, ScheduleRules, encode};

use crate::records::{decode_record, read_record};

/// The second byte of the key of a [`FailedTicket`], with the contract, the due slot and the ticket's id.
pub(crate) const FAILED_TAG: u8 = 3;

/// The same for the total size of a contract's failed tickets.
const TOTAL_TAG: u8 = 4;

fn create_total_key(contract: &Name) -> Bytes {
    encode(&(TICKET_PREFIX, TOTAL_TAG, contract)).into()
}

/// Returns the size of the failed tickets of `contract`. It is apart from the storage usage, where it
/// could fail their own retries and the deployment that repairs them.
pub(crate) fn read_failed_bytes(
    state: &impl StateReader,
    contract: &Name,
) -> Result<u64, LocalFault> {
    Ok(read_record(state, &create_total_key(contract))?.unwrap_or(0))
}

fn create_key(failed: &FailedTicket) -> Bytes {
    let position = (failed.due_slot.to_be_bytes(), failed.ticket.id);
    encode(&(TICKET_PREFIX, FAILED_TAG, failed.ticket.contract, position)).into()
}

/// Returns the first `limit` failed tickets of `contract` that follow the key `cursor`.
pub(crate) fn scan_failed_tickets(
    state: &impl StateReader,
    contract: &Name,
    cursor: Option<&[u8]>,
    limit: usize,
) -> Result<Vec<(Bytes, FailedTicket)>, LocalFault> {
    let prefix = encode(&(TICKET_PREFIX, FAILED_TAG, contract));
    (state.scan(&prefix, cursor, limit)?.into_iter())
        .map(|(key, value)| decode_record(&key, &value).map(|failed| (key, failed)))
        .collect()
}

/// One contract's failed tickets during a block.
pub(crate) struct FailedTickets {
    contract: Name,
    /// The first one of the parent's state that the block has not attempted.
    stored: Option<(Bytes, FailedTicket)>,
    /// Those that have failed in this block.
    added: BTreeMap<Bytes, FailedTicket>,
    removed_keys: Vec<Bytes>,
    /// The change of [`read_failed_bytes`].
    delta_bytes: i64,
}

impl FailedTickets {
    pub fn load(parent: &State, contract: Name) -> Result<Self, LocalFault> {
        Ok(Self {
            contract,
            stored: scan_failed_tickets(parent, &contract, None, 1)?.pop(),
            added: BTreeMap::new(),
            removed_keys: Vec::new(),
            delta_bytes: 0,
        })
    }

    fn get_first_entry(&self) -> Option<(&Bytes, &FailedTicket)> {
        let stored = self.stored.iter().map(|(key, failed)| (key, failed));
        (stored.chain(self.added.first_key_value())).min_by_key(|(key, _)| *key)
    }

    /// Returns the one whose retry is next.
    pub fn get_first(&self) -> Option<&FailedTicket> {
        self.get_first_entry().map(|(_, failed)| failed)
    }

    /// Removes the one that [`Self::get_first`] returns.
    pub fn pop_first(
        &mut self,
        rules: &ScheduleRules,
        parent: &State,
    ) -> Result<Option<FailedTicket>, LocalFault> {
        let Some((key, failed)) = self.get_first_entry() else {
            return Ok(None);
        };
        let (key, failed) = (key.clone(), failed.clone());
        if self.added.remove(&key).is_none() {
            self.stored = scan_failed_tickets(parent, &self.contract, Some(&key), 1)?.pop();
            self.removed_keys.push(key);
        }
        self.delta_bytes = (self.delta_bytes).saturating_sub_unsigned(count_bytes(rules, &failed));
        Ok(Some(failed))
    }

    pub fn insert(&mut self, rules: &ScheduleRules, failed: FailedTicket) {
        self.delta_bytes = (self.delta_bytes).saturating_add_unsigned(count_bytes(rules, &failed));
        self.added.insert(create_key(&failed), failed);
    }

    /// Adds the block's changes to `writes`. Its transactions have left `state`.
    pub fn finish_block(self, state: &State, writes: &mut WriteSet) -> Result<(), LocalFault> {
        writes.extend(self.removed_keys.into_iter().map(|key| (key, None)));
        let added = self.added.into_iter();
        writes.extend(added.map(|(key, failed)| (key, Some(encode(&failed).into()))));
        if self.delta_bytes != 0 {
            let total_bytes =
                read_failed_bytes(state, &self.contract)?.saturating_add_signed(self.delta_bytes);
            let value = (total_bytes > 0).then(|| encode(&total_bytes).into());
            writes.insert(create_total_key(&self.contract), value);
        }
        Ok(())
    }
}

/// A failed ticket has the size of a scheduled call.
fn count_bytes(rules: &ScheduleRules, failed: &FailedTicket) -> u64 {
    (rules.overhead_bytes).saturating_add(failed.ticket.args.len().try_into().unwrap_or(u64::MAX))
}
