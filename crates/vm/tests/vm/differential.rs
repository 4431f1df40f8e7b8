//! Seeded fuzzing of the validator and the instrumenter, with wasmi as a second engine.
//!
//! `METERCHAIN_FUZZ_SEEDS` sets the number of seeds.

use std::collections::BTreeSet;
use std::convert::Infallible;

use meterchain_types::{ErrorCode, Rules};
use meterchain_vm::instrument::instrument_module;
use meterchain_vm::{Compilation, DEFAULT_CACHE_BYTES, Engine, validate_module};
use rand::{Rng, RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use wasm_encoder::reencode::{self, Reencode};
use wasm_encoder::{
    BlockType, CodeSection, ExportKind, ExportSection, Function, FunctionSection, ImportSection,
    InstructionSink, MemArg, Module, SectionId, TypeSection,
};
use wasmparser::types::Types;
use wasmparser::{Parser, ValType, Validator};

use crate::reference::{run_instrumented, run_original};
use crate::support::*;

const MAX_FUEL: u64 = 5_000_000;

pub fn get_seed_count() -> u64 {
    std::env::var("METERCHAIN_FUZZ_SEEDS").map_or(400, |count| count.parse().unwrap())
}

/// Generates a module whose action `run` calls the generated functions and returns a checksum of
/// their results, the globals and the memory. Half of the modules are generated without traps.
fn generate_module(random: &mut ChaCha8Rng) -> Vec<u8> {
    let config = wasm_smith::Config {
        allow_start_export: false,
        disallow_traps: random.random(),
        max_imports: 0,
        max_exports: 0,
        min_types: 1,
        min_funcs: 1,
        max_funcs: 8,
        max_instructions: 400,
        min_memories: 1,
        max_memories: 1,
        max_memory32_bytes: 3 << 16,
        max_tables: 1,
        max_table_elements: 32,
        bulk_memory_enabled: random.random_ratio(1, 4),
        custom_page_sizes_enabled: false,
        exceptions_enabled: false,
        extended_const_enabled: false,
        gc_enabled: false,
        memory64_enabled: false,
        reference_types_enabled: false,
        relaxed_simd_enabled: false,
        simd_enabled: false,
        tail_call_enabled: false,
        threads_enabled: false,
        wide_arithmetic_enabled: false,
        ..Default::default()
    };
    // Without tables and segments, the only bulk instructions are the supported ones.
    let config = match config.bulk_memory_enabled {
        true => wasm_smith::Config {
            max_tables: 0,
            max_data_segments: 0,
            max_element_segments: 0,
            ..config
        },
        false => config,
    };
    let mut entropy = vec![0; 16_384];
    random.fill_bytes(&mut entropy);
    let generated = wasm_smith::Module::new(config, &mut arbitrary::Unstructured::new(&entropy));
    let code = remove_imports_and_exports(&generated.unwrap().to_bytes());
    let mut appender = ActionAppender {
        types: Validator::new().validate_all(&code).unwrap(),
        random,
    };
    let mut module = Module::new();
    appender
        .parse_core_module(&mut module, Parser::new(0), &code)
        .unwrap();
    module.finish()
}

/// wasm-smith exports the globals that receive dropped values, whatever `max_exports` is.
fn remove_imports_and_exports(code: &[u8]) -> Vec<u8> {
    let mut module = Module::new();
    for payload in Parser::new(0).parse_all(code) {
        if let Some((id, range)) = payload.unwrap().as_section()
            && id != SectionId::Import as u8
            && id != SectionId::Export as u8
        {
            module.section(&wasm_encoder::RawSection {
                id,
                data: &code[range],
            });
        }
    }
    module.finish()
}

/// Adds the import `set_return_value` and the action `run` to a module without imports or exports.
struct ActionAppender<'a> {
    types: Types,
    random: &'a mut ChaCha8Rng,
}

impl ActionAppender<'_> {
    fn encode_action(&mut self) -> Function {
        const CHECKSUM: u32 = 0;
        const ADDRESS: u32 = 1;
        const WORD: MemArg = MemArg {
            offset: 0,
            align: 0,
            memory_index: 0,
        };
        fn add_to_checksum(sink: &mut InstructionSink<'_>, value_type: ValType) {
            match value_type {
                ValType::I32 => sink.i64_extend_i32_u(),
                ValType::F32 => sink.i32_reinterpret_f32().i64_extend_i32_u(),
                ValType::F64 => sink.i64_reinterpret_f64(),
                _ => sink,
            }
            .local_get(CHECKSUM)
            .i64_const(31)
            .i64_mul()
            .i64_add()
            .local_set(CHECKSUM);
        }

        let types = self.types.as_ref();
        let mut action = Function::new([
            (1, wasm_encoder::ValType::I64),
            (1, wasm_encoder::ValType::I32),
        ]);
        let sink = &mut action.instructions();
        for index in 0..types.function_count() {
            let signature = types[types.core_function_at(index)].unwrap_func();
            for parameter in signature.params() {
                let value = self.random.random::<i64>() >> self.random.random_range(0..64);
                match parameter {
                    ValType::I32 => sink.i32_const(value as i32),
                    ValType::F32 => sink.f32_const(f32::from_bits(value as u32).into()),
                    ValType::F64 => sink.f64_const((value as f64).into()),
                    _ => sink.i64_const(value),
                };
            }
            sink.call(index + 1);
            signature
                .results()
                .iter()
                .rev()
                .for_each(|result| add_to_checksum(sink, *result));
        }
        for index in 0..types.global_count() {
            add_to_checksum(sink.global_get(index), types.global_at(index).content_type);
        }
        sink.memory_size(0)
            .i32_const(16)
            .i32_shl()
            .local_tee(ADDRESS)
            .i32_eqz()
            .br_if(0);
        sink.loop_(BlockType::Empty)
            .local_get(ADDRESS)
            .i32_const(8)
            .i32_sub();
        add_to_checksum(sink.local_tee(ADDRESS).i64_load(WORD), ValType::I64);
        sink.local_get(ADDRESS).br_if(0).end();
        sink.i32_const(0).local_get(CHECKSUM).i64_store(WORD);
        sink.i32_const(0).i32_const(8).call(0).end();
        action
    }
}

impl Reencode for ActionAppender<'_> {
    type Error = Infallible;

    fn function_index(&mut self, index: u32) -> Result<u32, reencode::Error> {
        Ok(index + 1)
    }

    fn parse_type_section(
        &mut self,
        types: &mut TypeSection,
        section: wasmparser::TypeSectionReader<'_>,
    ) -> Result<(), reencode::Error> {
        reencode::utils::parse_type_section(self, types, section)?;
        types.ty().function([wasm_encoder::ValType::I32; 2], []);
        types.ty().function([], []);
        Ok(())
    }

    fn parse_function_section(
        &mut self,
        functions: &mut FunctionSection,
        section: wasmparser::FunctionSectionReader<'_>,
    ) -> Result<(), reencode::Error> {
        reencode::utils::parse_function_section(self, functions, section)?;
        functions.function(self.types.as_ref().core_type_count_in_module() + 1);
        Ok(())
    }

    fn parse_code_section(
        &mut self,
        code: &mut CodeSection,
        section: wasmparser::CodeSectionReader<'_>,
    ) -> Result<(), reencode::Error> {
        reencode::utils::parse_code_section(self, code, section)?;
        code.function(&self.encode_action());
        Ok(())
    }

    fn intersperse_section_hook(
        &mut self,
        module: &mut Module,
        after: Option<SectionId>,
        before: Option<SectionId>,
    ) -> Result<(), reencode::Error> {
        let types = self.types.as_ref();
        if after == Some(SectionId::Type) {
            let signature = wasm_encoder::EntityType::Function(types.core_type_count_in_module());
            module.section(ImportSection::new().import(
                "meterchain",
                "set_return_value",
                signature,
            ));
        }
        if after < Some(SectionId::Export) && before > Some(SectionId::Export) {
            module.section(ExportSection::new().export(
                "run",
                ExportKind::Func,
                types.function_count() + 1,
            ));
        }
        Ok(())
    }
}

/// Checks a valid module on both engines and returns its error code.
fn compare_engines(code: &[u8], seed: u64) -> Option<ErrorCode> {
    let mut host = TestHost::new(code.to_vec());
    host.max_fuel = MAX_FUEL;
    let execution = host.run_action("run");
    if execution.result == Err(ErrorCode::UnknownAction) {
        return execution.result.err();
    }
    let reference = run_instrumented(&instrument_module(Rules::V1, code).unwrap(), MAX_FUEL);
    assert_eq!(execution.result, reference.result, "seed {seed}");
    assert_eq!(execution.fuel, reference.fuel, "seed {seed}");
    assert_eq!(host.checkpoints, reference.checkpoints, "seed {seed}");
    assert_eq!(
        host.run_action("run"),
        execution,
        "second call, seed {seed}"
    );
    if !matches!(
        execution.result,
        Err(CPU_EXCEEDED | ErrorCode::StackOverflow)
    ) {
        assert_eq!(
            execution.result,
            run_original(code),
            "original module, seed {seed}"
        );
    }
    host.rules = Rules::V2;
    assert_eq!(host.run_action("run").fuel, execution.fuel, "seed {seed}");
    host.rules = Rules::V4;
    let native = host.run_action("run");
    host.engine = Engine::new(Compilation::Disabled, DEFAULT_CACHE_BYTES);
    assert_eq!(host.run_action("run"), native, "version 4, seed {seed}");
    execution.result.err()
}

#[test]
fn generated_modules_give_equal_results_and_fuel_on_both_engines() {
    let mut outcomes = BTreeSet::new();
    let mut valid_count = 0;
    for seed in 0..get_seed_count() {
        let code = generate_module(&mut ChaCha8Rng::seed_from_u64(seed));
        if validate_module(Rules::V1, &code).is_ok() {
            valid_count += 1;
            outcomes.insert(compare_engines(&code, seed).map_or("executed", |code| code.as_str()));
        }
    }
    println!("compared {valid_count} modules with outcomes {outcomes:?}");
    for expected in [
        "executed",
        "cpu_exceeded",
        "stack_overflow",
        "invalid_arithmetic",
        "invalid_indirect_call",
        "memory_out_of_bounds",
    ] {
        assert!(outcomes.contains(expected), "no module ended as {expected}");
    }
}

#[test]
fn mutated_modules_are_refused_or_run_equally_on_both_engines() {
    let (mut valid_count, mut refused_count) = (0, 0);
    for seed in 0..get_seed_count() {
        let random = &mut ChaCha8Rng::seed_from_u64(seed);
        let original = generate_module(random);
        for _ in 0..4 {
            let mut code = original.clone();
            let index = random.random_range(0..code.len());
            match random.random_range(0..4) {
                0 => code.truncate(index),
                1 => code[index] = random.random(),
                _ => code[index] ^= 1 << random.random_range(0..8),
            }
            if validate_module(Rules::V1, &code).is_ok() {
                valid_count += 1;
                compare_engines(&code, seed);
            } else {
                refused_count += 1;
            }
        }
    }
    println!("compared {valid_count} mutated modules; {refused_count} were refused");
    assert!(valid_count > 0 && refused_count > 0);
}

/// Each operand is once loaded and once a constant, which either engine may fold.
#[test]
fn floating_point_edge_cases_are_equal_on_both_engines() {
    const VALUES: [&str; 14] = [
        "0",
        "-0",
        "1.5",
        "-2.5",
        "-0.5",
        "0x1p-149",
        "0x1p31",
        "0x1p63",
        "inf",
        "-inf",
        "nan",
        "-nan",
        "nan:0x1234",
        "-nan:0x400001",
    ];
    let mut expressions = Vec::new();
    for (float, other, conversion) in [("f32", "f64", "promote"), ("f64", "f32", "demote")] {
        for name in ["abs", "neg", "sqrt", "ceil", "floor", "trunc", "nearest"] {
            expressions.push((float, float, format!("({float}.{name} A)")));
        }
        for name in ["add", "sub", "mul", "div", "min", "max", "copysign"] {
            expressions.push((float, float, format!("({float}.{name} A B)")));
        }
        for name in ["eq", "ne", "lt", "le", "gt", "ge"] {
            expressions.push((float, "i32", format!("({float}.{name} A B)")));
        }
        for (integer, sign) in [("i32", "s"), ("i32", "u"), ("i64", "s"), ("i64", "u")] {
            expressions.push((
                float,
                integer,
                format!("({integer}.trunc_sat_{float}_{sign} A)"),
            ));
        }
        expressions.push((float, other, format!("({other}.{conversion}_{float} A)")));
        expressions.push((float, float, format!("(select A B ({float}.lt A B))")));
        expressions.push((
            float,
            float,
            format!("({float}.mul ({float}.neg A) ({float}.neg B))"),
        ));
    }
    for (float, result, expression) in expressions {
        let mut body = String::new();
        let list_operands = || {
            (VALUES.iter().enumerate()).flat_map(|(index, value)| {
                [
                    format!("({float}.const {value})"),
                    format!("(global.get {index})"),
                ]
            })
        };
        let right_count = if expression.contains('B') {
            usize::MAX
        } else {
            1
        };
        let mut address = 0;
        for left in list_operands() {
            for right in list_operands().take(right_count) {
                let value = expression.replace('A', &left).replace('B', &right);
                body += &format!("({result}.store (i32.const {address}) {value})");
                address += 8;
            }
        }
        let globals = VALUES.map(|value| format!("(global (mut {float}) ({float}.const {value}))"));
        body += &format_call("set_return_value", &[0, address]);
        assert!(
            run_action(&globals.concat(), &body).result.is_ok(),
            "{expression}"
        );
    }
}

/// The interpreter translates a function at its first call, and a failure there would stop the node.
#[test]
fn functions_at_the_limits_run_equally_on_both_engines() {
    let (values, types) = ("local.get 0 ".repeat(32), "i64 ".repeat(32));
    let results = "(result i64 i64 i64 i64)";
    let bodies = [
        // Every local is on the operand stack when it is overwritten.
        format!(
            "{} {} {}",
            "local.get 0 ".repeat(255),
            "(local.set 0 (i64.const 1)) ".repeat(16_000),
            "drop ".repeat(255)
        ),
        String::from_iter(
            (0..16_000_i64).map(|index| format!("(local.set 0 (i64.const {}))", index << 33)),
        ),
        String::from_iter((0..8_000_i64).map(|index| {
            format!(
                "(local.set 0 (i64.div_u (i64.const {}) (local.get 1)))",
                index << 33
            )
        })),
        format!(
            "{} {} i32.const 7 br_table {} {} drop drop drop drop",
            format!("block {results} local.get 0 ").repeat(200),
            "local.get 0 ".repeat(4),
            String::from_iter((0..2_000).map(|index| format!("{} ", index % 200))),
            "end br 0 ".repeat(199) + "end"
        ),
        format!(
            "{values} {} {}",
            format!("loop (param {types}) ").repeat(511)
                + &"i32.const 0 br_if 0 ".repeat(1_500)
                + &"drop ".repeat(32),
            "end ".repeat(511)
        ),
        format!(
            "{} {}",
            "local.get 0 ".repeat(220) + &format!("{values} call $sink ").repeat(950),
            "drop ".repeat(220)
        ),
    ];
    for (index, body) in bodies.iter().enumerate() {
        let code = build_action(
            &format!("(func $sink (param {types}))"),
            &format!(
                "(local {}) (local.set 1 (i64.const 3)) {body} (call $return (local.get 0))",
                "i64 ".repeat(512)
            ),
        );
        assert_eq!(validate_module(Rules::V1, &code).err(), None, "{index}");
        assert_eq!(
            TestHost::new(code).run_action("run").result.err(),
            None,
            "{index}"
        );
    }
}
