//! The tickets whose attempts have failed, and the order of their retries.
//!
//! A retry's due slot follows from the slot of the commit and the number of attempts alone, so no
//! leader's delay can move it relative to the contract's other tickets.

use std::collections::BTreeMap;

use bytes::Bytes;
use meterchain_state::{State, StateReader, WriteSet};
use meterchain_types::state_key::TICKET_PREFIX;
use meterchain_types::{FailedTicket, LocalFault, Name, ScheduleRules, encode, state_key};

use crate::records::{decode_record, read_storage_usage};

/// The second byte of the key of a [`FailedTicket`], with the contract, the due slot and the ticket's id.
pub(crate) const FAILED_TAG: u8 = 3;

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
    /// The change of the contract's storage usage.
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
            let usage_bytes =
                read_storage_usage(state, &self.contract)?.saturating_add_signed(self.delta_bytes);
            let key = state_key::storage_usage(&self.contract);
            writes.insert(key, Some(encode(&usage_bytes).into()));
        }
        Ok(())
    }
}

/// A failed ticket counts against its contract's storage quota as a scheduled call does.
fn count_bytes(rules: &ScheduleRules, failed: &FailedTicket) -> u64 {
    (rules.overhead_bytes).saturating_add(failed.ticket.args.len().try_into().unwrap_or(u64::MAX))
}
