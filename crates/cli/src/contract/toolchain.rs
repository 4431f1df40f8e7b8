//! Finds a Rust toolchain that can build contracts.

use std::env;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, bail};

pub const WASM_TARGET: &str = "wasm32-unknown-unknown";

/// These come after the profile's flags, so a project cannot turn overflow checks off. The stack
/// size keeps a small contract in one memory page. `scripts/build-contracts` has the same flags.
const CONTRACT_FLAGS: [&str; 2] = ["-Coverflow-checks=on", "-Clink-arg=-zstack-size=32768"];

/// Tells the SDK that this command knows the identities of indexes, and hashed tables.
const TOOLS_FLAG: &str = "--cfg=meterchain_tools_0_5";

/// Lets the SDK leave out `std`.
const SDK_ONLY_FLAG: &str = "--cfg=meterchain_sdk_only";

/// Some crates check for overflow only under debug assertions.
const DEPENDENCY_FLAG: &str = "-Cdebug-assertions=on";

/// Makes the SDK leave out debug messages, whose host functions version 1 lacks.
const PROTOCOL_1_FLAG: &str = "--cfg=meterchain_protocol_1";

/// The stack size in [`CONTRACT_FLAGS`].
pub const STACK_BYTES: i32 = 32_768;

/// The version that `scripts/build-contracts` installs.
const PINNED_RUST_VERSION: &str = "1.96.0";

/// Returns the compiler flags. `is_sdk_only` means a `no_std` contract with no other dependency.
pub fn list_contract_flags(is_sdk_only: bool, protocol_version: u32) -> Vec<&'static str> {
    let mode_flag = if is_sdk_only {
        SDK_ONLY_FLAG
    } else {
        DEPENDENCY_FLAG
    };
    let version_flag = (protocol_version == 1).then_some(PROTOCOL_1_FLAG);
    [
        &CONTRACT_FLAGS[..],
        &[TOOLS_FLAG, mode_flag],
        version_flag.as_slice(),
    ]
    .concat()
}

/// Returns a `cargo` command of a toolchain that has [`WASM_TARGET`]: the one on `PATH`, or else
/// the pinned one in the user's cache directory.
pub fn create_wasm_cargo_command() -> Result<Command> {
    if has_wasm_target(Path::new("rustc")) {
        return Ok(Command::new("cargo"));
    }
    let directory = get_pinned_directory();
    let binary_directory = directory.join("bin");
    if !has_wasm_target(&binary_directory.join("rustc")) {
        bail!(
            "no Rust toolchain with the {WASM_TARGET} target was found on PATH or in {directory}.\n\
             Install one with either command:\n  \
             rustup target add {WASM_TARGET}\n  \
             micromamba create -y -p {directory} -c conda-forge \
             rust={PINNED_RUST_VERSION} rust-std-{WASM_TARGET}={PINNED_RUST_VERSION}\n\
             Without a network, run the second on another machine and copy the directory to the same path.",
            directory = directory.display()
        );
    }
    let search_path = env::var_os("PATH").unwrap_or_default();
    let mut command = Command::new(binary_directory.join("cargo"));
    command.env("RUSTC", binary_directory.join("rustc"));
    // The toolchain can have its own linker.
    command.env(
        "PATH",
        env::join_paths(
            [binary_directory]
                .into_iter()
                .chain(env::split_paths(&search_path)),
        )?,
    );
    Ok(command)
}

fn get_pinned_directory() -> PathBuf {
    let cache_directory = env::var_os("XDG_CACHE_HOME").filter(|path| !path.is_empty());
    let cache_directory = cache_directory.map_or_else(
        || env::home_dir().unwrap_or_default().join(".cache"),
        PathBuf::from,
    );
    cache_directory.join(format!("meterchain/rust-{PINNED_RUST_VERSION}"))
}

fn has_wasm_target(rustc: &Path) -> bool {
    let output = Command::new(rustc)
        .args(["--print", "target-libdir", "--target", WASM_TARGET])
        .output();
    output.is_ok_and(|output| Path::new(String::from_utf8_lossy(&output.stdout).trim()).is_dir())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn build_script_has_the_same_version_and_flags() {
        let script = include_str!("../../../../scripts/build-contracts");
        assert!(script.contains(&format!("RUST_VERSION={PINNED_RUST_VERSION}\n")));
        assert!(script.contains(&format!(
            "CONTRACT_FLAGS='{}'",
            list_contract_flags(true, 1).join(" ")
        )));
    }
}
