//! Configures wasmtime and compiles instrumented modules.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::sync::atomic::AtomicU64;

use meterchain_types::LocalFault;
use wasmtime::{Config, InstancePre, Linker, Module, WasmBacktraceDetails};

use crate::bridge::StoreData;
use crate::imports::create_linker;
use crate::instrument::encode_module;
use crate::memory_image::MemoryImage;
use crate::native_stack::{WASM_STACK_BYTES, run_on_stack};
use crate::to_fault;
use crate::validate::ValidModule;

static LINKER: LazyLock<wasmtime::Result<Linker<StoreData>>> =
    LazyLock::new(|| create_linker(&wasmtime::Engine::new(&create_config())?));

/// Native code for one module, linked to the host functions.
pub(crate) struct CompiledContract {
    pub linked_module: InstancePre<StoreData>,
    pub action_indices: BTreeMap<String, usize>,
    pub memory_image: MemoryImage,
    pub initial_pages: u64,
    pub maximum_pages: u64,
    pub size_bytes: usize,
    /// Orders the compile cache for eviction.
    pub last_used_generation: AtomicU64,
}

fn create_config() -> Config {
    let mut config = Config::new();
    config
        // A copy-on-write image would hold one file descriptor for each cached module.
        .memory_init_cow(false)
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
    let code_range = module.image_range();
    let code_bytes = code_range
        .end
        .addr()
        .saturating_sub(code_range.start.addr());
    let memory_image = MemoryImage::new(&source.data);
    let action_names = source.actions.iter().map(|(name, _)| (*name).to_owned());
    Ok(CompiledContract {
        linked_module: linker.instantiate_pre(&module).map_err(to_fault)?,
        action_indices: action_names.zip(0..).collect(),
        size_bytes: code_bytes.saturating_add(memory_image.get_size_bytes()),
        memory_image,
        initial_pages: source.initial_pages,
        maximum_pages: source.maximum_pages,
        last_used_generation: AtomicU64::new(0),
    })
}
