//! A module in the form in which it runs.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use bytes::Bytes;
use meterchain_types::{ErrorCode, Hash, LocalFault, Rules};

use crate::instrument::encode_module;
use crate::interpreter::InterpretedCode;
use crate::memory_image::MemoryImage;
use crate::native::NativeCode;
use crate::validate::ValidModule;
use crate::{Halt, to_fault};

/// Identifies a [`Contract`] in every cache. Instrumentation writes a version's prices into the code.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct CodeKey {
    pub code_hash: Hash,
    protocol_version: u32,
}

impl CodeKey {
    pub fn new(rules: &Rules, code_hash: Hash) -> Self {
        Self {
            code_hash,
            protocol_version: rules.version,
        }
    }
}

/// An instrumented module with what its calls need to know. Creating one takes linear time.
pub(crate) struct PreparedModule {
    pub key: CodeKey,
    pub instrumented: Bytes,
    pub action_indices: BTreeMap<String, usize>,
    pub memory_image: MemoryImage,
    pub initial_pages: u64,
    pub maximum_pages: u64,
    /// Whether the compiler is known to need little time and memory for it.
    pub is_cheap_to_compile: bool,
    /// Whether [`classify_failure`] applies.
    pub has_stack_pointer: bool,
}

/// The export of global 0, in which LLVM keeps the pointer to its stack in memory.
pub(crate) const STACK_POINTER_EXPORT: &str = "global0";
/// LLVM's leaf functions use this much stack without moving the pointer.
pub(crate) const RED_ZONE_BYTES: i32 = 128;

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
    pub fn new(rules: &Rules, code_hash: Hash, code: &[u8]) -> Result<Self, LocalFault> {
        let source = ValidModule::parse(code).map_err(to_fault)?;
        let action_names = source.actions.iter().map(|(name, _)| (*name).to_owned());
        Ok(Self {
            key: CodeKey::new(rules, code_hash),
            instrumented: encode_module(rules, &source).map_err(to_fault)?.into(),
            action_indices: action_names.zip(0..).collect(),
            memory_image: MemoryImage::new(&source.data),
            initial_pages: source.initial_pages,
            maximum_pages: source.maximum_pages,
            is_cheap_to_compile: source.check_merges(Rules::LATEST).is_ok(),
            has_stack_pointer: rules.engine.detects_memory_stack_overflow
                && source.has_stack_pointer(),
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
}

impl Contract {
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
