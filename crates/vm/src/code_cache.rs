//! The contracts that can run without being loaded from state.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::RwLock;

use crate::contract::{Code, CodeKey, Contract, PreparedModule};

/// Evicts the least recently used contracts above its capacity.
pub(crate) struct CodeCache {
    capacity_bytes: usize,
    entries: RwLock<Entries>,
    /// Counts insertions, which is precise enough to order entries for eviction.
    generation: AtomicU64,
}

#[derive(Default)]
struct Entries {
    contracts: BTreeMap<CodeKey, Arc<Contract>>,
    size_bytes: usize,
}

impl Entries {
    fn remove_contract(&mut self, key: &CodeKey) {
        if let Some(contract) = self.contracts.remove(key) {
            self.size_bytes = self.size_bytes.saturating_sub(contract.get_size_bytes());
        }
    }
}

impl CodeCache {
    pub fn new(capacity_bytes: usize) -> Self {
        Self {
            capacity_bytes,
            entries: RwLock::default(),
            generation: AtomicU64::new(0),
        }
    }

    pub fn find_contract(&self, key: &CodeKey) -> Option<Arc<Contract>> {
        self.entries.read().contracts.get(key).cloned()
    }

    pub fn has_native_code(&self, key: &CodeKey) -> bool {
        self.find_contract(key)
            .is_some_and(|contract| matches!(contract.code, Code::Native(_)))
    }

    /// Writes only after an insertion, so that threads which call one contract do not contend.
    pub fn record_use(&self, contract: &Contract) {
        let generation = self.generation.load(Relaxed);
        if contract.last_used_generation.load(Relaxed) != generation {
            contract.last_used_generation.store(generation, Relaxed);
        }
    }

    /// Returns the cached contract. Only native code replaces an existing entry.
    pub fn insert_contract(&self, module: Arc<PreparedModule>, code: Code) -> Arc<Contract> {
        let mut entries = self.entries.write();
        if let (Code::Interpreted(_), Some(existing)) = (&code, entries.contracts.get(&module.key))
        {
            return Arc::clone(existing);
        }
        entries.remove_contract(&module.key);
        let generation = self.generation.fetch_add(1, Relaxed).saturating_add(1);
        let contract = Arc::new(Contract {
            module,
            code,
            last_used_generation: generation.into(),
        });
        entries.size_bytes = entries.size_bytes.saturating_add(contract.get_size_bytes());
        while entries.size_bytes > self.capacity_bytes
            && let Some((&oldest_key, _)) = (entries.contracts.iter())
                .min_by_key(|(_, entry)| entry.last_used_generation.load(Relaxed))
        {
            entries.remove_contract(&oldest_key);
        }
        (entries.contracts).insert(contract.module.key, Arc::clone(&contract));
        contract
    }
}
