//! Decides whether a module may be deployed, in time linear in its size.

use meterchain_types::Rules;
use wasmparser::{
    BinaryReaderError, ConstExpr, DataKind, ElementItems, ElementKind, ExternalKind, FuncType,
    FuncValidator, FunctionBody, Global, Import, Operator, Parser, Payload, TypeRef, ValidPayload,
    Validator, ValidatorResources, WasmFeatures,
};

use crate::imports::{HOST_FUNCTION_NAMES, HOST_MODULE, find_host_signature};
use crate::limits::*;
use crate::to_usize;

/// WebAssembly 1.0 and the extensions that compilers emit by default. No instruction in this set
/// changes a table or a segment, so memory and globals are the whole state of an instance.
const FEATURES: WasmFeatures = WasmFeatures::FLOATS
    .union(WasmFeatures::MUTABLE_GLOBAL)
    .union(WasmFeatures::SIGN_EXTENSION)
    .union(WasmFeatures::SATURATING_FLOAT_TO_INT)
    .union(WasmFeatures::MULTI_VALUE)
    .union(WasmFeatures::BULK_MEMORY_OPT)
    .union(WasmFeatures::CALL_INDIRECT_OVERLONG);

/// Why a module cannot be deployed. The text is a diagnostic and must not enter a receipt.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ValidationError {
    /// The bytes are not valid WebAssembly under the supported features.
    #[error("invalid or unsupported WebAssembly: {0}")]
    Invalid(String),
    /// A quantity is above its value in [`crate::limits`].
    #[error("{quantity} is {actual}; the limit is {limit}")]
    LimitExceeded {
        /// What was counted.
        quantity: &'static str,
        /// The count at which validation stopped.
        actual: usize,
        /// The highest allowed count.
        limit: usize,
    },
    /// An import is not a host function.
    #[error("import `{module}.{name}` is not a function of the host interface")]
    UnknownImport {
        /// The import's module.
        module: String,
        /// The import's name.
        name: String,
    },
    /// An import is a host function of a later protocol version.
    #[error("protocol version {protocol_version} does not have the host function `{name}`")]
    UnavailableImport {
        /// The import's name.
        name: String,
        /// The version of the chain.
        protocol_version: u32,
    },
    /// An imported or exported function has the wrong type.
    #[error("function `{name}` has type {actual}; expected {expected}")]
    SignatureMismatch {
        /// The import's or export's name.
        name: String,
        /// The declared type.
        actual: FuncType,
        /// The required type.
        expected: FuncType,
    },
    /// The module defines no memory.
    #[error("the module must define one memory")]
    MissingMemory,
    /// The module has a start function.
    #[error("a start function is not allowed; initialize inside each action")]
    StartFunction,
    /// A data or element segment is passive or would fail at instantiation.
    #[error("every segment must be active and lie within the initial memory or table")]
    InvalidSegment,
}

impl From<BinaryReaderError> for ValidationError {
    fn from(error: BinaryReaderError) -> Self {
        Self::Invalid(error.to_string())
    }
}

/// What deploying a valid module costs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ModuleSummary {
    /// An estimate of the compile time, fitted to the most expensive shapes of code.
    pub compile_us: u64,
    /// How many slots must separate the deployment from the contract's previous one. That limits
    /// the share of each node's compiler that one deployer can use.
    pub deployment_interval_slots: u64,
}

/// Checks that `code` may be deployed under `rules`. Code that is already stored runs under any.
pub fn validate_module(rules: &Rules, code: &[u8]) -> Result<ModuleSummary, ValidationError> {
    let module = ValidModule::parse(code)?;
    module.check_merges(rules)?;
    let host_functions = &HOST_FUNCTION_NAMES[..rules.engine.host_function_count];
    if let Some(name) = (module.imports.iter()).find(|name| !host_functions.contains(name)) {
        return Err(ValidationError::UnavailableImport {
            name: (*name).to_owned(),
            protocol_version: rules.version,
        });
    }
    let costs_us = module.functions.iter().map(|function| {
        (function.body.as_bytes().len())
            .saturating_mul(COMPILE_US_PER_BYTE)
            .saturating_add(COMPILE_US_PER_FUNCTION)
            .saturating_add(function.complexity)
    });
    let compile_us = costs_us.fold(0, usize::saturating_add);
    let to_u64 = |value: usize| value.try_into().unwrap_or(u64::MAX);
    Ok(ModuleSummary {
        compile_us: to_u64(compile_us),
        deployment_interval_slots: to_u64(compile_us.div_ceil(COMPILE_US_PER_SLOT).max(1)),
    })
}

/// The contents of a module that passed validation.
#[derive(Default)]
pub(crate) struct ValidModule<'a> {
    pub types: Vec<FuncType>,
    /// Names of the imported host functions, which have the first function indices.
    pub imports: Vec<&'a str>,
    /// The type index of every function, imports first.
    pub function_types: Vec<u32>,
    pub functions: Vec<ValidFunction<'a>>,
    pub table_size: Option<u64>,
    pub initial_pages: u64,
    /// The lower of the declared maximum and [`MAX_MEMORY_PAGES`].
    pub maximum_pages: u64,
    pub globals: Vec<Global<'a>>,
    /// Name and function index of each exported function.
    pub actions: Vec<(&'a str, u32)>,
    /// Table offset and function indices of each element segment.
    pub elements: Vec<(u32, Vec<u32>)>,
    /// Memory offset and bytes of each data segment.
    pub data: Vec<(u32, &'a [u8])>,
}

/// A function body with the counts that validation took.
pub(crate) struct ValidFunction<'a> {
    pub body: FunctionBody<'a>,
    pub index: u32,
    /// Parameters and declared locals.
    pub local_count: u32,
    pub instruction_count: usize,
    pub has_calls: bool,
    complexity: usize,
    /// An upper bound on the values that the compiler merges where control flow joins.
    merge_count: usize,
}

impl<'a> ValidModule<'a> {
    pub fn parse(code: &'a [u8]) -> Result<Self, ValidationError> {
        check_limit("module size in bytes", code.len(), MAX_MODULE_BYTES)?;
        let mut module = Self::default();
        let mut validator = Validator::new_with_features(FEATURES);
        let mut parser = Parser::new(0);
        parser.set_features(FEATURES);
        for payload in parser.parse_all(code) {
            let payload = payload?;
            check_section_size(&payload)?;
            match validator.payload(&payload)? {
                ValidPayload::Func(function, body) => {
                    let validator = function.into_validator(Default::default());
                    module.functions.push(validate_function(validator, body)?);
                }
                ValidPayload::End(types) if types.as_ref().memory_count() == 0 => {
                    return Err(ValidationError::MissingMemory);
                }
                _ => module.read_section(payload)?,
            }
        }
        let complexities = module.functions.iter().map(|function| function.complexity);
        let complexity = complexities.fold(0, usize::saturating_add);
        check_limit("control flow complexity", complexity, MAX_COMPLEXITY)?;
        Ok(module)
    }

    pub fn check_merges(&self, rules: &Rules) -> Result<(), ValidationError> {
        let quantity = "branches × (locals + operand stack height) of a function";
        let counts = self.functions.iter().map(|function| function.merge_count);
        check_limit(
            quantity,
            counts.max().unwrap_or(0),
            rules.engine.max_function_merges,
        )
    }

    /// Returns whether global 0 looks like the stack pointer of a compiler.
    pub fn has_stack_pointer(&self) -> bool {
        self.globals.first().is_some_and(|global| {
            let initial_value = global.init_expr.get_operators_reader().read();
            global.ty.mutable
                && matches!(initial_value, Ok(Operator::I32Const { value }) if value > RED_ZONE_BYTES)
        })
    }

    /// Returns the type of a function whose index has been validated.
    pub fn get_function_type(&self, function_index: u32) -> &FuncType {
        &self.types[to_usize(self.function_types[to_usize(function_index)])]
    }

    fn read_section(&mut self, payload: Payload<'a>) -> Result<(), ValidationError> {
        match payload {
            Payload::TypeSection(section) => {
                for signature in section.into_iter_err_on_gc_types() {
                    let signature = signature?;
                    check_limit("parameter count", signature.params().len(), MAX_PARAMETERS)?;
                    check_limit("result count", signature.results().len(), MAX_RESULTS)?;
                    self.types.push(signature);
                }
            }
            Payload::ImportSection(section) => {
                for import in section.into_imports() {
                    self.read_import(import?)?;
                }
            }
            Payload::FunctionSection(section) => {
                for type_index in section {
                    self.function_types.push(type_index?);
                }
            }
            Payload::TableSection(section) => {
                for table in section {
                    let size = table?.ty.initial;
                    check_limit("table size", size, MAX_TABLE_ELEMENTS)?;
                    self.table_size = Some(size);
                }
            }
            Payload::MemorySection(section) => {
                for memory in section {
                    let memory = memory?;
                    check_limit(
                        "initial page count",
                        memory.initial,
                        MAX_MEMORY_PAGES.into(),
                    )?;
                    self.initial_pages = memory.initial;
                    self.maximum_pages = memory
                        .maximum
                        .unwrap_or(u64::MAX)
                        .min(MAX_MEMORY_PAGES.into());
                }
            }
            Payload::GlobalSection(section) => {
                self.globals = section.into_iter().collect::<Result<_, _>>()?;
            }
            Payload::ExportSection(section) => {
                for export in section {
                    let export = export?;
                    if export.kind == ExternalKind::Func {
                        let signature = self.get_function_type(export.index);
                        check_signature(export.name, signature, FuncType::new([], []))?;
                        self.actions.push((export.name, export.index));
                    }
                }
            }
            Payload::StartSection { .. } => return Err(ValidationError::StartFunction),
            Payload::ElementSection(section) => {
                let mut element_count = 0_usize;
                for segment in section {
                    let segment = segment?;
                    let (ElementKind::Active { offset_expr, .. }, ElementItems::Functions(items)) =
                        (segment.kind, segment.items)
                    else {
                        return Err(ValidationError::InvalidSegment);
                    };
                    let items = items.into_iter().collect::<Result<Vec<_>, _>>()?;
                    element_count = element_count.saturating_add(items.len());
                    check_limit("table element count", element_count, MAX_TABLE_ELEMENTS)?;
                    let capacity = to_usize(self.table_size.unwrap_or(0));
                    let offset = read_segment_offset(&offset_expr, items.len(), capacity)?;
                    self.elements.push((offset, items));
                }
            }
            Payload::DataSection(section) => {
                let capacity = to_usize(self.initial_pages).saturating_mul(PAGE_BYTES);
                for segment in section {
                    let segment = segment?;
                    let DataKind::Active { offset_expr, .. } = segment.kind else {
                        return Err(ValidationError::InvalidSegment);
                    };
                    let offset = read_segment_offset(&offset_expr, segment.data.len(), capacity)?;
                    self.data.push((offset, segment.data));
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn read_import(&mut self, import: Import<'a>) -> Result<(), ValidationError> {
        let (HOST_MODULE, TypeRef::Func(type_index), Some(expected)) =
            (import.module, import.ty, find_host_signature(import.name))
        else {
            return Err(ValidationError::UnknownImport {
                module: import.module.to_owned(),
                name: import.name.to_owned(),
            });
        };
        check_signature(import.name, &self.types[to_usize(type_index)], expected)?;
        self.imports.push(import.name);
        self.function_types.push(type_index);
        Ok(())
    }
}

/// Refuses an oversized section before the validator allocates anything for its entries.
fn check_section_size(payload: &Payload<'_>) -> Result<(), ValidationError> {
    let (quantity, count, limit) = match payload {
        Payload::TypeSection(section) => ("type count", section.count(), MAX_TYPES),
        Payload::ImportSection(section) => ("import count", section.count(), MAX_IMPORTS),
        Payload::FunctionSection(section) => ("function count", section.count(), MAX_FUNCTIONS),
        Payload::GlobalSection(section) => ("global count", section.count(), MAX_GLOBALS),
        Payload::ExportSection(section) => ("export count", section.count(), MAX_EXPORTS),
        Payload::ElementSection(section) => ("segment count", section.count(), MAX_SEGMENTS),
        Payload::DataSection(section) => ("segment count", section.count(), MAX_SEGMENTS),
        _ => return Ok(()),
    };
    check_limit(quantity, count, limit)
}

fn validate_function<'a>(
    mut validator: FuncValidator<ValidatorResources>,
    body: FunctionBody<'a>,
) -> Result<ValidFunction<'a>, ValidationError> {
    validator.read_locals(&mut body.get_binary_reader())?;
    let local_count = validator.len_locals();
    check_limit("local count", local_count, MAX_LOCALS)?;

    let (mut instruction_count, mut branch_count, mut stack_height) = (0_usize, 0_usize, 0);
    let mut has_calls = false;
    let mut operators = body.get_operators_reader()?;
    while !operators.eof() {
        let (operator, offset) = operators.read_with_offset()?;
        validator.op(offset, &operator)?;
        let operator_branches = count_branches(&operator);
        branch_count = branch_count.saturating_add(operator_branches);
        instruction_count = instruction_count.saturating_add(operator_branches.max(1));
        stack_height = stack_height.max(validator.operand_stack_height());
        has_calls |= matches!(
            operator,
            Operator::Call { .. } | Operator::CallIndirect { .. }
        );
        check_limit(
            "function instruction count",
            instruction_count,
            MAX_FUNCTION_INSTRUCTIONS,
        )?;
        check_limit(
            "operand stack height",
            stack_height,
            MAX_OPERAND_STACK_HEIGHT,
        )?;
        // The function body is the first entry of the control stack.
        let block_depth = validator.control_stack_height().saturating_sub(1);
        check_limit("block depth", block_depth, MAX_BLOCK_DEPTH)?;
    }
    operators.finish()?;

    let value_count = to_usize(local_count.saturating_add(stack_height));
    Ok(ValidFunction {
        body,
        index: validator.index(),
        local_count,
        instruction_count,
        has_calls,
        complexity: branch_count.saturating_mul(value_count.saturating_add(branch_count / 8)),
        merge_count: branch_count.saturating_mul(value_count),
    })
}

/// Counts the instructions that add edges to the compiler's control flow graph.
fn count_branches(operator: &Operator<'_>) -> usize {
    use Operator::*;
    match operator {
        BrTable { targets } => to_usize(targets.len()).saturating_add(1),
        Block { .. }
        | Loop { .. }
        | If { .. }
        | BrIf { .. }
        | CallIndirect { .. }
        | MemoryCopy { .. }
        | MemoryFill { .. } => 1,
        _ => 0,
    }
}

fn read_segment_offset(
    expression: &ConstExpr<'_>,
    length: usize,
    capacity: usize,
) -> Result<u32, ValidationError> {
    match expression.get_operators_reader().read()? {
        Operator::I32Const { value } if to_usize(value).saturating_add(length) <= capacity => {
            Ok(value.cast_unsigned())
        }
        _ => Err(ValidationError::InvalidSegment),
    }
}

fn check_signature(
    name: &str,
    actual: &FuncType,
    expected: FuncType,
) -> Result<(), ValidationError> {
    if *actual == expected {
        return Ok(());
    }
    Err(ValidationError::SignatureMismatch {
        name: name.to_owned(),
        actual: actual.clone(),
        expected,
    })
}

fn check_limit(
    quantity: &'static str,
    actual: impl TryInto<usize>,
    limit: usize,
) -> Result<(), ValidationError> {
    let actual = to_usize(actual);
    if actual > limit {
        return Err(ValidationError::LimitExceeded {
            quantity,
            actual,
            limit,
        });
    }
    Ok(())
}
