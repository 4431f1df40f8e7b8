//! Every valid module can be instrumented and compiled. One that cannot would stop every node.

#![no_main]

use libfuzzer_sys::Corpus;
use meterchain_types::{Hash, Rules};
use meterchain_vm::{Engine, validate_module};

libfuzzer_sys::fuzz_target!(|code: &[u8]| -> Corpus {
    if validate_module(Rules::LATEST, code).is_err() {
        return Corpus::Reject;
    }
    let (engine, code_hash) = (Engine::default(), Hash::of_bytes(code));
    engine.prefetch_code(Rules::LATEST, code_hash, code.to_vec().into());
    assert!(engine.is_compiled(Rules::LATEST, &code_hash));
    Corpus::Keep
});
