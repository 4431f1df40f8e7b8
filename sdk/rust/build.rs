//! Refuses to build a contract whose arithmetic can wrap, or whose panics could be misclassified.
//!
//! Only compiler flags reach every crate of a build and override its profiles, so they are required.

#![allow(
    clippy::disallowed_methods,
    reason = "Cargo passes its settings in the environment"
)]

use std::env;
use std::process::Command;

/// Some crates check for overflow only under debug assertions.
const DEBUG_ASSERTIONS_FLAG: &str = "-Cdebug-assertions=on";
const REQUIRED_FLAGS: [&str; 2] = ["-Coverflow-checks=on", "-Clink-arg=-zstack-size=32768"];
/// States that the contract is `no_std` and that the SDK is its only dependency.
const SDK_ONLY_FLAG: &str = "--cfg=meterchain_sdk_only";
/// Earlier commands give no index its identity, and do not check whether a table is hashed.
const TOOLS_FLAG: &str = "--cfg=meterchain_tools_0_5";
/// The Rust releases whose `std` has the private struct that the panic hook reads. Add one only if
/// `only_constant_text_makes_a_dependencys_panic_an_overflow` passes with it.
const PANIC_HOOK_RELEASES: [&str; 2] = ["1.95", "1.96"];

fn main() {
    println!("cargo::rerun-if-changed=build.rs");
    println!(
        "cargo::rustc-check-cfg=cfg(meterchain_sdk_only, meterchain_protocol_1, meterchain_unformatted_panics)"
    );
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
    let has_flag = |flag| flags.split('\x1f').any(|other| other == flag);
    let is_sdk_only = has_flag(SDK_ONLY_FLAG);
    let covers_dependencies = is_effective(DEBUG_ASSERTIONS_FLAG) || is_sdk_only;
    if !covers_dependencies || !REQUIRED_FLAGS.into_iter().all(is_effective) {
        println!(
            "cargo::error=without the contract flags, arithmetic can wrap; run `meterchain contract build`, or add `{} {DEBUG_ASSERTIONS_FLAG}` to RUSTFLAGS",
            REQUIRED_FLAGS.join(" ")
        );
    }
    if !has_flag(TOOLS_FLAG) {
        println!(
            "cargo::error=this SDK needs `meterchain` 0.5.0 or later to build and deploy; for Cargo alone, add `{TOOLS_FLAG}` to the flags in .cargo/config.toml or RUSTFLAGS"
        );
    }
    if !is_sdk_only {
        check_compiler_release();
    }
}

fn check_compiler_release() {
    let compiler_path = env::var_os("RUSTC").expect("Cargo sets RUSTC");
    let output = Command::new(compiler_path).arg("--version").output();
    let output = output.expect("cannot run `rustc --version`").stdout;
    let output = String::from_utf8_lossy(&output);
    let version = output.split_whitespace().nth(1).unwrap_or("unknown");
    let is_supported = version.rsplit_once('.').is_some_and(|(release, patch)| {
        PANIC_HOOK_RELEASES.contains(&release) && patch.parse::<u32>().is_ok()
    });
    if !is_supported {
        let [.., latest_release] = PANIC_HOOK_RELEASES;
        println!(
            "cargo::error=with Rust {version}, a contract that has dependencies or uses `std` could misclassify an overflow; use Rust {}, for example with `rustup override set {latest_release} && rustup target add wasm32-unknown-unknown`",
            PANIC_HOOK_RELEASES.join(" or ")
        );
    }
}
