//! An overflow rejects its transaction, which writes no state.

use meterchain_testkit::{Step, TestChain, compile_probe};
use meterchain_types::ErrorCode::{self, *};
use meterchain_types::{Rules, Transaction};
use meterchain_vm::{Compilation, DEFAULT_CACHE_BYTES, Engine};

use crate::support::*;

/// Returns each trapping expression with whether it overflows. An operand is a constant, which an
/// engine can fold, or comes from a call.
fn list_trapping_expressions() -> Vec<(String, bool)> {
    let mut cases = Vec::new();
    for is_constant in [true, false] {
        let format_operand = |kind: &str, value: &str| match is_constant {
            true => format!("({kind}.const {value})"),
            false => format!("(call $copy_{kind} ({kind}.const {value}))"),
        };
        for (kind, minimum) in [("i32", "0x80000000"), ("i64", "0x8000000000000000")] {
            let divisions = ["div_s", "div_u", "rem_s", "rem_u"].map(|name| (name, "0"));
            for (name, divisor) in divisions.into_iter().chain([("div_s", "-1")]) {
                let [left, right] = [minimum, divisor].map(|value| format_operand(kind, value));
                cases.push((format!("({kind}.{name} {left} {right})"), divisor != "0"));
            }
            for (float, sign) in [("f32", "s"), ("f32", "u"), ("f64", "s"), ("f64", "u")] {
                let boundaries = match (kind, sign) {
                    ("i32", "s") => ["0x1p31", "-0x1.000002p31"],
                    ("i32", _) => ["0x1p32", "-1"],
                    (_, "s") => ["0x1p63", "-0x1.000002p63"],
                    _ => ["0x1p64", "-1"],
                };
                let values = ["nan", "-nan", "nan:0x1", "inf", "-inf", "1e30", "-1e30"];
                for value in values.into_iter().chain(boundaries) {
                    let operand = format_operand(float, value);
                    cases.push((
                        format!("({kind}.trunc_{float}_{sign} {operand})"),
                        !value.contains("nan"),
                    ));
                }
            }
        }
    }
    cases
}

fn create_chain(rules: &Rules, code: Vec<u8>) -> TestChain {
    TestChain::with_genesis(|genesis| {
        (genesis.protocol_version, genesis.contracts[1].code) = (rules.version, code);
    })
}

#[test]
fn both_engines_reject_exactly_the_instructions_that_overflow() {
    let cases = list_trapping_expressions();
    let mut text = String::from("(memory 1)");
    for kind in ["i32", "i64", "f32", "f64"] {
        text += &format!("(func $copy_{kind} (param {kind}) (result {kind}) (local.get 0))");
    }
    for (index, (expression, _)) in cases.iter().enumerate() {
        text += &format!(r#"(func (export "case{index}") (drop {expression}))"#);
    }
    for (rules, overflow_code) in [
        (Rules::V3, InvalidArithmetic),
        (Rules::V4, ArithmeticOverflow),
    ] {
        for compilation in [Compilation::Inline, Compilation::Disabled] {
            let mut chain = create_chain(rules, wat::parse_str(&text).unwrap());
            chain.chain = (chain.chain).with_engine(Engine::new(compilation, DEFAULT_CACHE_BYTES));
            for (index, (expression, is_overflow)) in cases.iter().enumerate() {
                let call = chain.create_transaction(
                    "player0",
                    "probe",
                    &format!("case{index}"),
                    Vec::new(),
                );
                let expected = if *is_overflow {
                    overflow_code
                } else {
                    InvalidArithmetic
                };
                assert_eq!(
                    chain.run_transaction(call).error_code,
                    Some(expected),
                    "{expression}"
                );
            }
        }
    }
}

#[test]
fn cpu_exceeded_at_the_exit_does_not_replace_an_overflow() {
    for (rules, expected) in [
        (Rules::V3, "cpu_exceeded"),
        (Rules::V4, "arithmetic_overflow"),
    ] {
        let mut chain = create_slow_producer(&create_chain(rules, compile_probe()));
        let root = chain.head.state.root();
        let receipt = chain.run_transaction(Transaction {
            max_cpu_us: 20,
            ..chain.create_script("player0", &[Step::Loop(4_000), Step::Overflow])
        });
        assert_eq!(
            receipt.error_code.as_ref().map(ErrorCode::as_str),
            Some(expected)
        );
        assert_eq!(
            chain.head.state.root() == root,
            rules.rejects_every_overflow
        );
    }
}
