//! Finds the ABI that a contract had in a given slot.

use std::num::NonZeroUsize;
use std::sync::Arc;

use lru::LruCache;
use meterchain_abi::{Abi, AbiError};
use meterchain_chain::records::{read_code, read_contract};
use meterchain_state::State;
use meterchain_types::{Hash, LocalFault, Name};
use parking_lot::Mutex;

use crate::error::{ApiError, ApiResult};

const CACHED_ABI_COUNT: NonZeroUsize = NonZeroUsize::new(256).unwrap();

/// A module's ABI, or the reason why it has none. A deployment does not need a valid ABI.
type ParsedAbi = Result<Arc<Abi>, AbiError>;

/// Parsed ABIs by code hash.
pub struct AbiCache(Mutex<LruCache<Hash, ParsedAbi>>);

impl Default for AbiCache {
    fn default() -> Self {
        Self(Mutex::new(LruCache::new(CACHED_ABI_COUNT)))
    }
}

impl AbiCache {
    pub fn load_abi(&self, state: &State, code_hash: &Hash) -> Result<ParsedAbi, LocalFault> {
        if let Some(abi) = self.0.lock().get(code_hash) {
            return Ok(abi.clone());
        }
        let abi = Abi::from_wasm(&read_code(state, code_hash)?).map(Arc::new);
        self.0.lock().put(*code_hash, abi.clone());
        Ok(abi)
    }

    pub fn load_active_abi(&self, state: &State, contract: Name, slot: u64) -> ApiResult<Arc<Abi>> {
        let code_hash = find_active_code_hash(state, contract, slot)?
            .ok_or_else(|| ApiError::unknown_contract(contract))?;
        Ok(self.load_abi(state, &code_hash)??)
    }
}

pub fn find_active_code_hash(
    state: &State,
    contract: Name,
    slot: u64,
) -> Result<Option<Hash>, LocalFault> {
    Ok(read_contract(state, &contract)?
        .and_then(|record| Some(record.get_active_version(slot)?.code_hash)))
}
