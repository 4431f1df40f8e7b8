//! A state that is read from followers, with a proof of each read.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock, Weak};

use ahash::HashMap;
use bytes::Bytes;
use lru::LruCache;
use meterchain_api::link::{MAX_SCAN_BYTES, Reply};
use meterchain_api::{ApiError, RemoteState};
use meterchain_chain::records::read_contract;
use meterchain_state::{PartialState, Proof, ScanOrder, StateRead, StateReader};
use meterchain_types::state_key::{self, CODE_PREFIX, CONTRACT_PREFIX};
use meterchain_types::{Block, BlockEntry, ErrorCode, LocalFault, Name, SignedHeader, Ticket};
use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::error::LinkError;
use crate::shared::Shared;
use crate::state_reads::verify_reply;

/// A head is replaced every slot. This bounds its memory while the chain halts.
const MAX_CACHED_READ_COUNT: usize = 8_192;
/// A larger result is shared only by concurrent reads.
const MAX_CACHED_RESULT_BYTES: usize = 4 << 10;
const MAX_CODE_BYTES: usize = 128 << 20;

type Entries = Vec<(Bytes, Bytes)>;
type SharedResult = Arc<OnceLock<Result<Entries, LocalFault>>>;

/// Modules by state key. Such a key names a hash, so its value is the same at every height.
pub struct CodeCache(Mutex<(LruCache<Vec<u8>, Bytes>, usize)>);

impl Default for CodeCache {
    fn default() -> Self {
        Self(Mutex::new((LruCache::unbounded(), 0)))
    }
}

impl CodeCache {
    fn get_code(&self, key: &[u8]) -> Option<Bytes> {
        self.0.lock().0.get(key).cloned()
    }

    fn insert_code(&self, key: &[u8], code: Bytes) {
        let (modules, byte_count) = &mut *self.0.lock();
        *byte_count += code.len();
        *byte_count -= modules.put(key.to_vec(), code).map_or(0, |code| code.len());
        while *byte_count > MAX_CODE_BYTES
            && let Some((_, code)) = modules.pop_lru()
        {
            *byte_count -= code.len();
        }
    }
}

/// The state after one verified header.
pub struct ProvenState {
    shared: Weak<Shared>,
    pub header: Arc<SignedHeader>,
    /// The record of every contract, if this state has been the head.
    contracts: Option<PartialState>,
    results: Mutex<HashMap<StateRead, SharedResult>>,
}

impl ProvenState {
    pub fn new(
        shared: Weak<Shared>,
        header: Arc<SignedHeader>,
        contracts: Option<PartialState>,
    ) -> Self {
        Self {
            shared,
            header,
            contracts,
            results: Mutex::default(),
        }
    }

    fn block_on_read(&self, read: &StateRead) -> Result<Arc<PartialState>, LocalFault> {
        let create_fault = |message: &str| LocalFault::Upstream(message.to_owned());
        let shared =
            (self.shared.upgrade()).ok_or_else(|| create_fault("the gateway has no block yet"))?;
        let state = (shared.reads.block_on_read(&self.header, Some(read.clone())))
            .map_err(|error| create_fault(&error.body.message))?;
        state.ok_or_else(|| {
            let height = self.header.height;
            create_fault(&format!(
                "the follower no longer has the state at height {height}"
            ))
        })
    }

    /// Concurrent and later calls with the same `read` share one request. A scan can end at
    /// [`MAX_SCAN_BYTES`].
    fn read_entries(&self, read: StateRead) -> Result<Entries, LocalFault> {
        let (StateRead::Key(start) | StateRead::Range { prefix: start, .. }) = &read;
        if let Some(contracts) =
            (self.contracts.as_ref()).filter(|_| start.first() == Some(&CONTRACT_PREFIX))
        {
            return contracts.read_entries(&read);
        }
        if Handle::try_current().is_ok() {
            return Err(LocalFault::Upstream(
                "a read would block an I/O thread".to_owned(),
            ));
        }
        let cell = {
            let mut results = self.results.lock();
            if results.len() >= MAX_CACHED_READ_COUNT {
                results.clear();
            }
            results.entry(read.clone()).or_default().clone()
        };
        let result = cell.get_or_init(|| {
            let result = (self.block_on_read(&read))
                .and_then(|state| state.read_page(&read, MAX_SCAN_BYTES));
            let count_bytes = |entries: &Entries| -> usize {
                entries
                    .iter()
                    .map(|(key, value)| key.len() + value.len())
                    .sum()
            };
            if !(result.as_ref())
                .is_ok_and(|entries| count_bytes(entries) <= MAX_CACHED_RESULT_BYTES)
            {
                self.results.lock().remove(&read);
            }
            result
        });
        result.clone()
    }

    /// Returns the reads of the modules that are not in memory and whose ABIs decode `block`.
    pub fn list_missing_code(&self, shared: &Shared, block: &Block) -> Vec<StateRead> {
        let find_key = |contract: Name| {
            let record = read_contract(self, &contract).ok()??;
            Some(state_key::code(
                &record.get_active_version(block.header.slot)?.code_hash,
            ))
        };
        (list_contracts(&block.entries)
            .into_iter()
            .filter_map(find_key))
        .filter(|key| shared.code.get_code(key).is_none())
        .map(|key| StateRead::Key(key.into()))
        .collect()
    }

    /// Keeps the modules in the `reply` to `reads`.
    pub fn store_code(
        &self,
        shared: &Shared,
        reply: Reply,
        reads: &[StateRead],
    ) -> Result<(), LinkError> {
        let state = verify_reply(&self.header, reply, reads)?.ok_or_else(|| {
            ApiError::upstream_unavailable("the follower no longer has the gateway's state")
        })?;
        for (key, code) in reads
            .iter()
            .flat_map(|read| state.read_entries(read))
            .flatten()
        {
            shared.code.insert_code(&key, code);
        }
        Ok(())
    }
}

/// Returns the contracts that `entries` name.
fn list_contracts(entries: &[BlockEntry]) -> BTreeSet<Name> {
    let mut contracts = BTreeSet::new();
    for entry in entries {
        let receipt = &entry.receipt;
        contracts.extend(entry.transaction.iter_calls().map(|call| call.contract));
        contracts.extend(receipt.events.iter().map(|event| event.contract));
        let tickets = receipt.events.iter().filter_map(Ticket::from_event);
        contracts.extend(tickets.map(|ticket| ticket.contract));
        contracts.extend(receipt.calls.iter().map(|receipt| receipt.call.contract));
        let call_errors = receipt.iter_failed_calls().map(|call| call.error_code);
        for error_code in call_errors.chain(receipt.error_code) {
            if let ErrorCode::Aborted { contract, .. } = error_code {
                contracts.insert(contract);
            }
        }
    }
    contracts
}

impl StateReader for ProvenState {
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, LocalFault> {
        let shared = self
            .shared
            .upgrade()
            .filter(|_| key.first() == Some(&CODE_PREFIX));
        if let Some(code) = shared.as_ref().and_then(|shared| shared.code.get_code(key)) {
            return Ok(Some(code));
        }
        let value =
            (self.read_entries(StateRead::Key(key.to_vec()))?.pop()).map(|(_, value)| value);
        if let Some((shared, code)) = shared.zip(value.clone()) {
            shared.code.insert_code(key, code);
        }
        Ok(value)
    }

    fn scan_in_order(
        &self,
        order: ScanOrder,
        prefix: &[u8],
        cursor: Option<&[u8]>,
        limit: usize,
    ) -> Result<Entries, LocalFault> {
        let mut entries = Entries::new();
        loop {
            let cursor = entries.last().map_or(cursor, |(key, _)| Some(&key[..]));
            let read = StateRead::from_scan(order, prefix, cursor, limit - entries.len());
            let page = self.read_entries(read)?;
            let byte_count: usize = page
                .iter()
                .rev()
                .skip(1)
                .map(|(_, value)| value.len())
                .sum();
            entries.extend(page);
            if byte_count <= MAX_SCAN_BYTES || entries.len() == limit {
                return Ok(entries);
            }
        }
    }
}

impl RemoteState for ProvenState {
    fn prove_key(&self, key: &[u8]) -> Result<Proof, LocalFault> {
        (self.block_on_read(&StateRead::Key(key.to_vec()))?).prove_key(key)
    }

    fn read_page(&self, read: StateRead) -> Result<Entries, LocalFault> {
        self.read_entries(read)
    }
}

#[cfg(test)]
mod tests {
    use meterchain_types::{Hash, Receipt, SignedTransaction, TransactionId};

    use super::*;

    #[test]
    fn contract_of_a_ticket_that_a_nested_call_commits_is_listed() {
        let create_ticket = |contract: &str| Ticket {
            id: TransactionId([0; 32]),
            sender: Name::OPERATOR,
            contract: contract.parse().unwrap(),
            action: "settle".parse().unwrap(),
            args: Vec::new(),
            max_fuel: 1,
            caller: None,
        };
        let (caller, callee) = (create_ticket("caller"), create_ticket("callee"));
        let receipt = Receipt {
            events: vec![callee.to_event()],
            ..Receipt::default()
        };
        let entry = BlockEntry {
            transaction: SignedTransaction::new(
                caller.create_settlement(meterchain_types::Rules::LATEST, 0, Hash::ZERO, 0),
                Vec::new(),
            ),
            receipt: receipt.into(),
        };
        assert!(list_contracts(&[entry]).contains(&callee.contract));
    }
}
