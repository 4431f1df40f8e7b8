//! Refuses to build a contract whose arithmetic can wrap.
//!
//! Only compiler flags reach every crate of a build and override its profiles, so they are required.

#![allow(
    clippy::disallowed_methods,
    reason = "Cargo passes its settings in the environment"
)]

use std::env;

/// Some crates check for overflow only under debug assertions.
const DEBUG_ASSERTIONS_FLAG: &str = "-Cdebug-assertions=on";
const REQUIRED_FLAGS: [&str; 2] = ["-Coverflow-checks=on", "-Clink-arg=-zstack-size=32768"];
/// States that the contract is `no_std` and that the SDK is its only dependency.
const SDK_ONLY_FLAG: &str = "--cfg=meterchain_sdk_only";

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!("cargo::rustc-check-cfg=cfg(meterchain_sdk_only, meterchain_protocol_1)");
    if env::var("CARGO_CFG_TARGET_ARCH").as_deref() != Ok("wasm32") {
        return;
    }
    let flags = env::var("CARGO_ENCODED_RUSTFLAGS").unwrap_or_default();
    let flags = flags.replace("-C\x1f", "-C");
    // Of several flags that set one option, the last applies.
    let is_effective = |flag: &str| {
        let (option, _) = flag.rsplit_once('=').unwrap_or_default();
        flags.rsplit('\x1f').find(|other| other.starts_with(option)) == Some(flag)
    };
    let covers_dependencies = is_effective(DEBUG_ASSERTIONS_FLAG)
        || flags.split('\x1f').any(|flag| flag == SDK_ONLY_FLAG);
    if !covers_dependencies || !REQUIRED_FLAGS.into_iter().all(is_effective) {
        println!(
            "cargo::error=without the contract flags, arithmetic can wrap; run `meterchain contract build`, or add `{} {DEBUG_ASSERTIONS_FLAG}` to RUSTFLAGS",
            REQUIRED_FLAGS.join(" ")
        );
    }
}
