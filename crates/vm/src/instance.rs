//! Reuses the instances of both engines within a thread.
//!
//! Validation admits no instruction that changes a table or a segment, so an instance whose memory
//! and globals are restored cannot be told from a fresh one. Memory cannot shrink, so an instance
//! that has grown is dropped.

use std::cell::RefCell;
use std::sync::Arc;

use meterchain_types::LocalFault;

use crate::contract::{CacheId, Code, CodeKey, Contract, PreparedModule, classify_failure};
use crate::frame::Frame;
use crate::interpreter::InterpretedInstance;
use crate::limits::PAGE_BYTES;
use crate::memory_image::UsedPages;
use crate::native::NativeInstance;
use crate::{Halt, to_usize};

/// The idle instances of a thread have at most this many pages (16 MiB).
const MAX_IDLE_PAGES: u64 = 256;
/// Counted for each idle instance, to bound their number: each can reserve 4 GiB of address space.
const INSTANCE_OVERHEAD_PAGES: u64 = 4;

thread_local! {
    /// Least recently used first.
    static IDLE_CONTRACTS: RefCell<Vec<LoadedContract>> = const { RefCell::new(Vec::new()) };
}

/// A module's memory and globals in one of the engines.
pub(crate) trait Instance {
    fn get_memory(&mut self) -> &mut [u8];

    /// Gives each mutable global its initial value.
    fn reset_globals(&mut self) -> Result<(), LocalFault>;

    /// Returns the first mutable global, if it is an `i32`.
    fn get_first_global(&mut self) -> Option<i32>;

    /// Calls an action, whose host calls go to `frame`.
    fn call_action(&mut self, action_index: usize, frame: &mut Frame<'_, '_>) -> Result<(), Halt>;
}

/// A contract with the instance, if any, in which this thread last ran it.
pub(crate) struct LoadedContract {
    pub contract: Arc<Contract>,
    instance: Option<Box<dyn Instance>>,
    used_pages: UsedPages,
}

impl LoadedContract {
    pub fn new(contract: Arc<Contract>) -> Self {
        Self {
            contract,
            instance: None,
            used_pages: UsedPages::default(),
        }
    }

    /// Removes from this thread's idle list the contract that the cache `cache_id` has for `key`.
    pub fn take_idle(cache_id: CacheId, key: &CodeKey, is_fallback: bool) -> Option<Self> {
        IDLE_CONTRACTS.with_borrow_mut(|idle| {
            let index = idle.iter().rposition(|Self { contract, .. }| {
                contract.module.key == *key
                    && contract.cache_id == cache_id
                    && contract.is_fallback == is_fallback
                    && !contract.is_evicted()
            })?;
            Some(idle.remove(index))
        })
    }

    /// Runs an action from the module's initial state, then keeps the instance for reuse.
    pub fn run_action(
        mut self,
        action_index: usize,
        frame: &mut Frame<'_, '_>,
    ) -> Result<(), Halt> {
        let module = &*self.contract.module;
        let instance = match &mut self.instance {
            Some(instance) => {
                (module.memory_image).restore_memory(instance.get_memory(), &mut self.used_pages);
                instance.reset_globals()?;
                instance
            }
            None => (self.instance).insert(create_instance(&self.contract.code, module)?),
        };
        let result = instance.call_action(action_index, frame).map_err(|halt| {
            let stack_pointer = instance.get_first_global();
            classify_failure(halt, stack_pointer.filter(|_| module.has_stack_pointer))
        });
        let has_grown = instance.get_memory().len() / PAGE_BYTES != to_usize(module.initial_pages);
        if !has_grown && !matches!(result, Err(Halt::Fault(_))) {
            self.store_idle();
        }
        result
    }

    pub fn store_idle(self) {
        IDLE_CONTRACTS.with_borrow_mut(|idle| {
            idle.push(self);
            // An instance would keep evicted code in memory, beyond the cache's capacity.
            idle.retain(|loaded| !loaded.contract.is_evicted());
            while count_pages(idle) > MAX_IDLE_PAGES {
                idle.remove(0);
            }
        });
    }
}

fn count_pages(idle: &[LoadedContract]) -> u64 {
    (idle.iter())
        .map(|loaded| {
            (loaded.contract.module.initial_pages).saturating_add(INSTANCE_OVERHEAD_PAGES)
        })
        .fold(0, u64::saturating_add)
}

fn create_instance(code: &Code, module: &PreparedModule) -> Result<Box<dyn Instance>, LocalFault> {
    Ok(match code {
        Code::Native(code) => Box::new(NativeInstance::new(code, module)?),
        Code::Interpreted(code) => Box::new(InterpretedInstance::new(code, module)?),
    })
}
