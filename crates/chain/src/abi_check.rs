//! Compares a transaction's ABI fingerprint with the contract that it calls.
//!
//! This makes the ABI parser, the fingerprint and the compatibility check part of the protocol.

use std::collections::BTreeMap;
use std::sync::Arc;

use meterchain_abi::{Abi, Action};
use meterchain_state::StateReader;
use meterchain_types::{AbiFingerprint, Hash, LocalFault, Transaction};
use parking_lot::RwLock;

use crate::records::{read_active_deployment, read_code, read_contract};

/// A fingerprint can stem from this many of the latest deployments.
const MAX_SEARCHED_VERSIONS: usize = 8;
/// The cache is cleared once the modules whose ABIs it holds add up to this size.
const MAX_CACHED_CODE_BYTES: usize = 64 << 20;

/// A module's actions by name. It is empty if the module has no valid ABI.
type Actions = BTreeMap<String, (AbiFingerprint, Action)>;

/// An entry is a function of its key alone, so all chains of a process share the cache.
static CACHE: RwLock<(BTreeMap<Hash, Arc<Actions>>, usize)> = RwLock::new((BTreeMap::new(), 0));

fn load_actions(state: &impl StateReader, code_hash: &Hash) -> Result<Arc<Actions>, LocalFault> {
    if let Some(actions) = CACHE.read().0.get(code_hash) {
        return Ok(actions.clone());
    }
    let code = read_code(state, code_hash)?;
    let abi = Abi::from_wasm(&code);
    let actions = abi.iter().flat_map(Abi::actions).map(|action| {
        let fingerprint = AbiFingerprint(action.compute_fingerprint());
        (action.name.clone(), (fingerprint, action.clone()))
    });
    let actions = Arc::new(Actions::from_iter(actions));
    let (entries, code_bytes) = &mut *CACHE.write();
    if *code_bytes > MAX_CACHED_CODE_BYTES {
        (*entries, *code_bytes) = Default::default();
    }
    *code_bytes = code_bytes.saturating_add(code.len());
    entries.insert(*code_hash, actions.clone());
    Ok(actions)
}

/// Returns whether the code that is active in `slot` reads the arguments as they were meant: it has
/// the transaction's fingerprint, or is a compatible upgrade of a recent deployment that had it.
pub(crate) fn has_matching_abi(
    state: &impl StateReader,
    transaction: &Transaction,
    slot: u64,
) -> Result<bool, LocalFault> {
    let (contract, action_name) = (&transaction.contract, transaction.action.as_str());
    let Some(fingerprint) = transaction.options.abi_fingerprint else {
        return Ok(true);
    };
    // Without code, execution reports `unknown_contract`.
    let Some(deployment) = read_active_deployment(state, contract, slot)? else {
        return Ok(true);
    };
    let active_actions = load_actions(state, &deployment.code_hash)?;
    let Some((active_fingerprint, active)) = active_actions.get(action_name) else {
        return Ok(false);
    };
    if *active_fingerprint == fingerprint {
        return Ok(true);
    }
    let versions = read_contract(state, contract)?.unwrap_or_default().versions;
    for version in versions.iter().rev().take(MAX_SEARCHED_VERSIONS) {
        if let Some((known, action)) = load_actions(state, &version.code_hash)?.get(action_name)
            && *known == fingerprint
        {
            return Ok(action.args.len() == active.args.len()
                && action.list_incompatibilities(active).is_empty());
        }
    }
    Ok(false)
}
