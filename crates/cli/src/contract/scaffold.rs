//! `contract new`: writes a project, with a copy of the SDK from this binary.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use meterchain_types::Name;

macro_rules! embed_files {
    ($directory:literal: $($path:literal),* $(,)?) => {
        &[$(($path, include_str!(concat!("../../../../", $directory, "/", $path)))),*]
    };
}

const SDK_FILES: &[(&str, &str)] = embed_files!("sdk/rust":
    "Cargo.toml",
    "build.rs",
    "macros/Cargo.toml",
    "macros/src/index_definition.rs",
    "macros/src/lib.rs",
    "src/abi.rs",
    "src/call.rs",
    "src/context.rs",
    "src/crypto.rs",
    "src/data.rs",
    "src/debug_log.rs",
    "src/deferred_draw.rs",
    "src/error.rs",
    "src/expand.rs",
    "src/host.rs",
    "src/index.rs",
    "src/indexed_table.rs",
    "src/key.rs",
    "src/lib.rs",
    "src/name.rs",
    "src/panic.rs",
    "src/random.rs",
    "src/runtime.rs",
    "src/scan.rs",
    "src/schedule.rs",
    "src/store.rs",
    "src/table.rs",
    "src/testing/bill.rs",
    "src/testing/calls.rs",
    "src/testing/chain.rs",
    "src/testing/mod.rs",
    "src/testing/projects.rs",
    "src/testing/protocol.rs",
    "src/testing/receipt.rs",
    "src/testing/scheduled_call.rs",
    "src/type_probes.rs",
    "src/view_guard.rs",
);

/// The suffix `.template` hides a file from Cargo and Git in this repository.
const TEMPLATE_FILES: &[(&str, &str)] = embed_files!("sdk/rust/template":
    ".cargo/config.toml.template",
    ".gitignore.template",
    "Cargo.lock.template",
    "Cargo.toml.template",
    "README.md",
    "src/lib.rs",
    "tests/guess.rs",
    "web/dice.js",
    "web/index.html",
);

const NAME_PLACEHOLDER: &str = "CONTRACT_NAME";

/// Creates the directory `name` in the working directory.
pub fn create_project(name: Name) -> Result<()> {
    let text = name.as_str();
    ensure!(
        text.starts_with(char::is_alphabetic) && !text.contains('.'),
        "invalid package name {text:?}: expected a letter first, and no '.'"
    );
    ensure!(
        ![Name::SYSTEM, Name::OPERATOR].contains(&name) && !text.starts_with("meterchain-sdk"),
        "the name {text:?} is reserved"
    );
    let directory = Path::new(text);
    fs::create_dir(directory).with_context(|| format!("cannot create the directory {text}"))?;
    for (path, content) in TEMPLATE_FILES {
        write_file(
            &directory.join(path.trim_end_matches(".template")),
            &content.replace(NAME_PLACEHOLDER, text),
        )?;
    }
    SDK_FILES
        .iter()
        .try_for_each(|(path, content)| write_file(&directory.join("sdk").join(path), content))
}

fn write_file(path: &Path, content: &str) -> Result<()> {
    path.parent()
        .map_or(Ok(()), fs::create_dir_all)
        .and_then(|()| fs::write(path, content))
        .with_context(|| format!("cannot write {}", path.display()))
}
