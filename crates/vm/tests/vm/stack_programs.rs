//! Seeded programs that keep many values on the operand stack across control flow.
//!
//! Unlike wasm-smith's programs, these favor multi-value blocks and aliased locals, and fold
//! every result into a checksum, so a wrong register or copy in either engine changes the result.

use meterchain_types::Rules;
use meterchain_vm::validate_module;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::differential::get_seed_count;
use crate::support::*;

const TYPES: [&str; 4] = ["i32", "i64", "f32", "f64"];
const LOCALS_PER_TYPE: usize = 2;
const FUNCTION_COUNT: usize = 6;
const MAX_DEPTH: usize = 3;

type Types = Vec<&'static str>;

fn format_signature(parameters: &[&str], results: &[&str]) -> String {
    let (parameters, results) = (parameters.join(" "), results.join(" "));
    format!("(param {parameters}) (result {results})")
}

struct Generator {
    random: ChaCha8Rng,
    text: String,
    /// Whether some addresses and divisors are left unchecked.
    can_trap: bool,
    /// The types that a branch passes to each open label, or `None` for a loop.
    labels: Vec<Option<Types>>,
    /// The parameters and results of the functions so far.
    functions: Vec<(Types, Types)>,
}

impl Generator {
    fn emit_text(&mut self, text: impl AsRef<str>) {
        self.text.push_str(text.as_ref());
        self.text.push('\n');
    }

    fn emit_guard(&mut self, text: impl AsRef<str>) {
        if !(self.can_trap && self.random.random()) {
            self.emit_text(text);
        }
    }

    fn choose_word(&mut self, words: &'static str) -> &'static str {
        let words = Vec::from_iter(words.split(' '));
        words.choose(&mut self.random).unwrap()
    }

    fn choose_types(&mut self) -> Types {
        let count = self.random.random_range(0..4);
        Vec::from_iter((0..count).map(|_| self.choose_word("i32 i32 i64 f32 f64")))
    }

    fn choose_local(&mut self, kind: &str) -> String {
        format!("${kind}_{}", self.random.random_range(0..LOCALS_PER_TYPE))
    }

    fn push_address(&mut self) {
        if self.random.random() {
            self.push_value("i32");
            return self.emit_guard("i32.const 63 i32.and");
        }
        let address = self.random.random_range(0..64);
        self.emit_text(format!("i32.const {address}"));
    }

    fn push_value(&mut self, kind: &'static str) {
        let text = match self.random.random_range(0..8) {
            0..3 => format!("local.get {}", self.choose_local(kind)),
            3 => format!("global.get ${kind}"),
            4 | 5 => {
                let value = self.choose_word(match kind {
                    "i32" => "0 0 1 1 -1 2 7 31 32 33 255 65536 0x7fffffff 0x80000000",
                    "i64" => "0 1 -1 2 63 64 65 0x80000000 0xffffffff 0x8000000000000000",
                    _ => "0 -0 1 -1.5 0.1 1e30 0x1p-149 inf -inf nan -nan:0x1234",
                });
                format!("{kind}.const {value}")
            }
            _ => {
                self.push_value(kind);
                let mut stack = vec![kind];
                self.emit_operation(&mut stack);
                return self.convert_value(stack[0], kind);
            }
        };
        self.emit_text(text);
    }

    fn convert_value(&mut self, from: &str, to: &str) {
        let sign = self.choose_word("s u");
        let keeps_bits = from[1..] == to[1..] && self.random.random();
        self.emit_text(match (from, to) {
            _ if from == to => return,
            _ if keeps_bits => format!("{to}.reinterpret_{from}"),
            ("i64", "i32") => "i32.wrap_i64".into(),
            ("i32", "i64") => format!("i64.extend_i32_{sign}"),
            ("f32", "f64") => "f64.promote_f32".into(),
            ("f64", "f32") => "f32.demote_f64".into(),
            (_, "i32" | "i64") => format!("{to}.trunc_sat_{from}_{sign}"),
            _ => format!("{to}.convert_{from}_{sign}"),
        });
    }

    /// Replaces the top of `stack` with one value that depends on it.
    fn emit_operation(&mut self, stack: &mut Types) {
        let kind = stack.pop().unwrap();
        let is_integer = kind.starts_with('i');
        let choice = self.random.random_range(0..8);
        if choice < 5 && stack.pop_if(|other| *other == kind).is_none() {
            self.push_value(kind);
        }
        let (names, result) = match (choice, is_integer) {
            (0 | 1, true) => ("add sub mul and or xor shl shr_s shr_u rotl rotr", kind),
            (0 | 1, false) => ("add sub mul div min max copysign", kind),
            (2 | 3, true) => ("eq ne lt_s lt_u gt_s gt_u le_s le_u ge_s ge_u", "i32"),
            (2 | 3, false) => ("eq ne lt gt le ge", "i32"),
            (4, _) => {
                self.push_value("i32");
                stack.push(kind);
                return self.emit_text("select");
            }
            (5, _) => {
                let local = self.choose_local(kind);
                stack.push(kind);
                return self.emit_text(format!("local.tee {local}"));
            }
            (6, true) => ("eqz", "i32"),
            (_, true) => ("clz ctz popcnt extend8_s extend16_s", kind),
            (_, false) => ("abs neg sqrt ceil floor trunc nearest", kind),
        };
        let name = self.choose_word(names);
        self.emit_text(format!("{kind}.{name}"));
        stack.push(result);
    }

    fn consume_value(&mut self, kind: &str) {
        let text = match self.random.random_range(0..8) {
            0..3 => format!("local.set {}", self.choose_local(kind)),
            3 => format!("global.set ${kind}"),
            4 => "drop".into(),
            _ => format!("call $hash_{kind}"),
        };
        self.emit_text(text);
    }

    /// Makes `stack` end with `expected`.
    fn push_suffix(&mut self, stack: &mut Types, expected: &[&'static str]) {
        let kept_count = (0..=expected.len()).rfind(|count| stack.ends_with(&expected[..*count]));
        for kind in &expected[kept_count.unwrap()..] {
            self.push_value(kind);
            stack.push(kind);
        }
    }

    fn pop_condition(&mut self, stack: &mut Types) {
        if stack.pop_if(|kind| *kind == "i32").is_none() {
            self.push_value("i32");
        }
    }

    fn emit_body(&mut self, mut stack: Types, results: &[&'static str]) {
        for _ in 0..self.random.random_range(0..(24 >> self.labels.len()) + 3) {
            self.emit_statement(&mut stack);
        }
        while !results.starts_with(&stack) {
            self.consume_value(stack.pop().unwrap());
        }
        for kind in &results[stack.len()..] {
            self.push_value(kind);
        }
    }

    fn emit_block(&mut self, stack: &mut Types) {
        let keyword = self.choose_word("block if if loop");
        if keyword == "if" {
            self.pop_condition(stack);
        }
        let parameter_count = self.random.random_range(0..=stack.len().min(3));
        let parameters = stack.split_off(stack.len() - parameter_count);
        let has_equal_types = keyword == "loop" || self.random.random();
        let results = match has_equal_types {
            true => parameters.clone(),
            false => self.choose_types(),
        };
        let signature = format_signature(&parameters, &results);
        self.emit_text(format!("{keyword} {signature}"));
        (self.labels).push((keyword != "loop").then(|| results.clone()));
        self.emit_body(parameters.clone(), &results);
        match keyword {
            "loop" => self.emit_text(
                "local.get $iteration i32.const 1 i32.add local.tee $iteration i32.const 3 i32.and br_if 0",
            ),
            "if" if !has_equal_types || self.random.random() => {
                self.emit_text("else");
                self.emit_body(parameters, &results);
            }
            _ => {}
        }
        self.labels.pop();
        self.emit_text("end");
        stack.extend(results);
    }

    fn emit_branch(&mut self, stack: &mut Types) {
        let labels = Vec::from_iter(self.labels.iter().rev().cloned());
        let depth = self.random.random_range(0..labels.len());
        let Some(types) = &labels[depth] else {
            return;
        };
        self.push_suffix(stack, types);
        let instruction = match self.random.random_range(0..10) {
            0 => return self.emit_text(format!("br {depth}")),
            1 => {
                let depths = Vec::from_iter(
                    (0..labels.len()).filter(|&other| labels[other] == labels[depth]),
                );
                let targets =
                    [(); 3].map(|()| depths.choose(&mut self.random).unwrap().to_string());
                format!("br_table {}", targets.join(" "))
            }
            _ => format!("br_if {depth}"),
        };
        self.push_value("i32");
        self.emit_text(instruction);
    }

    fn emit_statement(&mut self, stack: &mut Types) {
        let kind = self.choose_word("i32 i32 i64 f32 f64");
        let offset = self.choose_word("0 0 1 300");
        match (self.random.random_range(0..16), stack.last().copied()) {
            (0..3, Some(_)) => self.emit_operation(stack),
            (3 | 4, Some(_)) => self.consume_value(stack.pop().unwrap()),
            (5..8, _) if self.labels.len() <= MAX_DEPTH => self.emit_block(stack),
            (8, _) => self.emit_branch(stack),
            (9, _) if !self.functions.is_empty() => {
                let index = self.random.random_range(0..self.functions.len());
                let (parameters, results) = self.functions[index].clone();
                self.push_suffix(stack, &parameters);
                let signature = format_signature(&parameters, &results);
                let text = match self.random.random() {
                    true => format!("call $f{index}"),
                    false => format!("i32.const {index} call_indirect {signature}"),
                };
                self.emit_text(text);
                stack.truncate(stack.len() - parameters.len());
                stack.extend(results);
            }
            (10, _) => {
                self.push_address();
                let name = self.choose_word(match kind {
                    "i32" | "i64" => "load load8_s load8_u load16_s load16_u",
                    _ => "load",
                });
                self.emit_text(format!("{kind}.{name} offset={offset}"));
                stack.push(kind);
            }
            (11, _) => {
                self.push_address();
                self.push_value(kind);
                let name = self.choose_word(match kind {
                    "i32" | "i64" => "store store8 store16",
                    _ => "store",
                });
                self.emit_text(format!("{kind}.{name} offset={offset}"));
            }
            (12, Some(kind @ ("i32" | "i64"))) => {
                self.push_value(kind);
                let name = self.choose_word("div_s div_u rem_s rem_u");
                self.emit_guard(format!(
                    "{kind}.const 2 {kind}.or {kind}.const -2 {kind}.and"
                ));
                self.emit_text(format!("{kind}.{name}"));
            }
            (12, _) => {
                (0..3).for_each(|_| self.push_address());
                let instruction = self.choose_word("memory.copy memory.fill");
                self.emit_text(instruction);
            }
            _ => {
                self.push_value(kind);
                stack.push(kind);
            }
        }
    }

    fn emit_function(&mut self) {
        let (parameters, results) = (self.choose_types(), self.choose_types());
        let (index, signature) = (
            self.functions.len(),
            format_signature(&parameters, &results),
        );
        let locals = Vec::from_iter(TYPES.into_iter().flat_map(|kind| {
            (0..LOCALS_PER_TYPE).map(move |index| (format!("${kind}_{index}"), kind))
        }));
        self.emit_text(format!(
            "(func $f{index} {signature} (local $iteration i32)"
        ));
        for (name, kind) in &locals {
            self.emit_text(format!("(local {name} {kind})"));
        }
        for (name, kind) in &locals {
            self.emit_text("global.get $checksum global.get $checksum i64.shr_u");
            self.convert_value("i64", kind);
            self.emit_text(format!("local.tee {name} call $hash_{kind}"));
        }
        (0..parameters.len()).for_each(|index| self.emit_text(format!("local.get {index}")));
        self.labels = vec![Some(results.clone())];
        self.emit_body(parameters.clone(), &results);
        for (name, kind) in &locals {
            self.emit_text(format!("local.get {name} call $hash_{kind}"));
        }
        self.emit_text(")");
        self.functions.push((parameters, results));
    }
}

/// Returns the fields of a module and the body of its action.
fn generate_program(seed: u64) -> (String, String) {
    let mut generator = Generator {
        random: ChaCha8Rng::seed_from_u64(seed),
        text: String::new(),
        can_trap: seed.is_multiple_of(3),
        labels: Vec::new(),
        functions: Vec::new(),
    };
    let conversions = [
        "i64.extend_i32_u",
        "",
        "i32.reinterpret_f32 i64.extend_i32_u",
        "i64.reinterpret_f64",
    ];
    // Global 0 counts as a stack pointer, so its value at a trap decides the error code.
    for (kind, conversion) in TYPES.into_iter().zip(conversions) {
        generator.emit_text(format!(
            "(global ${kind} (mut {kind}) ({kind}.const 300))
             (func $hash_{kind} (param {kind}) local.get 0 {conversion} global.get $checksum i64.add
               i64.const 0x9e3779b97f4a7c15 i64.mul i64.const 29 i64.rotl global.set $checksum)"
        ));
    }
    generator.emit_text("(global $checksum (mut i64) (i64.const 0x123456789abcdef))");
    (0..FUNCTION_COUNT).for_each(|_| generator.emit_function());
    let names = String::from_iter((0..FUNCTION_COUNT).map(|index| format!(" $f{index}")));
    let fields = std::mem::take(&mut generator.text) + &format!("(table funcref (elem {names}))");
    for (index, (parameters, results)) in generator.functions.clone().into_iter().enumerate() {
        let arguments =
            String::from_iter(parameters.iter().map(|kind| format!("global.get ${kind} ")));
        let hashes = String::from_iter(
            results
                .iter()
                .rev()
                .map(|kind| format!("call $hash_{kind} ")),
        );
        generator.emit_text(format!("{arguments} call $f{index} {hashes}").repeat(4));
    }
    generator.emit_text(
        "(i64.store (i32.const 500) (global.get $checksum)) (call $set_return_value (i32.const 0) (i32.const 512))",
    );
    (fields, generator.text)
}

#[test]
fn stack_programs_give_equal_results_on_both_engines() {
    let seed_count = get_seed_count() / 4;
    let mut executed_count = 0;
    for seed in 0..seed_count {
        println!("seed {seed}");
        let (fields, body) = generate_program(seed);
        let code = build_action(&fields, &body);
        validate_module(Rules::V2, &code).unwrap();
        let mut host = TestHost::new(code);
        (host.rules, host.max_fuel) = (Rules::V2, 5_000_000);
        executed_count += u64::from(host.run_action("run").result.is_ok());
    }
    assert!(executed_count > seed_count / 3, "{executed_count}");
}
