//! Configures wasmtime and compiles instrumented modules.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use meterchain_types::LocalFault;
use wasmtime::{
    Config, InstancePre, Linker, Module, ModuleExport, PoolingAllocationConfig,
    WasmBacktraceDetails,
};

use crate::imports::create_linker;
use crate::instance::StoreData;
use crate::instrument::{MEMORY_EXPORT, encode_module};
use crate::limits::{MAX_TABLE_ELEMENTS, PAGE_BYTES};
use crate::native_stack::{WASM_STACK_BYTES, run_on_stack};
use crate::validate::ValidModule;
use crate::{to_fault, to_usize};

/// Instances alive at once: 128 threads at the maximum call depth.
const POOL_SLOT_COUNT: u32 = 1024;

static LINKER: LazyLock<wasmtime::Result<Linker<StoreData>>> =
    LazyLock::new(|| create_linker(&wasmtime::Engine::new(&create_config())?));

/// Native code for one module, linked to the host functions.
pub(crate) struct CompiledContract {
    pub linked_module: InstancePre<StoreData>,
    pub actions: BTreeMap<String, ModuleExport>,
    pub memory: ModuleExport,
    pub initial_pages: usize,
    pub maximum_pages: u64,
    pub size_bytes: usize,
}

fn create_config() -> Config {
    let mut pool = PoolingAllocationConfig::new();
    pool.total_core_instances(POOL_SLOT_COUNT)
        .total_memories(POOL_SLOT_COUNT)
        .total_tables(POOL_SLOT_COUNT)
        .table_elements(MAX_TABLE_ELEMENTS)
        .linear_memory_keep_resident(const { 4 * PAGE_BYTES })
        .table_keep_resident(PAGE_BYTES);
    let mut config = Config::new();
    config
        .allocation_strategy(pool)
        .cranelift_nan_canonicalization(true)
        // Only the instrumenter's hints reach wasmtime; a module's own are dropped.
        .wasm_branch_hinting(true)
        .max_wasm_stack(WASM_STACK_BYTES)
        // Unused, but wasmtime requires it to be at least `max_wasm_stack`.
        .async_stack_size(WASM_STACK_BYTES)
        .wasm_backtrace_max_frames(None)
        .wasm_backtrace_details(WasmBacktraceDetails::Disable)
        .generate_address_map(false);
    config
}

/// Compiles deployed code. It has passed validation before, so any failure is a local fault.
pub(crate) fn compile_contract(code: &[u8]) -> Result<CompiledContract, LocalFault> {
    let linker = LINKER.as_ref().map_err(to_fault)?;
    let source = ValidModule::parse(code).map_err(to_fault)?;
    let instrumented = encode_module(&source).map_err(to_fault)?;
    let module =
        run_on_stack(|| Module::from_binary(linker.engine(), &instrumented))?.map_err(to_fault)?;
    let find_export = |name: &str| {
        module
            .get_export_index(name)
            .ok_or_else(|| to_fault(format_args!("instrumented module lacks export `{name}`")))
    };
    let mut actions = BTreeMap::new();
    for (action_index, (name, _)) in source.actions.iter().enumerate() {
        actions.insert((*name).to_owned(), find_export(&action_index.to_string())?);
    }
    let image = module.image_range();
    Ok(CompiledContract {
        linked_module: linker.instantiate_pre(&module).map_err(to_fault)?,
        actions,
        memory: find_export(MEMORY_EXPORT)?,
        initial_pages: to_usize(source.initial_pages),
        maximum_pages: source.maximum_pages,
        size_bytes: image.end.addr().saturating_sub(image.start.addr()),
    })
}
