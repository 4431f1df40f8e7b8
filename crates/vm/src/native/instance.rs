//! An instance of machine code.

use meterchain_types::LocalFault;
use wasmtime::{Global, Memory, Store, TypedFunc, Val};

use super::NativeCode;
use super::bridge::{StoreData, call_action};
use crate::contract::PreparedModule;
use crate::frame::Frame;
use crate::instance::Instance;
use crate::instrument::MEMORY_EXPORT;
use crate::{Halt, to_fault};

pub(crate) struct NativeInstance {
    store: Store<StoreData>,
    exports: wasmtime::Instance,
    memory: Memory,
    maximum_pages: u64,
    /// Every mutable global, in order, with its initial value.
    globals: Vec<(Global, Val)>,
    /// The actions by index, each resolved at its first call.
    actions: Vec<Option<TypedFunc<i64, i64>>>,
}

impl NativeInstance {
    pub fn new(code: &NativeCode, module: &PreparedModule) -> Result<Self, LocalFault> {
        let linked_module = &code.linked_module;
        let mut store = Store::new(linked_module.module().engine(), StoreData::default());
        let exports = linked_module.instantiate(&mut store).map_err(to_fault)?;
        let memory = exports
            .get_memory(&mut store, MEMORY_EXPORT)
            .ok_or_else(|| to_fault("instrumented module exports no memory"))?;
        let globals = (module.global_exports.iter())
            .map(|name| {
                let global = exports.get_global(&mut store, name)?;
                Some((global, global.get(&mut store)))
            })
            .collect::<Option<_>>()
            .ok_or_else(|| to_fault("instrumented module lacks the export of a global"))?;
        Ok(Self {
            store,
            exports,
            memory,
            maximum_pages: module.maximum_pages,
            globals,
            actions: vec![None; module.action_indices.len()],
        })
    }
}

impl Instance for NativeInstance {
    fn get_memory(&mut self) -> &mut [u8] {
        self.memory.data_mut(&mut self.store)
    }

    fn reset_globals(&mut self) -> Result<(), LocalFault> {
        (self.globals.iter())
            .try_for_each(|(global, initial_value)| global.set(&mut self.store, *initial_value))
            .map_err(to_fault)
    }

    fn get_first_global(&mut self) -> Option<i32> {
        self.globals.first()?.0.get(&mut self.store).i32()
    }

    fn call_action(&mut self, action_index: usize, frame: &mut Frame<'_, '_>) -> Result<(), Halt> {
        let function = match &mut self.actions[action_index] {
            Some(function) => function,
            unresolved => {
                let function = self
                    .exports
                    .get_typed_func(&mut self.store, &action_index.to_string());
                unresolved.insert(function.map_err(to_fault)?)
            }
        };
        let (memory, maximum_pages) = (self.memory, self.maximum_pages);
        call_action(&mut self.store, function, memory, maximum_pages, frame)
    }
}
