//! Builds and tests the contract project in the working directory.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use meterchain_sdk::testing::protocol::{BINARY_VARIABLE, CONTRACT_VARIABLE, MODULE_VARIABLE};
use meterchain_types::{Hash, Name, Rules};
use serde::Deserialize;

use super::draw_paths::check_draw_paths;
use super::module::{mark_module, read_module};
use super::toolchain::{WASM_TARGET, create_wasm_cargo_command, list_contract_flags};
use crate::output::Output;

const MANIFEST_NAME: &str = "Cargo.toml";
const CAST_LINTS: [&str; 3] = [
    "clippy::cast_possible_truncation",
    "clippy::cast_possible_wrap",
    "clippy::cast_sign_loss",
];

/// A Cargo package whose name is the contract's name.
pub struct Project {
    pub name: Name,
    directory: PathBuf,
    /// Whether it is `no_std` and has no dependency besides the SDK.
    is_sdk_only: bool,
}

#[derive(Deserialize)]
struct Manifest {
    package: Package,
    #[serde(default)]
    dependencies: toml::Table,
    /// Holds platform-specific dependencies.
    #[serde(default)]
    target: toml::Table,
}

#[derive(Deserialize)]
struct Package {
    name: Name,
}

/// The output of `cargo metadata`.
#[derive(Deserialize)]
struct Metadata {
    target_directory: PathBuf,
}

/// A line of `cargo --message-format=json`.
#[derive(Deserialize)]
struct CargoMessage {
    #[serde(default)]
    filenames: Vec<PathBuf>,
    message: Option<Diagnostic>,
}

#[derive(Deserialize)]
struct Diagnostic {
    code: Option<DiagnosticCode>,
    rendered: String,
}

#[derive(Deserialize)]
struct DiagnosticCode {
    code: String,
}

fn parse_messages(stdout: &[u8]) -> impl DoubleEndedIterator<Item = CargoMessage> {
    (stdout.split(|byte| *byte == b'\n')).filter_map(|line| serde_json::from_slice(line).ok())
}

impl Project {
    /// Finds the package that contains the working directory.
    pub fn find_current() -> Result<Self> {
        let working_directory = std::env::current_dir()?;
        let directory = working_directory.ancestors().find(|directory| directory.join(MANIFEST_NAME).is_file()).with_context(|| {
            format!("{} is not inside a contract project; create one with `meterchain contract new NAME`", working_directory.display())
        })?;
        let path = directory.join(MANIFEST_NAME);
        let manifest: Manifest = toml::from_str(&fs::read_to_string(&path)?)
            .with_context(|| format!("{} is not the manifest of a contract", path.display()))?;
        let source = fs::read_to_string(directory.join("src/lib.rs")).unwrap_or_default();
        Ok(Self {
            is_sdk_only: manifest.dependencies.keys().eq(["meterchain-sdk"])
                && manifest.target.is_empty()
                && source.lines().any(|line| line.trim() == "#![no_std]")
                && !source.contains("extern crate std"),
            name: manifest.package.name,
            directory: directory.into(),
        })
    }

    /// Builds and validates `NAME.wasm` for a chain on `protocol_version`, and returns its path.
    pub fn build_module(&self, protocol_version: u32) -> Result<PathBuf> {
        // Once the lock file is current, Cargo does not look for the SDK in a registry. If this
        // fails, a dependency needs the registry anyway.
        create_wasm_cargo_command()?
            .current_dir(&self.directory)
            .args(["update", "--workspace", "--offline"])
            .output()
            .context("cannot run cargo")?;
        let output = self
            .create_build_command("rustc", protocol_version)?
            .args([
                "--crate-type=cdylib",
                "--message-format=json-render-diagnostics",
            ])
            .stderr(Stdio::inherit())
            .output()
            .context("cannot run cargo")?;
        ensure!(output.status.success(), "the build of {} failed", self.name);
        self.report_lossy_casts(protocol_version)?;
        let artifact = parse_messages(&output.stdout)
            .flat_map(|message| message.filenames)
            .rfind(|path| {
                path.extension()
                    .is_some_and(|extension| extension == "wasm")
            })
            .context("cargo reported no .wasm file")?;
        let path = self.directory.join(format!("{}.wasm", self.name));
        let mut code = read_module(&artifact)?;
        mark_module(&mut code)?;
        check_draw_paths(
            Rules::find(protocol_version).unwrap_or(Rules::LATEST),
            &code,
        )?;
        // A concurrent build of the project may be reading the file.
        let temporary_path = path.with_extension(format!("{}.wasm", std::process::id()));
        (fs::write(&temporary_path, code).and_then(|()| fs::rename(&temporary_path, &path)))
            .with_context(|| format!("cannot write {}", path.display()))?;
        Ok(path)
    }

    /// Cargo gives the modules of all projects one file name, and does not notice when one replaces
    /// another. In a shared target directory, each project therefore gets a subdirectory.
    fn find_target_directory(&self) -> Result<PathBuf> {
        let output = create_wasm_cargo_command()?
            .current_dir(&self.directory)
            .args(["metadata", "--no-deps", "--format-version=1"])
            .stderr(Stdio::inherit())
            .output()
            .context("cannot run cargo")?;
        let Metadata { target_directory } = serde_json::from_slice(&output.stdout)
            .with_context(|| format!("the build of {} failed", self.name))?;
        if target_directory == self.directory.join("target") {
            return Ok(target_directory);
        }
        let digest = Hash::of_bytes(self.directory.as_os_str().as_encoded_bytes());
        Ok(target_directory.join(format!("{}-{}", self.name, hex::encode(&digest.0[..4]))))
    }

    fn create_build_command(&self, subcommand: &str, protocol_version: u32) -> Result<Command> {
        let mut command = create_wasm_cargo_command()?;
        command
            .current_dir(&self.directory)
            .args([subcommand, "--lib", "--release", "--target", WASM_TARGET])
            .arg("--target-dir")
            .arg(self.find_target_directory()?)
            .env(
                "CARGO_ENCODED_RUSTFLAGS",
                list_contract_flags(self.is_sdk_only, protocol_version).join("\x1f"),
            );
        Ok(command)
    }

    /// Prints a warning for each `as` cast that can lose bits, which the compiler does not check.
    fn report_lossy_casts(&self, protocol_version: u32) -> Result<()> {
        let output = (self.create_build_command("clippy", protocol_version)?)
            .args(["--no-deps", "--message-format=json", "--"])
            .args(CAST_LINTS.map(|lint| format!("--warn={lint}")))
            .output()
            .context("cannot run cargo")?;
        if output.stdout.is_empty() {
            tracing::warn!("lossy casts were not checked, because `cargo clippy` did not run");
        }
        for diagnostic in parse_messages(&output.stdout).filter_map(|line| line.message) {
            if diagnostic
                .code
                .is_some_and(|lint| CAST_LINTS.contains(&&*lint.code))
            {
                eprint!("{}", diagnostic.rendered);
            }
        }
        Ok(())
    }

    /// Runs `cargo test` natively, with `module` as the contract of each `TestChain`.
    pub fn run_tests(
        &self,
        module: &Path,
        cargo_arguments: &[String],
        output: Output,
    ) -> Result<()> {
        let status = create_wasm_cargo_command()
            .unwrap_or_else(|_| Command::new("cargo"))
            .current_dir(&self.directory)
            .arg("test")
            .args(cargo_arguments)
            .env(BINARY_VARIABLE, std::env::current_exe()?)
            .env(MODULE_VARIABLE, std::path::absolute(module)?)
            .env(CONTRACT_VARIABLE, self.name.as_str())
            .stdout(if output.is_json {
                std::io::stderr().into()
            } else {
                Stdio::inherit()
            })
            .status()
            .context("cannot run cargo")?;
        ensure!(status.success(), "the tests of {} failed", self.name);
        Ok(())
    }
}
