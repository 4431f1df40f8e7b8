//! Finds the ABI that a contract had in a given slot.

use std::num::NonZeroUsize;
use std::sync::Arc;

use lru::LruCache;
use meterchain_abi::{Abi, AbiError};
use meterchain_chain::records::{read_code, read_contract};
use meterchain_state::StateReader;
use meterchain_types::{Hash, LocalFault, Name};
use parking_lot::Mutex;

use crate::error::{ApiError, ApiResult};
use crate::queries::head_state::HeadState;

const CACHED_ABI_COUNT: NonZeroUsize = NonZeroUsize::new(256).unwrap();

/// A module's ABI, or the reason why it has none. A deployment does not need a valid ABI.
type ParsedAbi = Result<Arc<Abi>, AbiError>;

/// `None` if the contract had no code or no valid ABI.
pub type ReceiptAbi = Option<Arc<Abi>>;

pub struct AbiCache {
    by_code_hash: Mutex<LruCache<Hash, ParsedAbi>>,
    /// By contract and slot, which spares each receipt a read of the contract's record. The last part
    /// is the slot of an earlier state that the ABI was read from.
    by_slot: Mutex<LruCache<(Name, u64, u64), ReceiptAbi>>,
}

impl Default for AbiCache {
    fn default() -> Self {
        Self {
            by_code_hash: Mutex::new(LruCache::new(CACHED_ABI_COUNT)),
            by_slot: Mutex::new(LruCache::new(CACHED_ABI_COUNT)),
        }
    }
}

impl AbiCache {
    pub fn load_abi(
        &self,
        state: &impl StateReader,
        code_hash: &Hash,
    ) -> Result<ParsedAbi, LocalFault> {
        if let Some(abi) = self.by_code_hash.lock().get(code_hash) {
            return Ok(abi.clone());
        }
        let abi = Abi::from_wasm(&read_code(state, code_hash)?).map(Arc::new);
        self.by_code_hash.lock().put(*code_hash, abi.clone());
        Ok(abi)
    }

    /// Returns the ABI that decodes the receipts of `slot`. A local fault leaves them undecoded,
    /// because it must not hide that a transaction is final.
    pub fn find_receipt_abi(&self, head: &HeadState, contract: Name, slot: u64) -> ReceiptAbi {
        self.load_receipt_abi(head, contract, slot)
            .inspect_err(|fault| tracing::error!(%fault, %contract, "cannot read an ABI"))
            .ok()?
    }

    pub fn load_receipt_abi(
        &self,
        head: &HeadState,
        contract: Name,
        slot: u64,
    ) -> Result<ReceiptAbi, LocalFault> {
        let key = (contract, slot, slot.min(head.header.slot));
        if let Some(abi) = self.by_slot.lock().get(&key) {
            return Ok(abi.clone());
        }
        let abi = match find_active_code_hash(&head.state, contract, slot)? {
            Some(code_hash) => self.load_abi(&head.state, &code_hash)?.ok(),
            None => None,
        };
        self.by_slot.lock().put(key, abi.clone());
        Ok(abi)
    }

    pub fn clear_slots(&self) {
        self.by_slot.lock().clear();
    }

    pub fn load_active_abi(
        &self,
        state: &impl StateReader,
        contract: Name,
        slot: u64,
    ) -> ApiResult<Arc<Abi>> {
        let code_hash = find_active_code_hash(state, contract, slot)?
            .ok_or_else(|| ApiError::unknown_contract(contract))?;
        Ok(self.load_abi(state, &code_hash)??)
    }
}

pub fn find_active_code_hash(
    state: &impl StateReader,
    contract: Name,
    slot: u64,
) -> Result<Option<Hash>, LocalFault> {
    Ok(read_contract(state, &contract)?
        .and_then(|record| Some(record.get_active_version(slot)?.code_hash)))
}
