//! A module in the form in which it runs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use bytes::Bytes;
use meterchain_types::{ErrorCode, Hash, LocalFault, Rules};
use parking_lot::MutexGuard;

use crate::block_usage::BlockUsage;
use crate::compile_trigger::CompileTrigger;
use crate::instrument::{encode_module, instrument_functions, list_global_exports};
use crate::interpreter::InterpretedCode;
use crate::limits::RED_ZONE_BYTES;
use crate::memory_image::MemoryImage;
use crate::native::NativeCode;
use crate::validate::ValidModule;
use crate::{Halt, to_fault, to_usize};

/// Distinguishes the caches of one process.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct CacheId(pub u64);

/// Identifies a [`Contract`] in every cache. Instrumentation writes a version's prices into the code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct CodeKey {
    pub code_hash: Hash,
    /// The first version that prepares a module in the same way, so that an upgrade keeps the code.
    protocol_version: u32,
}

impl CodeKey {
    pub fn new(rules: &Rules, code_hash: Hash) -> Self {
        let get_inputs = |Rules { engine, .. }: &Rules| {
            (
                engine.fuel.instructions,
                engine.detects_memory_stack_overflow,
            )
        };
        let first = (Rules::ALL.into_iter()).find(|other| get_inputs(other) == get_inputs(rules));
        Self {
            code_hash,
            protocol_version: first.unwrap_or(rules).version,
        }
    }
}

/// What the time to load and to instantiate a module depends on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ModuleSize {
    /// The length of the deployed module.
    pub byte_count: usize,
    /// What a new instance sets up: functions, globals, actions, table elements, segments, and one
    /// item for each 64 bytes of data.
    pub item_count: usize,
}

const DATA_BYTES_PER_ITEM: usize = 64;

impl ModuleSize {
    fn new(code: &[u8], module: &ValidModule<'_>) -> Self {
        let data_counts = (module.data.iter()).map(|(_, bytes)| bytes.len() / DATA_BYTES_PER_ITEM);
        let counts = [
            module.function_types.len(),
            module.globals.len(),
            module.actions.len(),
            to_usize(module.table_size.unwrap_or(0)),
            module.elements.len(),
            module.data.len(),
        ];
        Self {
            byte_count: code.len(),
            item_count: data_counts.chain(counts).fold(0, usize::saturating_add),
        }
    }
}

/// An instrumented module with what its calls need to know. Creating one takes linear time.
pub(crate) struct PreparedModule {
    pub key: CodeKey,
    pub size: ModuleSize,
    pub instrumented: Bytes,
    /// The length of the largest instrumented function.
    pub max_function_bytes: usize,
    /// The export names of the mutable globals, in order.
    pub global_exports: Vec<String>,
    pub action_indices: BTreeMap<String, usize>,
    pub memory_image: MemoryImage,
    pub initial_pages: u64,
    pub maximum_pages: u64,
    /// Whether the compiler is known to need little time and memory for it.
    pub is_cheap_to_compile: bool,
    /// Whether global 0 is the pointer to a stack in memory, so that [`classify_failure`] applies.
    pub has_stack_pointer: bool,
    pub block_usage: BlockUsage,
}

/// Names the cause of an access outside memory if the stack, which grows down to 0, is exhausted.
pub(crate) fn classify_failure(halt: Halt, stack_pointer: Option<i32>) -> Halt {
    match (halt, stack_pointer) {
        (Halt::Outcome(ErrorCode::MemoryOutOfBounds), Some(..RED_ZONE_BYTES)) => {
            ErrorCode::StackOverflow.into()
        }
        (halt, _) => halt,
    }
}

impl PreparedModule {
    /// Instruments deployed `code`. It has passed validation before, so any failure is a local fault.
    /// `check_interruption` is called after each function, and its error ends the work.
    pub fn new<E: From<LocalFault>>(
        rules: &Rules,
        code_hash: Hash,
        code: &[u8],
        mut check_interruption: impl FnMut() -> Result<(), E>,
    ) -> Result<Self, E> {
        let source = ValidModule::parse(code).map_err(to_fault)?;
        let functions = instrument_functions(rules, &source)
            .map(|function| check_interruption().and_then(|()| Ok(function.map_err(to_fault)?)))
            .collect::<Result<Vec<_>, E>>()?;
        let function_lengths = functions.iter().map(|(body, _)| body.byte_len());
        let action_names = source.actions.iter().map(|(name, _)| (*name).to_owned());
        Ok(Self {
            key: CodeKey::new(rules, code_hash),
            size: ModuleSize::new(code, &source),
            max_function_bytes: function_lengths.max().unwrap_or(0),
            instrumented: encode_module(&source, functions).map_err(to_fault)?.into(),
            global_exports: list_global_exports(&source).map(|(name, _)| name).collect(),
            action_indices: action_names.zip(0..).collect(),
            memory_image: MemoryImage::new(&source.data),
            initial_pages: source.initial_pages,
            maximum_pages: source.maximum_pages,
            is_cheap_to_compile: source.check_merges(Rules::LATEST).is_ok(),
            has_stack_pointer: rules.engine.detects_memory_stack_overflow
                && source.has_stack_pointer(),
            block_usage: BlockUsage::new(),
        })
    }
}

/// The two ways to run a module, which give equal results.
pub(crate) enum Code {
    Native(NativeCode),
    Interpreted(InterpretedCode),
}

/// An entry of the code cache.
pub(crate) struct Contract {
    pub module: Arc<PreparedModule>,
    pub code: Code,
    /// Orders the cache for eviction.
    pub last_used_generation: AtomicU64,
    pub cache_id: CacheId,
    /// The duration of a background compilation, for native code from one.
    pub compile_us: Option<u64>,
    /// Whether this is interpreted code that replaces unshared native code in a leader's runs.
    pub is_fallback: bool,
    is_evicted: AtomicBool,
}

impl Contract {
    pub fn new(module: Arc<PreparedModule>, code: Code, cache_id: CacheId) -> Self {
        Self {
            module,
            code,
            last_used_generation: 0.into(),
            cache_id,
            compile_us: None,
            is_fallback: false,
            is_evicted: AtomicBool::new(false),
        }
    }

    /// Returns whether this is native code that the other producers may not have in `slot`.
    pub fn is_unshared(&self, slot: u64) -> bool {
        (self.compile_us)
            .is_some_and(|compile_us| !self.module.block_usage.is_shared(slot, compile_us))
    }

    /// Returns whether the cache has dropped this entry, or has replaced it with native code.
    pub fn is_evicted(&self) -> bool {
        self.is_evicted.load(Relaxed)
    }

    pub fn mark_evicted(&self) {
        self.is_evicted.store(true, Relaxed);
    }

    /// Returns `None` for native code.
    pub fn get_trigger(&self) -> Option<MutexGuard<'_, CompileTrigger>> {
        match &self.code {
            Code::Native(_) => None,
            Code::Interpreted(code) => Some(code.trigger.lock()),
        }
    }

    pub fn get_size_bytes(&self) -> usize {
        let code_bytes = match &self.code {
            Code::Native(code) => code.size_bytes,
            Code::Interpreted(code) => code.size_bytes,
        };
        code_bytes
            .saturating_add(self.module.instrumented.len())
            .saturating_add(self.module.memory_image.get_size_bytes())
    }
}
