//! The contracts that can run without being loaded from state.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::RwLock;

use crate::contract::{CacheId, Code, CodeKey, Contract};

static NEXT_CACHE_ID: AtomicU64 = AtomicU64::new(0);

/// Evicts the least recently used contracts above its capacity.
///
/// Native and interpreted code each have half of the capacity. Any call can load a module, so one
/// transaction could otherwise evict the native code of every contract in use.
pub(crate) struct CodeCache {
    pub id: CacheId,
    tier_capacity_bytes: usize,
    tiers: RwLock<Tiers>,
    /// Counts insertions, which is precise enough to order entries for eviction.
    generation: AtomicU64,
}

#[derive(Default)]
struct Tiers {
    native: Tier,
    interpreted: Tier,
}

impl Tiers {
    fn find_contract(&self, key: &CodeKey) -> Option<Arc<Contract>> {
        let contract = self.native.contracts.get(key);
        (contract.or_else(|| self.interpreted.contracts.get(key))).cloned()
    }
}

#[derive(Default)]
struct Tier {
    contracts: BTreeMap<CodeKey, Arc<Contract>>,
    size_bytes: usize,
}

impl Tier {
    fn remove_contract(&mut self, key: &CodeKey) {
        if let Some(contract) = self.contracts.remove(key) {
            contract.mark_evicted();
            self.size_bytes = self.size_bytes.saturating_sub(contract.get_size_bytes());
        }
    }

    fn insert_contract(&mut self, contract: Arc<Contract>, capacity_bytes: usize) {
        self.remove_contract(&contract.module.key);
        self.size_bytes = self.size_bytes.saturating_add(contract.get_size_bytes());
        while self.size_bytes > capacity_bytes
            && let Some((&oldest_key, _)) = (self.contracts.iter())
                .min_by_key(|(_, entry)| entry.last_used_generation.load(Relaxed))
        {
            self.remove_contract(&oldest_key);
        }
        self.contracts.insert(contract.module.key, contract);
    }
}

impl CodeCache {
    pub fn new(capacity_bytes: usize) -> Self {
        Self {
            id: CacheId(NEXT_CACHE_ID.fetch_add(1, Relaxed)),
            tier_capacity_bytes: capacity_bytes / 2,
            tiers: RwLock::default(),
            generation: AtomicU64::new(0),
        }
    }

    pub fn find_contract(&self, key: &CodeKey) -> Option<Arc<Contract>> {
        self.tiers.read().find_contract(key)
    }

    pub fn find_fallback(&self, key: &CodeKey) -> Option<Arc<Contract>> {
        self.tiers.read().interpreted.contracts.get(key).cloned()
    }

    pub fn has_native_code(&self, key: &CodeKey) -> bool {
        self.tiers.read().native.contracts.contains_key(key)
    }

    /// Writes only after an insertion, so that threads which call one contract do not contend.
    pub fn record_use(&self, contract: &Contract) {
        let generation = self.generation.load(Relaxed);
        if contract.last_used_generation.load(Relaxed) != generation {
            contract.last_used_generation.store(generation, Relaxed);
        }
    }

    /// Returns the cached contract. Only native code replaces an existing entry, and only a
    /// fallback is stored beside one.
    pub fn insert_contract(&self, contract: Contract) -> Arc<Contract> {
        let (mut tiers, key) = (self.tiers.write(), contract.module.key);
        let tier = match (&contract.code, tiers.find_contract(&key)) {
            (Code::Interpreted(_), Some(existing)) if !contract.is_fallback => return existing,
            (Code::Interpreted(_), _) => &mut tiers.interpreted,
            (Code::Native(_), _) => {
                tiers.interpreted.remove_contract(&key);
                &mut tiers.native
            }
        };
        let generation = self.generation.fetch_add(1, Relaxed).saturating_add(1);
        contract.last_used_generation.store(generation, Relaxed);
        let contract = Arc::new(contract);
        tier.insert_contract(Arc::clone(&contract), self.tier_capacity_bytes);
        contract
    }
}
