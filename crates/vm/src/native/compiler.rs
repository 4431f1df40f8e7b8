//! Configures wasmtime, and turns instrumented modules into linked machine code.

use std::sync::{LazyLock, OnceLock};

use meterchain_platform::has_large_address_space;
use meterchain_types::LocalFault;
use wasmtime::{Config, InstancePre, Linker, Module, WasmBacktraceDetails};

use super::bridge::{StoreData, create_linker};
use crate::limits::{MAX_MEMORY_PAGES, PAGE_BYTES};
use crate::native_stack::{WASM_STACK_BYTES, run_on_stack};
use crate::to_fault;

static MEMORY_LAYOUT: OnceLock<MemoryLayout> = OnceLock::new();

/// How much address space an instance reserves. Machine code runs only under its compiler's layout.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum MemoryLayout {
    /// 4 GiB, so that no access needs a bounds check.
    Guarded,
    /// The largest memory. The checks are slower, so this is used only where the address space is
    /// scarce (`journal/decisions/execution/compilation.md`).
    Checked,
}

impl MemoryLayout {
    /// Returns the layout of this process, which the first call selects.
    pub fn get_current() -> Self {
        *MEMORY_LAYOUT.get_or_init(|| match has_large_address_space() {
            true => Self::Guarded,
            false => Self::Checked,
        })
    }

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Guarded => "guarded",
            Self::Checked => "checked",
        }
    }

    /// Selects the layout of a compiler's parent. It must precede any compilation.
    pub fn select_by_name(name: &str) {
        let is_guarded = name == Self::Guarded.get_name();
        MEMORY_LAYOUT.get_or_init(|| {
            if is_guarded {
                Self::Guarded
            } else {
                Self::Checked
            }
        });
    }
}

static LINKER: LazyLock<wasmtime::Result<Linker<StoreData>>> =
    LazyLock::new(|| create_linker(&wasmtime::Engine::new(&create_config())?));

fn get_linker() -> Result<&'static Linker<StoreData>, LocalFault> {
    LINKER.as_ref().map_err(to_fault)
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
    if MemoryLayout::get_current() == MemoryLayout::Checked {
        let page_bytes = u64::try_from(PAGE_BYTES).unwrap_or(u64::MAX);
        config
            .memory_reservation(page_bytes.saturating_mul(MAX_MEMORY_PAGES.into()))
            .memory_guard_size(page_bytes)
            .memory_may_move(false);
    }
    config
}

/// Compiles an instrumented module into the bytes that [`NativeCode::load_artifact`] accepts.
/// Neither its time nor its memory is bounded.
pub(crate) fn compile_artifact(instrumented: &[u8]) -> Result<Vec<u8>, LocalFault> {
    let engine = get_linker()?.engine();
    run_on_stack(|| engine.precompile_module(instrumented))?.map_err(to_fault)
}

/// Machine code for one module, linked to the host functions.
pub(crate) struct NativeCode {
    pub(super) linked_module: InstancePre<StoreData>,
    pub size_bytes: usize,
}

impl NativeCode {
    /// Loads `artifact`, which must be the whole result of [`compile_artifact`] in this executable.
    pub fn load_artifact(artifact: &[u8]) -> Result<Self, LocalFault> {
        let linker = get_linker()?;
        #[expect(unsafe_code, reason = "wasmtime cannot verify machine code")]
        // SAFETY: Every artifact comes from `compile_artifact`, in this process or through a pipe
        // from a child that exited successfully. None is stored or received.
        let module = unsafe { Module::deserialize(linker.engine(), artifact) }.map_err(to_fault)?;
        Ok(Self {
            linked_module: linker.instantiate_pre(&module).map_err(to_fault)?,
            size_bytes: artifact.len(),
        })
    }
}
