//! The limits on modules and calls that all protocol versions share; the others are in
//! [`EngineRules`](meterchain_types::EngineRules). Changing one changes which blocks are valid.

/// Size of a module, custom sections included.
pub const MAX_MODULE_BYTES: usize = 512 * 1024;
/// Function types in a module.
pub const MAX_TYPES: usize = 512;
/// Imports of a module.
pub const MAX_IMPORTS: usize = 64;
/// Functions defined in a module.
pub const MAX_FUNCTIONS: usize = 4096;
/// Globals in a module.
pub const MAX_GLOBALS: usize = 128;
/// Exports of a module.
pub const MAX_EXPORTS: usize = 256;
/// Data segments in a module, and separately element segments.
pub const MAX_SEGMENTS: usize = 1024;
/// Size of the function table, and the total length of the element segments.
pub const MAX_TABLE_ELEMENTS: usize = 4096;
/// Parameters of a function type.
pub const MAX_PARAMETERS: usize = 32;
/// Results of a function type.
pub const MAX_RESULTS: usize = 4;
/// Locals of a function, parameters included.
pub const MAX_LOCALS: usize = 512;
/// Instructions in a function. Each `br_table` target counts as one.
pub const MAX_FUNCTION_INSTRUCTIONS: usize = 32_768;
/// Nested blocks in a function.
pub const MAX_BLOCK_DEPTH: usize = 512;
/// Values on the operand stack of a function.
pub const MAX_OPERAND_STACK_HEIGHT: usize = 256;
/// Bounds compile time: the sum over all functions of
/// `branches × (branches / 8 + locals + operand stack height)`.
pub const MAX_COMPLEXITY: usize = 4_000_000;
/// Estimated compile time for each byte of a function body. A unit of complexity adds 1 µs.
pub const COMPILE_US_PER_BYTE: usize = 8;
/// Estimated compile time of an empty function.
pub const COMPILE_US_PER_FUNCTION: usize = 200;
/// Estimated compile time that one contract's deployments may cause per slot: a tenth of a core.
pub const COMPILE_US_PER_SLOT: usize = 50_000;

/// Size of a WebAssembly page.
pub const PAGE_BYTES: usize = 65_536;
/// Pages of memory in one instance, after growth.
pub const MAX_MEMORY_PAGES: u16 = 32;
/// Stack units shared by all contracts of a transaction.
pub const MAX_STACK_UNITS: i64 = 262_143;
/// Stack units of a function call, besides one for each local and instruction of the function.
pub const FRAME_BASE_UNITS: usize = 64;
/// Contracts on the call stack.
pub const MAX_CALL_DEPTH: usize = 8;

/// A contract is cold if a transaction has entered this many others, and none of the latest is it.
pub const WARM_CONTRACT_COUNT: usize = 7;

/// Length of a row key or scan prefix.
pub const MAX_ROW_KEY_BYTES: usize = 256;
/// Length of a row value.
pub const MAX_ROW_VALUE_BYTES: usize = 16_384;
/// Length of a return value, or of the arguments of a nested call.
pub const MAX_DATA_BYTES: usize = 16_384;
/// Length of the data of all events in a transaction.
pub const MAX_TOTAL_EVENT_BYTES: usize = 256 * 1024;
/// Length of event data.
pub const MAX_EVENT_DATA_BYTES: usize = 4096;
/// Entries in a transaction's input log.
pub const MAX_INPUTS: usize = 256;
/// Length of one draw.
pub const MAX_DRAW_BYTES: usize = 256;
/// Length of the arguments of all calls after a draw, from protocol version 3 on.
pub const MAX_DEFERRED_ARGUMENT_BYTES: usize = 64 * 1024;
/// Length of the arguments of a ticket.
pub const MAX_TICKET_ARGUMENT_BYTES: usize = 1024;
/// LLVM's leaf functions use this much stack without moving the pointer.
pub(crate) const RED_ZONE_BYTES: i32 = 128;
