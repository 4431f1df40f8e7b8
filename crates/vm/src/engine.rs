//! The entry point for calls, and the cache of compiled contracts.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};

use meterchain_types::{ErrorCode, Hash, LocalFault, Name};
use parking_lot::{Mutex, RwLock};

use crate::compiler::{CompiledContract, compile_contract};
use crate::frame::Frame;
use crate::instance::LoadedContract;
use crate::native_stack::run_on_stack;
use crate::session::Session;
use crate::{Call, Execution, Halt, Host};

const DEFAULT_CACHE_BYTES: usize = 256 << 20;

/// Runs contracts on any number of threads at once. Clones share one compile cache, whose
/// contents never affect a result.
#[derive(Clone)]
pub struct Engine {
    cache: Arc<CompileCache>,
}

struct CompileCache {
    capacity_bytes: usize,
    entries: RwLock<BTreeMap<Hash, Arc<CompiledContract>>>,
    /// One lock for each compilation in progress, so that concurrent misses compile once.
    compile_locks: Mutex<BTreeMap<Hash, Arc<Mutex<()>>>>,
    /// Counts insertions, which is precise enough to order entries for eviction.
    generation: AtomicU64,
}

impl Default for Engine {
    fn default() -> Self {
        Self::new()
    }
}

impl Engine {
    /// Creates an engine with its own cache of up to 256 MiB of compiled code.
    pub fn new() -> Self {
        Self::with_cache_capacity(DEFAULT_CACHE_BYTES)
    }

    /// Creates an engine that evicts the least recently used code above `capacity_bytes`.
    pub fn with_cache_capacity(capacity_bytes: usize) -> Self {
        let cache = CompileCache {
            capacity_bytes,
            entries: RwLock::default(),
            compile_locks: Mutex::default(),
            generation: AtomicU64::new(0),
        };
        Self {
            cache: Arc::new(cache),
        }
    }

    /// Returns the process-wide engine, with which all nodes of a simulation compile a module once.
    pub fn shared() -> Self {
        static SHARED: LazyLock<Engine> = LazyLock::new(Engine::new);
        SHARED.clone()
    }

    /// Returns whether a call to the code with `code_hash` would run without compiling.
    pub fn is_prepared(&self, code_hash: &Hash) -> bool {
        self.cache.entries.read().contains_key(code_hash)
    }

    /// Compiles `code` unless it is cached. `code` must have passed [`crate::validate_module`].
    pub fn prepare(&self, code_hash: &Hash, code: &[u8]) -> Result<(), LocalFault> {
        self.cache.find_or_compile(code_hash, code).map(drop)
    }

    /// Runs the action of one transaction. An `Err` says nothing about the transaction.
    pub fn call(&self, host: &mut dyn Host, call: Call<'_>) -> Result<Execution, LocalFault> {
        let mut session = Session::new(self, host, call);
        let frame = Frame::new(&mut session, call.contract, call.args);
        let result = run_on_stack(|| frame.run_action(call.action))?;
        session.into_execution(result)
    }

    pub(crate) fn load_contract(
        &self,
        host: &mut dyn Host,
        name: &Name,
    ) -> Result<LoadedContract, Halt> {
        let code_hash = host
            .find_code_hash(name)?
            .ok_or(ErrorCode::UnknownContract)?;
        let contract = if let Some(contract) = LoadedContract::take_idle(&code_hash) {
            contract
        } else if let Some(compiled) = self.cache.find_contract(&code_hash) {
            LoadedContract::new(code_hash, compiled)
        } else {
            host.set_meter_paused(true);
            let compiled = host
                .load_code(name, &code_hash)
                .and_then(|code| self.cache.find_or_compile(&code_hash, &code));
            host.set_meter_paused(false);
            LoadedContract::new(code_hash, compiled?)
        };
        self.cache.record_use(&contract.compiled);
        Ok(contract)
    }
}

impl CompileCache {
    fn find_contract(&self, code_hash: &Hash) -> Option<Arc<CompiledContract>> {
        self.entries.read().get(code_hash).cloned()
    }

    /// Writes only after an insertion, so that threads which call one contract do not contend.
    fn record_use(&self, contract: &CompiledContract) {
        let generation = self.generation.load(Ordering::Relaxed);
        if contract.last_used_generation.load(Ordering::Relaxed) != generation {
            contract
                .last_used_generation
                .store(generation, Ordering::Relaxed);
        }
    }

    fn find_or_compile(
        &self,
        code_hash: &Hash,
        code: &[u8],
    ) -> Result<Arc<CompiledContract>, LocalFault> {
        let compile_lock = Arc::clone(self.compile_locks.lock().entry(*code_hash).or_default());
        let _guard = compile_lock.lock();
        let result = match self.find_contract(code_hash) {
            Some(contract) => Ok(contract),
            None => {
                compile_contract(code).map(|contract| self.insert_contract(code_hash, contract))
            }
        };
        self.compile_locks.lock().remove(code_hash);
        result
    }

    fn insert_contract(
        &self,
        code_hash: &Hash,
        contract: CompiledContract,
    ) -> Arc<CompiledContract> {
        let contract = Arc::new(contract);
        let mut entries = self.entries.write();
        let sizes = entries.values().map(|entry| entry.size_bytes);
        let mut total_bytes = sizes.fold(contract.size_bytes, usize::saturating_add);
        while total_bytes > self.capacity_bytes
            && let Some((&oldest_hash, oldest)) = entries
                .iter()
                .min_by_key(|(_, entry)| entry.last_used_generation.load(Ordering::Relaxed))
        {
            total_bytes = total_bytes.saturating_sub(oldest.size_bytes);
            entries.remove(&oldest_hash);
        }
        self.generation.fetch_add(1, Ordering::Relaxed);
        self.record_use(&contract);
        entries.insert(*code_hash, Arc::clone(&contract));
        contract
    }
}
