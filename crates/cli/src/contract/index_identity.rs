//! Writes the identities of indexes into a built module.
//!
//! An identity is text of a fixed length, in the module's data and in its ABI. Replacing it moves
//! no other byte.

use anyhow::{Result, bail, ensure};
use meterchain_abi::Abi;
use meterchain_sdk::abi::MODULE_IDENTITY_PLACEHOLDER;
use meterchain_types::Hash;

/// Gives each index whose function can depend on any part of the module the module's digest as its
/// identity. A module without such an index, or that has it already, stays the same.
pub fn insert_module_identity(code: &mut [u8]) -> Result<()> {
    match find_unidentified_index(code) {
        Some(_) => replace_identity(code, MODULE_IDENTITY_PLACEHOLDER, Hash::of_bytes(code)),
        None => Ok(()),
    }
}

/// Refuses a module that [`insert_module_identity`] would change.
pub fn check_module_identity(code: &[u8]) -> Result<()> {
    if let Some(name) = find_unidentified_index(code) {
        bail!(
            "index {name} has no identity, so a change of its function would go unnoticed; build the module with `meterchain contract build`"
        );
    }
    Ok(())
}

fn find_unidentified_index(code: &[u8]) -> Option<String> {
    let abi = Abi::from_wasm(code).ok()?;
    (abi.indexes().iter())
        .find(|index| index.identity.as_bytes() == MODULE_IDENTITY_PLACEHOLDER)
        .map(|index| index.name.clone())
}

/// Replaces each occurrence of `identity` with the first hex digits of `digest`.
pub fn replace_identity(code: &mut [u8], identity: &[u8], digest: Hash) -> Result<()> {
    let offsets =
        Vec::from_iter((0..code.len()).filter(|offset| code[*offset..].starts_with(identity)));
    ensure!(
        offsets.len() > 1,
        "the module's data lacks the index identity {} that its ABI declares",
        String::from_utf8_lossy(identity)
    );
    let digits = hex::encode(digest.0);
    for offset in offsets {
        code[offset..][..identity.len()].copy_from_slice(&digits.as_bytes()[..identity.len()]);
    }
    Ok(())
}
