//! Validation never panics, and gives the same verdict every time.

#![no_main]

use meterchain_types::Rules;
use meterchain_vm::validate_module;

libfuzzer_sys::fuzz_target!(|code: &[u8]| {
    assert_eq!(
        validate_module(Rules::LATEST, code),
        validate_module(Rules::LATEST, code)
    );
});
