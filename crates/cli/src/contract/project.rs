//! Builds and tests the contract project in the working directory.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use meterchain_sdk::testing::protocol::{BINARY_VARIABLE, CONTRACT_VARIABLE, MODULE_VARIABLE};
use meterchain_types::Name;
use serde::Deserialize;

use super::module::read_module;
use super::toolchain::{CONTRACT_FLAGS, WASM_TARGET, create_wasm_cargo_command};
use crate::output::Output;

const MANIFEST_NAME: &str = "Cargo.toml";

/// A Cargo package whose name is the contract's name.
pub struct Project {
    pub name: Name,
    directory: PathBuf,
}

#[derive(Deserialize)]
struct Manifest {
    package: Package,
}

#[derive(Deserialize)]
struct Package {
    name: Name,
}

/// A line of `cargo --message-format=json`.
#[derive(Deserialize)]
struct CargoMessage {
    #[serde(default)]
    filenames: Vec<PathBuf>,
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
        Ok(Self {
            name: manifest.package.name,
            directory: directory.into(),
        })
    }

    /// Builds and validates `NAME.wasm`, and returns its path.
    pub fn build_module(&self) -> Result<PathBuf> {
        let output = create_wasm_cargo_command()?
            .current_dir(&self.directory)
            .args(["rustc", "--lib", "--release", "--target", WASM_TARGET])
            .args([
                "--crate-type=cdylib",
                "--message-format=json-render-diagnostics",
            ])
            .env("CARGO_ENCODED_RUSTFLAGS", CONTRACT_FLAGS.join("\x1f"))
            .stderr(Stdio::inherit())
            .output()
            .context("cannot run cargo")?;
        ensure!(output.status.success(), "the build of {} failed", self.name);
        let artifact = String::from_utf8_lossy(&output.stdout)
            .lines()
            .filter_map(|line| serde_json::from_str::<CargoMessage>(line).ok())
            .flat_map(|message| message.filenames)
            .rfind(|path| {
                path.extension()
                    .is_some_and(|extension| extension == "wasm")
            })
            .context("cargo reported no .wasm file")?;
        let path = self.directory.join(format!("{}.wasm", self.name));
        fs::write(&path, read_module(&artifact)?)
            .with_context(|| format!("cannot write {}", path.display()))?;
        Ok(path)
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
