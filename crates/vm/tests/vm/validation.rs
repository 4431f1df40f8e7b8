//! Module limits: the largest allowed module runs, and the next larger one is refused.

use meterchain_types::Rules;
use meterchain_vm::limits::*;
use meterchain_vm::{ValidationError, validate_module};

use crate::support::*;

fn build_minimal_module(fields: &str) -> Vec<u8> {
    let memory = if fields.contains("(memory ") {
        ""
    } else {
        "(memory 1)"
    };
    wat::parse_str(format!(
        r#"(module {fields} {memory} (func (export "run")))"#
    ))
    .unwrap()
}

#[track_caller]
fn assert_limit_exceeded(code: &[u8], expected_limit: usize) {
    match validate_module(Rules::V1, code) {
        Err(ValidationError::LimitExceeded { limit, .. }) => assert_eq!(limit, expected_limit),
        other => panic!("expected limit {expected_limit} to be exceeded, got {other:?}"),
    }
}

#[test]
fn module_limits_are_exact() {
    type FormatFields = fn(usize) -> String;
    let cases: [(usize, FormatFields); 16] = [
        (MAX_TYPES, |count| "(type (func))".repeat(count)),
        (MAX_IMPORTS, |count| {
            r#"(import "meterchain" "abort_overflow" (func))"#.repeat(count)
        }),
        (MAX_FUNCTIONS, |count| {
            format!("(func (param {}))", "i64 ".repeat(MAX_PARAMETERS)).repeat(count - 1)
        }),
        (MAX_GLOBALS, |count| {
            "(global (mut i64) (i64.const 0))".repeat(count)
        }),
        (MAX_EXPORTS, |count| {
            (1..count)
                .map(|index| format!(r#"(export "{index}" (func 0))"#))
                .collect()
        }),
        (MAX_SEGMENTS, |count| {
            r#"(data (i32.const 0) "a")"#.repeat(count)
        }),
        (MAX_TABLE_ELEMENTS, |count| {
            format!("(table {count} funcref)")
        }),
        (MAX_TABLE_ELEMENTS, |count| {
            format!(
                "(table 4096 funcref) (elem (i32.const 0) 0) (elem (i32.const 0) {})",
                "0 ".repeat(count - 1)
            )
        }),
        (MAX_MEMORY_PAGES.into(), |count| format!("(memory {count})")),
        (MAX_PARAMETERS, |count| {
            format!("(func (param {}))", "f64 ".repeat(count))
        }),
        (MAX_RESULTS, |count| {
            format!("(func (result {}) unreachable)", "i32 ".repeat(count))
        }),
        (MAX_LOCALS, |count| {
            format!("(func (param i32) (local {}))", "i64 ".repeat(count - 1))
        }),
        (MAX_FUNCTION_INSTRUCTIONS, |count| {
            format!("(func {})", "nop ".repeat(count - 1))
        }),
        (MAX_BLOCK_DEPTH, |count| {
            format!("(func {} {})", "block ".repeat(count), "end ".repeat(count))
        }),
        (MAX_BLOCK_DEPTH, |count| {
            format!("(func {} {})", "loop ".repeat(count), "end ".repeat(count))
        }),
        (MAX_OPERAND_STACK_HEIGHT, |count| {
            format!("(func {} return)", "i32.const 0 ".repeat(count))
        }),
    ];
    for (limit, format_fields) in cases {
        let code = build_minimal_module(&format_fields(limit));
        assert_eq!(TestHost::new(code).run_action("run").result, Ok(vec![]));
        assert_limit_exceeded(&build_minimal_module(&format_fields(limit + 1)), limit);
    }
}

#[test]
fn modules_that_would_be_expensive_to_compile_are_refused() {
    assert_limit_exceeded(&vec![0; MAX_MODULE_BYTES + 1], MAX_MODULE_BYTES);
    for fields in [
        format!("(func {})", "(loop)".repeat(10_000)),
        format!("(func (br_table {} (i32.const 0)))", "0 ".repeat(10_000)),
        format!(
            "(func (local {}) {})",
            "i64 ".repeat(500),
            "(loop)".repeat(100)
        )
        .repeat(100),
    ] {
        assert_limit_exceeded(&build_minimal_module(&fields), MAX_COMPLEXITY);
    }
    // One function that declares 2^32 - 1 locals in five bytes.
    let code = b"\0asm\x01\0\0\0\x01\x04\x01\x60\0\0\x03\x02\x01\0\x05\x03\x01\0\x01\
                 \x0a\x0a\x01\x08\x01\xff\xff\xff\xff\x0f\x7e\x0b";
    assert!(
        validate_module(Rules::V1, code)
            .unwrap_err()
            .to_string()
            .contains("too many locals")
    );
}

#[test]
fn unsupported_features_are_refused() {
    for fields in [
        "(memory 1 1 shared)",
        "(memory i64 1)",
        "(memory 1) (memory 1)",
        "(memory 1 (pagesize 1))",
        "(table 1 funcref) (table 1 funcref)",
        "(table 1 externref)",
        "(table 1 funcref) (func (drop (table.grow (ref.null func) (i32.const 1))))",
        "(table 1 funcref) (func (table.copy (i32.const 0) (i32.const 0) (i32.const 0)))",
        r#"(data (i32.const 0) "a") (func (data.drop 0))"#,
        "(func (drop (i32.atomic.load (i32.const 0))))",
        "(func (drop (v128.const i64x2 0 0)))",
        "(func (param v128) (drop (i32x4.relaxed_trunc_f32x4_s (local.get 0))))",
        "(func (local funcref))",
        "(func (return_call 0))",
        "(tag)",
        "(type (struct))",
        "(global i32 (i32.add (i32.const 1) (i32.const 1)))",
    ] {
        let result = validate_module(Rules::V1, &build_minimal_module(fields));
        assert!(
            matches!(result, Err(ValidationError::Invalid(_))),
            "{fields}: {result:?}"
        );
    }
}

#[test]
fn modules_that_could_fail_to_instantiate_are_refused() {
    for (fields, expected_message) in [
        (
            r#"(import "env" "abort_overflow" (func))"#,
            "`env.abort_overflow` is not",
        ),
        (
            r#"(import "meter" "check_counter" (func))"#,
            "`meter.check_counter` is not",
        ),
        (
            r#"(import "meterchain" "abort" (memory 1))"#,
            "`meterchain.abort` is not",
        ),
        (
            r#"(import "meterchain" "abort" (func))"#,
            "`abort` has type (func); expected (func (param i32))",
        ),
        (r#"(func (export "play") (param i32))"#, "`play` has type"),
        ("(start 0)", "start function"),
        (r#"(data (i32.const 65535) "ab")"#, "segment"),
        (r#"(data (i32.const -1) "")"#, "segment"),
        ("(table 1 funcref) (elem (i32.const 1) 0)", "segment"),
    ] {
        let message = validate_module(Rules::V1, &build_minimal_module(fields))
            .unwrap_err()
            .to_string();
        assert!(message.contains(expected_message), "{fields}: {message}");
    }
    assert!(validate_module(Rules::V1, &build_minimal_module(r#"(data "passive")"#)).is_err());
    assert_eq!(
        validate_module(Rules::V1, b"\0asm\x01\0\0\0"),
        Err(ValidationError::MissingMemory)
    );
}
