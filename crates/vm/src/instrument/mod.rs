//! Rewrites a module so that it counts its own fuel and stack use.
//!
//! The output is plain WebAssembly, so any conforming engine computes the same fuel. It imports
//! `check_fuel` and `grow_memory` from [`METER_MODULE`], and exports its memory, two counters and
//! each action under its index. Custom sections are dropped.

mod function;

use wasm_encoder::reencode::{self, Reencode, RoundtripReencoder};
use wasm_encoder::{
    CodeSection, ConstExpr, DataSection, ElementSection, Elements, EntityType, ExportKind,
    ExportSection, FunctionSection, GlobalSection, GlobalType, ImportSection, MemorySection,
    MemoryType, Module, RefType, TableSection, TableType, TypeSection, ValType,
};

use crate::imports::HOST_MODULE;
use crate::validate::{ValidModule, ValidationError};

/// The import module of the functions that instrumentation adds.
pub const METER_MODULE: &str = "meter";
/// The exported memory.
pub const MEMORY_EXPORT: &str = "memory";
/// The exported `i64` global that holds the fuel left before the next checkpoint.
pub const FUEL_EXPORT: &str = "fuel";
/// The exported `i32` global that holds the stack units left; negative after a stack overflow.
pub const STACK_EXPORT: &str = "stack";

const CHECK_FUEL_FUNCTION: u32 = 0;
const GROW_MEMORY_FUNCTION: u32 = 1;
const METER_FUNCTION_COUNT: u32 = 2;

/// Validates `code` and returns the instrumented module.
pub fn instrument_module(code: &[u8]) -> Result<Vec<u8>, ValidationError> {
    encode_module(&ValidModule::parse(code)?)
        .map_err(|error| ValidationError::Invalid(error.to_string()))
}

/// Indices of the items that instrumentation appends.
struct Layout {
    /// The first of the types `() -> results`, one for each original type.
    first_block_type: u32,
    fuel_global: u32,
    stack_global: u32,
}

fn shift_function_index(index: u32) -> u32 {
    index.saturating_add(METER_FUNCTION_COUNT)
}

pub(crate) fn encode_module(module: &ValidModule<'_>) -> Result<Vec<u8>, reencode::Error> {
    let convert_types = |types: &[_]| RoundtripReencoder.val_types(types.to_vec());
    let mut types = TypeSection::new();
    for signature in &module.types {
        types.ty().function(
            convert_types(signature.params())?,
            convert_types(signature.results())?,
        );
    }
    let first_block_type = types.len();
    for signature in &module.types {
        types.ty().function([], convert_types(signature.results())?);
    }

    let mut imports = ImportSection::new();
    imports.import(
        METER_MODULE,
        "check_fuel",
        EntityType::Function(types.len()),
    );
    types.ty().function([], []);
    imports.import(
        METER_MODULE,
        "grow_memory",
        EntityType::Function(types.len()),
    );
    types.ty().function([ValType::I32], [ValType::I32]);
    let (import_types, defined_types) = module.function_types.split_at(module.imports.len());
    for (name, type_index) in module.imports.iter().zip(import_types) {
        imports.import(HOST_MODULE, name, EntityType::Function(*type_index));
    }
    let mut functions = FunctionSection::new();
    for type_index in defined_types {
        functions.function(*type_index);
    }

    let mut globals = GlobalSection::new();
    for global in &module.globals {
        RoundtripReencoder.parse_global(&mut globals, global.clone())?;
    }
    let layout = Layout {
        first_block_type,
        fuel_global: append_global(&mut globals, ValType::I64, &ConstExpr::i64_const(0)),
        stack_global: append_global(&mut globals, ValType::I32, &ConstExpr::i32_const(0)),
    };

    let mut exports = ExportSection::new();
    exports.export(MEMORY_EXPORT, ExportKind::Memory, 0);
    exports.export(FUEL_EXPORT, ExportKind::Global, layout.fuel_global);
    exports.export(STACK_EXPORT, ExportKind::Global, layout.stack_global);
    for (action_index, (_, function_index)) in module.actions.iter().enumerate() {
        let function_index = shift_function_index(*function_index);
        exports.export(&action_index.to_string(), ExportKind::Func, function_index);
    }

    let mut code = CodeSection::new();
    for function in &module.functions {
        code.function(&function::instrument_function(module, function, &layout)?);
    }

    let mut output = Module::new();
    output
        .section(&types)
        .section(&imports)
        .section(&functions)
        .section(&encode_table(module))
        .section(&encode_memory(module))
        .section(&globals)
        .section(&exports)
        .section(&encode_elements(module))
        .section(&code)
        .section(&encode_data(module));
    Ok(output.finish())
}

fn append_global(globals: &mut GlobalSection, val_type: ValType, value: &ConstExpr) -> u32 {
    let index = globals.len();
    globals.global(
        GlobalType {
            val_type,
            mutable: true,
            shared: false,
        },
        value,
    );
    index
}

fn encode_table(module: &ValidModule<'_>) -> TableSection {
    let mut section = TableSection::new();
    if let Some(size) = module.table_size {
        section.table(TableType {
            element_type: RefType::FUNCREF,
            table64: false,
            minimum: size,
            maximum: Some(size),
            shared: false,
        });
    }
    section
}

fn encode_memory(module: &ValidModule<'_>) -> MemorySection {
    let mut section = MemorySection::new();
    section.memory(MemoryType {
        minimum: module.initial_pages,
        maximum: Some(module.maximum_pages),
        memory64: false,
        shared: false,
        page_size_log2: None,
    });
    section
}

fn encode_elements(module: &ValidModule<'_>) -> ElementSection {
    let mut section = ElementSection::new();
    for (offset, items) in &module.elements {
        let items = items.iter().copied().map(shift_function_index).collect();
        let offset = ConstExpr::i32_const(offset.cast_signed());
        section.active(None, &offset, Elements::Functions(items));
    }
    section
}

fn encode_data(module: &ValidModule<'_>) -> DataSection {
    let mut section = DataSection::new();
    for (offset, bytes) in &module.data {
        let offset = ConstExpr::i32_const(offset.cast_signed());
        section.active(0, &offset, bytes.iter().copied());
    }
    section
}
