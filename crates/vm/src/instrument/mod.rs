//! Rewrites a module so that it counts its own fuel and stack use.
//!
//! The output is plain WebAssembly, so any conforming engine computes the same fuel. Every function,
//! imported or defined, gains a [`Counter`] as its last parameter and last result. The module imports
//! two functions from [`METER_MODULE`], and exports its memory, its mutable globals and each
//! action under its index. Custom sections are dropped.

mod function;

use meterchain_types::Rules;
use wasm_encoder::reencode::{self, Reencode, RoundtripReencoder};
use wasm_encoder::{
    BranchHint, BranchHints, CodeSection, ConstExpr, DataSection, ElementSection, Elements,
    EntityType, ExportKind, ExportSection, Function, FunctionSection, GlobalSection, ImportSection,
    MemorySection, MemoryType, Module, RefType, TableSection, TableType, TypeSection, ValType,
};

pub use crate::counter::Counter;
use crate::imports::HOST_MODULE;
pub use crate::imports::METER_MODULE;
use crate::validate::{ValidModule, ValidationError};

/// The exported memory.
pub const MEMORY_EXPORT: &str = "memory";

const CHECK_COUNTER_FUNCTION: u32 = 0;
const GROW_MEMORY_FUNCTION: u32 = 1;
const METER_FUNCTION_COUNT: u32 = 2;

/// Validates `code` and returns the instrumented module.
pub fn instrument_module(rules: &Rules, code: &[u8]) -> Result<Vec<u8>, ValidationError> {
    let module = ValidModule::parse(code)?;
    (instrument_functions(rules, &module).collect::<Result<_, _>>())
        .and_then(|functions| encode_module(&module, functions))
        .map_err(|error| ValidationError::Invalid(error.to_string()))
}

/// The type section has the original types, which blocks refer to, and two variants of each.
#[derive(Clone, Copy)]
struct TypeLayout {
    first_metered_type: u32,
    first_body_type: u32,
}

impl TypeLayout {
    fn new(module: &ValidModule<'_>) -> Self {
        let type_count = u32::try_from(module.types.len()).unwrap_or(u32::MAX);
        Self {
            first_metered_type: type_count,
            first_body_type: type_count.saturating_mul(2),
        }
    }

    /// Returns the index of `(parameters, counter) -> (results, counter)`.
    fn get_metered_type(self, type_index: u32) -> u32 {
        self.first_metered_type.saturating_add(type_index)
    }

    /// Returns the index of `() -> results`.
    fn get_body_type(self, type_index: u32) -> u32 {
        self.first_body_type.saturating_add(type_index)
    }
}

fn shift_function_index(index: u32) -> u32 {
    index.saturating_add(METER_FUNCTION_COUNT)
}

/// A function body, with hints that mark its added branches as not taken.
type InstrumentedFunction = (Function, Vec<BranchHint>);

/// Instruments one function at each step, so that the caller can stop between two.
pub(crate) fn instrument_functions(
    rules: &Rules,
    module: &ValidModule<'_>,
) -> impl Iterator<Item = Result<InstrumentedFunction, reencode::Error>> {
    let (prices, layout) = (&rules.engine.fuel.instructions, TypeLayout::new(module));
    (module.functions.iter())
        .map(move |function| function::instrument_function(prices, module, function, layout))
}

/// Yields the export name and the index of each mutable global.
pub(crate) fn list_global_exports(module: &ValidModule<'_>) -> impl Iterator<Item = (String, u32)> {
    (module.globals.iter().zip(0..))
        .filter(|(global, _)| global.ty.mutable)
        .map(|(_, index)| (format!("global{index}"), index))
}

/// Assembles `module` around `bodies`, the results of [`instrument_functions`].
pub(crate) fn encode_module(
    module: &ValidModule<'_>,
    bodies: Vec<InstrumentedFunction>,
) -> Result<Vec<u8>, reencode::Error> {
    let (mut types, layout) = (encode_types(module)?, TypeLayout::new(module));
    let mut imports = ImportSection::new();
    let grow_types = &[ValType::I32, ValType::I64][..];
    for (name, parameters, results) in [
        ("check_counter", &[ValType::F64][..], &[ValType::I64][..]),
        ("grow_memory", grow_types, grow_types),
    ] {
        imports.import(METER_MODULE, name, EntityType::Function(types.len()));
        types.ty().function(parameters.to_vec(), results.to_vec());
    }
    let mut function_types = module
        .function_types
        .iter()
        .map(|index| layout.get_metered_type(*index));
    for (name, type_index) in module.imports.iter().zip(&mut function_types) {
        imports.import(HOST_MODULE, name, EntityType::Function(type_index));
    }
    let mut functions = FunctionSection::new();
    for type_index in function_types {
        functions.function(type_index);
    }

    let mut exports = ExportSection::new();
    exports.export(MEMORY_EXPORT, ExportKind::Memory, 0);
    let mut globals = GlobalSection::new();
    for (name, index) in list_global_exports(module) {
        exports.export(&name, ExportKind::Global, index);
    }
    for global in &module.globals {
        RoundtripReencoder.parse_global(&mut globals, global.clone())?;
    }
    for (action_index, (_, function_index)) in module.actions.iter().enumerate() {
        let function_index = shift_function_index(*function_index);
        exports.export(&action_index.to_string(), ExportKind::Func, function_index);
    }

    let mut branch_hints = BranchHints::new();
    let mut code = CodeSection::new();
    for (function, (body, hints)) in module.functions.iter().zip(bodies) {
        branch_hints.function_hints(shift_function_index(function.index), hints);
        code.function(&body);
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
        .section(&branch_hints)
        .section(&code)
        .section(&encode_data(module));
    Ok(output.finish())
}

fn encode_types(module: &ValidModule<'_>) -> Result<TypeSection, reencode::Error> {
    let convert =
        |types: &[_], suffix: &[_]| RoundtripReencoder.val_types([types, suffix].concat());
    let counter = [wasmparser::ValType::I64];
    let mut section = TypeSection::new();
    for signature in &module.types {
        section
            .ty()
            .func_type(&RoundtripReencoder.func_type(signature.clone())?);
    }
    for signature in &module.types {
        section.ty().function(
            convert(signature.params(), &counter)?,
            convert(signature.results(), &counter)?,
        );
    }
    for signature in &module.types {
        section
            .ty()
            .function([], convert(signature.results(), &[])?);
    }
    Ok(section)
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
