//! Every valid module can be instrumented and compiled. One that cannot would stop every node.

#![no_main]

use libfuzzer_sys::Corpus;
use meterchain_types::Hash;
use meterchain_vm::{Engine, validate_module};

libfuzzer_sys::fuzz_target!(|code: &[u8]| -> Corpus {
    if validate_module(code).is_err() {
        return Corpus::Reject;
    }
    Engine::new().prepare(&Hash::of_bytes(code), code).unwrap();
    Corpus::Keep
});
