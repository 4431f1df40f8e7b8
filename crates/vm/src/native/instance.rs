//! Instances, and their reuse within a thread.
//!
//! Validation admits no instruction that changes a table or a segment, so an instance whose memory
//! and globals are restored cannot be told from a fresh one. Memory cannot shrink, so an instance
//! that has grown is dropped.

use std::cell::RefCell;
use std::sync::Arc;

use meterchain_types::LocalFault;
use wasmtime::{Global, Memory, Store, TypedFunc, Val};

use super::bridge::{StoreData, call_action};
use crate::contract::{Code, CodeKey, Contract, PreparedModule, classify_failure};
use crate::frame::Frame;
use crate::instrument::MEMORY_EXPORT;
use crate::memory_image::UsedPages;
use crate::{Halt, to_fault};

/// The idle instances of a thread have at most this many pages (16 MiB).
const MAX_IDLE_PAGES: u64 = 256;
/// Counted for each idle instance, to bound their number: each can reserve 4 GiB of address space.
const INSTANCE_OVERHEAD_PAGES: u64 = 4;

thread_local! {
    /// Least recently used first.
    static IDLE_CONTRACTS: RefCell<Vec<LoadedContract>> = const { RefCell::new(Vec::new()) };
}

/// A contract with the instance, if any, in which this thread last ran its native code.
pub(crate) struct LoadedContract {
    pub contract: Arc<Contract>,
    instance: Option<Instance>,
}

impl LoadedContract {
    pub fn new(contract: Arc<Contract>) -> Self {
        Self {
            contract,
            instance: None,
        }
    }

    /// Removes the contract with `key` from this thread's idle list.
    pub fn take_idle(key: &CodeKey) -> Option<Self> {
        IDLE_CONTRACTS.with_borrow_mut(|idle| {
            let index = idle
                .iter()
                .rposition(|loaded| loaded.contract.module.key == *key)?;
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
                instance.reset_state(module)?;
                instance
            }
            None => self.instance.insert(Instance::new(&self.contract)?),
        };
        let result = instance.run_action(action_index, module.maximum_pages, frame);
        let result = result.map_err(|halt| {
            let global = instance
                .globals
                .first()
                .filter(|_| module.has_stack_pointer);
            classify_failure(
                halt,
                global.and_then(|(global, _)| global.get(&mut instance.store).i32()),
            )
        });
        let has_grown = instance.memory.size(&instance.store) != module.initial_pages;
        if !has_grown && !matches!(result, Err(Halt::Fault(_))) {
            self.store_idle();
        }
        result
    }

    fn store_idle(self) {
        let count_pages = |idle: &[Self]| {
            let page_counts = idle.iter().map(|loaded| {
                loaded
                    .contract
                    .module
                    .initial_pages
                    .saturating_add(INSTANCE_OVERHEAD_PAGES)
            });
            page_counts.fold(0, u64::saturating_add)
        };
        IDLE_CONTRACTS.with_borrow_mut(|idle| {
            idle.push(self);
            while count_pages(idle) > MAX_IDLE_PAGES {
                idle.remove(0);
            }
        });
    }
}

struct Instance {
    store: Store<StoreData>,
    exports: wasmtime::Instance,
    memory: Memory,
    used_pages: UsedPages,
    /// Every mutable global, in order, with its initial value.
    globals: Vec<(Global, Val)>,
    /// The actions by index, each resolved at its first call.
    actions: Vec<Option<TypedFunc<i64, i64>>>,
}

impl Instance {
    fn new(contract: &Contract) -> Result<Self, LocalFault> {
        let Code::Native(code) = &contract.code else {
            return Err(to_fault("the contract has no native code"));
        };
        let module = &code.linked_module;
        let mut store = Store::new(module.module().engine(), StoreData::default());
        let exports = module.instantiate(&mut store).map_err(to_fault)?;
        let memory = exports
            .get_memory(&mut store, MEMORY_EXPORT)
            .ok_or_else(|| to_fault("instrumented module exports no memory"))?;
        let globals: Vec<_> = exports
            .exports(&mut store)
            .filter_map(|export| export.into_global())
            .collect();
        let globals = globals
            .into_iter()
            .map(|global| (global, global.get(&mut store)))
            .collect();
        Ok(Self {
            store,
            exports,
            memory,
            used_pages: UsedPages::default(),
            globals,
            actions: vec![None; contract.module.action_indices.len()],
        })
    }

    fn reset_state(&mut self, module: &PreparedModule) -> Result<(), LocalFault> {
        module
            .memory_image
            .restore_memory(self.memory.data_mut(&mut self.store), &mut self.used_pages);
        for (global, initial_value) in &self.globals {
            global
                .set(&mut self.store, *initial_value)
                .map_err(to_fault)?;
        }
        Ok(())
    }

    fn run_action(
        &mut self,
        action_index: usize,
        maximum_pages: u64,
        frame: &mut Frame<'_, '_>,
    ) -> Result<(), Halt> {
        let function = match &mut self.actions[action_index] {
            Some(function) => function,
            unresolved => {
                let function = self
                    .exports
                    .get_typed_func(&mut self.store, &action_index.to_string());
                unresolved.insert(function.map_err(to_fault)?)
            }
        };
        call_action(&mut self.store, function, self.memory, maximum_pages, frame)
    }
}
