//! Checks of a built module.

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use meterchain_abi::{Abi, Table};
use meterchain_sdk::{ContractError, SdkError};
use meterchain_types::Rules;
use wasmparser::{Operator, Parser, Payload};

use super::draw_paths::check_draw_paths;
use super::index_identity::{check_module_identity, insert_module_identity};
use super::toolchain::STACK_BYTES;

/// The initial stack pointer of a module that [`mark_module`] has changed, and its LEB128 encoding.
const MARKED_STACK_POINTER: (i32, [u8; 3]) = (STACK_BYTES - 16, [0xf0, 0xff, 0x01]);

/// Reads a module, and checks that some protocol version accepts it, that it has a valid ABI,
/// that it does not wrap and that no call in it cancels a draw. Its actions get their names, and its indexes their identities.
pub fn read_module(path: &Path) -> Result<Vec<u8>> {
    let mut code =
        std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let describe_failure = || format!("{} is not a valid contract", path.display());
    // Neither version's limits include the other's.
    let is_valid = |rules: &Rules| meterchain_vm::validate_module(rules, &code).is_ok();
    if !Rules::ALL.into_iter().any(is_valid) {
        meterchain_vm::validate_module(Rules::LATEST, &code).with_context(describe_failure)?;
    }
    (Abi::from_wasm(&code).and_then(|abi| abi.check_sections())).with_context(describe_failure)?;
    check_overflow_protection(&code).with_context(describe_failure)?;
    check_draw_paths(Rules::LATEST, &code).with_context(describe_failure)?;
    for (offset, _) in list_capitalized_actions(&code) {
        code[offset].make_ascii_lowercase();
    }
    insert_module_identity(&mut code).with_context(describe_failure)?;
    Ok(code)
}

/// Checks a module for a chain with `protocol_version`. Unlike [`read_module`], it needs no ABI.
pub fn check_deployed_module(protocol_version: u32, code: &[u8]) -> Result<()> {
    let rules = Rules::find(protocol_version).unwrap_or(Rules::LATEST);
    meterchain_vm::validate_module(rules, code).with_context(|| {
        format!(
            "the module is not valid under the chain's protocol version {protocol_version}; for a Rust project, `contract build --protocol-version {protocol_version}` selects it"
        )
    })?;
    if let Ok(abi) = Abi::from_wasm(code) {
        abi.check_sections()?;
    }
    check_overflow_protection(code)?;
    check_module_identity(code)?;
    if let Some((_, action)) = list_capitalized_actions(code).first() {
        bail!(
            "the module does not export its action {action}; build it with `meterchain contract build`"
        );
    }
    check_draw_paths(rules, code)
}

/// Returns each action that is exported only with a capital letter, with that letter's offset. The SDK
/// thereby keeps an action such as `round` from replacing the C function of that name.
fn list_capitalized_actions(code: &[u8]) -> Vec<(usize, String)> {
    let sections = Parser::new(0)
        .parse_all(code)
        .filter_map(|payload| match payload {
            Ok(Payload::ExportSection(section)) => Some(section),
            _ => None,
        });
    let exports = Vec::from_iter(sections.flatten().flatten().map(|export| export.name));
    let abi = Abi::from_wasm(code).ok();
    let actions = abi.iter().flat_map(Abi::actions);
    (actions.filter(|action| !exports.contains(&&*action.name)))
        .filter_map(|action| {
            let symbol = action.name[..1].to_uppercase() + &action.name[1..];
            let export = exports.iter().find(|export| **export == symbol)?;
            Some((
                export.as_ptr().addr() - code.as_ptr().addr(),
                action.name.clone(),
            ))
        })
        .collect()
}

/// Refuses a module of the Rust SDK that was built without the contract flags.
///
/// The SDK refuses such a build itself, but a project can have a copy of the first release's SDK.
/// Overflow checks leave no certain trace in a module. The stack size, which the same flags set, does.
pub fn check_overflow_protection(code: &[u8]) -> Result<()> {
    ensure!(
        !uses_rust_sdk(code)
            || find_stack_pointer(code).is_none_or(|(_, address)| [
                STACK_BYTES,
                MARKED_STACK_POINTER.0
            ]
            .contains(&address)),
        "the Rust module was built without the contract flags, so its arithmetic can wrap; build it with `meterchain contract build`"
    );
    Ok(())
}

/// Makes the commands of earlier releases refuse a module that has a hashed table or an index. Those
/// of 0.4.0 would deploy it without the checks that keep its rows, but they accept only one stack size.
pub fn mark_module(code: &mut [u8]) -> Result<()> {
    let abi = Abi::from_wasm(code)?;
    let needs_checks = !abi.indexes().is_empty() || abi.tables().iter().any(Table::is_hashed);
    if needs_checks && let Some((offset, STACK_BYTES)) = find_stack_pointer(code) {
        // The address follows a one-byte opcode. A longer encoding keeps its continuation bit.
        let (address, [low, middle, high]) = (&mut code[offset + 1..], MARKED_STACK_POINTER.1);
        let continuation_bit = address[2] & 0x80;
        address[..3].copy_from_slice(&[low, middle, high | continuation_bit]);
    }
    Ok(())
}

pub fn uses_rust_sdk(code: &[u8]) -> bool {
    let sdk_error_code = SdkError::InvalidArguments.get_code();
    Abi::from_wasm(code).is_ok_and(|abi| abi.get_error_name(sdk_error_code).is_some())
}

/// The linker makes the stack pointer the first global, and puts the stack at address 0. Returns the
/// offset of the instruction that sets it, and its address.
fn find_stack_pointer(code: &[u8]) -> Option<(usize, i32)> {
    let globals = Parser::new(0)
        .parse_all(code)
        .find_map(|payload| match payload {
            Ok(Payload::GlobalSection(globals)) => Some(globals),
            _ => None,
        })?;
    let global = globals.into_iter().next()?.ok()?;
    match (global.init_expr.get_operators_reader().read_with_offset()).ok()? {
        (Operator::I32Const { value }, offset) if global.ty.mutable => Some((offset, value)),
        _ => None,
    }
}
