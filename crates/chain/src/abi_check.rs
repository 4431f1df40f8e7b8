//! Compares a transaction's ABI fingerprint with the contract that it calls.
//!
//! This makes the ABI parser, the fingerprint and the compatibility check part of the protocol.
//!
//! The check is not metered, and unsigned requests reach it. A process therefore parses a module once
//! for its fingerprints, and once for each deployment that it is compared with, which `deploy` has
//! paid for. Every other check is a few lookups. A leader cannot tell what its voters have cached, so
//! it counts the parsing as time once in each block.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use meterchain_abi::{Abi, Action};
use meterchain_state::StateReader;
use meterchain_types::{AbiFingerprint, CallRef, Hash, LocalFault, Name, Transaction};
use meterchain_vm::limits::MAX_EXPORTS;
use parking_lot::RwLock;

use crate::records::{read_active_deployment, read_code, read_latest_versions};

/// A fingerprint can stem from this many of the latest deployments.
const MAX_SEARCHED_VERSIONS: usize = 8;
/// The time to parse and to fingerprint or compare one byte of the slowest kind of ABI.
const PARSE_NS_PER_BYTE: u64 = 30;
/// This much parsing in a block counts against no run. Its voters have nearly always cached the
/// results, and the first caller of a contract is no more its cause than the others.
const BLOCK_PARSE_NS: u64 = 64_000_000;

/// An entry is a function of its key alone, so all chains of a process share a cache. Nothing is
/// evicted, or requests could force a parse each. An entry has at most [`MAX_EXPORTS`] items.
type Cache<K, T> = RwLock<BTreeMap<K, Arc<[T]>>>;

/// A module's actions, sorted by name.
static FINGERPRINTS: Cache<Hash, (Name, AbiFingerprint)> = RwLock::new(BTreeMap::new());
/// For each action of the first module, in that order, whether the second reads its arguments.
static COMPATIBILITY: Cache<(Hash, Hash), bool> = RwLock::new(BTreeMap::new());
/// The estimated time to parse a module's ABI, as the only item.
static PARSE_TIMES_NS: Cache<Hash, u64> = RwLock::new(BTreeMap::new());

fn load_cached<K: Ord, T>(
    cache: &Cache<K, T>,
    key: K,
    compute: impl FnOnce() -> Result<Arc<[T]>, LocalFault>,
) -> Result<Arc<[T]>, LocalFault> {
    if let Some(entry) = cache.read().get(&key) {
        return Ok(entry.clone());
    }
    let entry = compute()?;
    cache.write().insert(key, entry.clone());
    Ok(entry)
}

/// Returns no action unless the module has a valid ABI with no more actions than it could export.
fn parse_actions(
    state: &impl StateReader,
    code_hash: &Hash,
) -> Result<BTreeMap<Name, Action>, LocalFault> {
    let abi = Abi::from_wasm(&read_code(state, code_hash)?);
    let actions = (abi.iter().map(Abi::actions)).filter(|actions| actions.len() <= MAX_EXPORTS);
    Ok((actions.flatten())
        .filter_map(|action| Some((action.name.parse().ok()?, action.clone())))
        .collect())
}

/// Returns the index and the fingerprint of the action `name` in the module `code_hash`.
fn find_action(
    state: &impl StateReader,
    code_hash: Hash,
    name: &Name,
) -> Result<Option<(usize, AbiFingerprint)>, LocalFault> {
    let actions = load_cached(&FINGERPRINTS, code_hash, || {
        let actions = parse_actions(state, &code_hash)?.into_iter();
        Ok(actions
            .map(|(name, action)| (name, AbiFingerprint(action.compute_fingerprint())))
            .collect())
    })?;
    let index = actions.binary_search_by(|(known, _)| known.cmp(name));
    Ok(index.ok().map(|index| (index, actions[index].1)))
}

fn load_compatibility(
    state: &impl StateReader,
    code_hash: Hash,
    active_hash: Hash,
) -> Result<Arc<[bool]>, LocalFault> {
    load_cached(&COMPATIBILITY, (code_hash, active_hash), || {
        let active_actions = parse_actions(state, &active_hash)?;
        let is_compatible = |(name, action): (&Name, &Action)| {
            (active_actions.get(name)).is_some_and(|active| action.is_readable_by(active))
        };
        let actions = parse_actions(state, &code_hash)?;
        Ok(actions.iter().map(is_compatible).collect())
    })
}

/// Returns the first call, with its index, whose arguments the code that is active in `slot` would
/// misread. The code must have the call's fingerprint, or be a compatible upgrade of a recent
/// deployment that had it.
pub(crate) fn find_abi_mismatch<'a>(
    state: &impl StateReader,
    transaction: &'a Transaction,
    slot: u64,
) -> Result<Option<(usize, CallRef<'a>)>, LocalFault> {
    for (index, call) in transaction.iter_calls().enumerate() {
        if !compare_abi(state, call, slot, |_| ())? {
            return Ok(Some((index, call)));
        }
    }
    Ok(None)
}

/// An entry of [`FINGERPRINTS`] or, with a second hash, of [`COMPATIBILITY`].
type CacheKey = (Hash, Option<Hash>);
type CheckKey = (AbiFingerprint, Name, Name);

/// What a voter with empty caches has computed for the entries of a block.
#[derive(Clone, Default)]
pub(crate) struct CheckedAbis(Arc<RwLock<Checks>>);

#[derive(Default)]
struct Checks {
    check_keys: BTreeSet<CheckKey>,
    cache_keys: BTreeSet<CacheKey>,
    parse_ns: u64,
}

impl CheckedAbis {
    fn iter_new_keys(&self, transaction: &Transaction) -> impl Iterator<Item = CheckKey> {
        (transaction.iter_calls())
            .filter_map(|call| Some((call.abi_fingerprint?, *call.contract, *call.action)))
            .filter(|key| !self.0.read().check_keys.contains(key))
    }

    /// Records that the block has an entry which has checked the fingerprints of `transaction`.
    pub fn record_check(
        &self,
        state: &impl StateReader,
        transaction: &Transaction,
        slot: u64,
    ) -> Result<(), LocalFault> {
        let keys = Vec::from_iter(self.iter_new_keys(transaction));
        if !keys.is_empty() {
            let (cache_keys, parse_ns) = self.list_misses(state, transaction, slot)?;
            let mut checks = self.0.write();
            checks.check_keys.extend(keys);
            checks.cache_keys.extend(cache_keys);
            checks.parse_ns = checks.parse_ns.saturating_add(parse_ns);
        }
        Ok(())
    }

    /// Returns the time of [`find_abi_mismatch`] on a voter that has replayed only this block, less
    /// what is left of [`BLOCK_PARSE_NS`].
    pub fn estimate_check_ns(
        &self,
        state: &impl StateReader,
        transaction: &Transaction,
        slot: u64,
    ) -> Result<u64, LocalFault> {
        if self.iter_new_keys(transaction).next().is_none() {
            return Ok(0);
        }
        let (_, parse_ns) = self.list_misses(state, transaction, slot)?;
        Ok(parse_ns.saturating_sub(BLOCK_PARSE_NS.saturating_sub(self.0.read().parse_ns)))
    }

    /// Returns the cache entries that `transaction` adds, and the time to compute them.
    fn list_misses(
        &self,
        state: &impl StateReader,
        transaction: &Transaction,
        slot: u64,
    ) -> Result<(BTreeSet<CacheKey>, u64), LocalFault> {
        let (mut keys, mut total_ns) = (BTreeSet::new(), 0_u64);
        for call in transaction.iter_calls() {
            compare_abi(state, call, slot, |key| keys.extend([key]))?;
        }
        keys.retain(|key| !self.0.read().cache_keys.contains(key));
        for code_hash in
            (keys.iter()).flat_map(|&(first, second)| second.into_iter().chain([first]))
        {
            let parse_ns = load_cached(&PARSE_TIMES_NS, code_hash, || {
                let byte_count = Abi::count_section_bytes(&read_code(state, &code_hash)?);
                Ok([byte_count.saturating_mul(PARSE_NS_PER_BYTE)].into())
            })?;
            total_ns = total_ns.saturating_add(parse_ns[0]);
        }
        Ok((keys, total_ns))
    }
}

/// Calls `visit_key` for each cache entry that it uses.
fn compare_abi(
    state: &impl StateReader,
    call: CallRef<'_>,
    slot: u64,
    mut visit_key: impl FnMut(CacheKey),
) -> Result<bool, LocalFault> {
    let (contract, action_name) = (call.contract, call.action);
    let Some(fingerprint) = call.abi_fingerprint else {
        return Ok(true);
    };
    // Without code, execution reports `unknown_contract`.
    let Some(deployment) = read_active_deployment(state, contract, slot)? else {
        return Ok(true);
    };
    let active_hash = deployment.code_hash;
    visit_key((active_hash, None));
    let Some((_, active_fingerprint)) = find_action(state, active_hash, action_name)? else {
        return Ok(false);
    };
    if active_fingerprint == fingerprint {
        return Ok(true);
    }
    for version in read_latest_versions(state, contract, MAX_SEARCHED_VERSIONS)? {
        visit_key((version.code_hash, None));
        if let Some((index, known)) = find_action(state, version.code_hash, action_name)?
            && known == fingerprint
        {
            visit_key((version.code_hash, Some(active_hash)));
            return Ok(load_compatibility(state, version.code_hash, active_hash)?[index]);
        }
    }
    Ok(false)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use bytes::Bytes;
    use meterchain_state::ScanOrder;
    use meterchain_testkit::TestChain;
    use meterchain_types::{ContractRecord, ContractVersion, encode, state_key};
    use serde_json::json;

    use super::*;

    /// A state that counts the bytes that are read from it.
    struct CountingState {
        values: BTreeMap<Vec<u8>, Bytes>,
        read_bytes: Cell<usize>,
    }

    impl StateReader for CountingState {
        fn get(&self, key: &[u8]) -> Result<Option<Bytes>, LocalFault> {
            let value = self.values.get(key).cloned();
            (self.read_bytes).update(|count| count + value.as_ref().map_or(0, Bytes::len));
            Ok(value)
        }

        fn scan_in_order(
            &self,
            _: ScanOrder,
            _: &[u8],
            _: Option<&[u8]>,
            _: usize,
        ) -> Result<Vec<(Bytes, Bytes)>, LocalFault> {
            unreachable!("the check scans nothing")
        }
    }

    /// Returns a module whose action `act` takes an enum of `variant_count` variants.
    fn create_module(variant_count: u8, action_count: usize) -> (Vec<u8>, AbiFingerprint) {
        let variants = Vec::from_iter((0..variant_count).map(|index| format!("v{index}")));
        let choice = json!({ "enum": { "name": "Move", "variants": variants } });
        let mut actions =
            vec![json!({ "name": "act", "args": [{ "name": "choice", "type": choice }] })];
        actions.extend((1..action_count).map(|index| json!({ "name": format!("other{index}") })));
        let abi = json!({ "version": 1, "actions": actions }).to_string();
        let code =
            wat::parse_str(format!(r#"(module (@custom "meterchain.abi" {abi:?}))"#)).unwrap();
        let abi = Abi::from_wasm(&code).unwrap();
        let fingerprint = abi.get_action("act").unwrap().compute_fingerprint();
        (code, AbiFingerprint(fingerprint))
    }

    /// Deploys `modules` in order as `probe`. `tag` keeps their hashes apart from those of other calls.
    fn create_state(tag: u8, modules: &[(Bytes, AbiFingerprint)]) -> CountingState {
        let (mut values, mut record) = (BTreeMap::new(), ContractRecord::default());
        for (index, (code, _)) in (0..).zip(modules) {
            let mut code_hash = Hash([tag; 32]);
            code_hash.0[0] = index;
            values.insert(state_key::code(&code_hash).to_vec(), code.clone());
            record.versions.push(ContractVersion {
                activation_slot: 0,
                code_hash,
            });
        }
        let key = state_key::contract(&"probe".parse().unwrap());
        values.insert(key.to_vec(), encode(&record).into());
        CountingState {
            values,
            read_bytes: Cell::new(0),
        }
    }

    fn create_call(chain: &TestChain, fingerprint: AbiFingerprint) -> Transaction {
        let mut transaction = chain.create_transaction("player0", "probe", "act", vec![0]);
        transaction.options.abi_fingerprint = Some(fingerprint);
        transaction
    }

    #[test]
    fn repeated_checks_read_no_module_however_many_contracts_they_name() {
        let modules = Vec::from_iter((1..=9).map(|variant_count| {
            let (mut code, fingerprint) = create_module(variant_count, 1);
            // A custom section with an empty name and 2^19 - 2^14 bytes.
            code.extend([0, 0x80, 0x80, 0x1f]);
            code.resize(code.len() + (0x1f << 14), 0);
            (Bytes::from(code), fingerprint)
        }));
        let chain = TestChain::default();
        let states = Vec::from_iter((1..=20).map(|tag| create_state(tag, &modules)));
        for is_repeated in [false, true] {
            for state in &states {
                for (index, (_, fingerprint)) in modules.iter().enumerate() {
                    state.read_bytes.set(0);
                    let verdict = find_abi_mismatch(state, &create_call(&chain, *fingerprint), 1)
                        .map(|call| call.is_none());
                    assert_eq!(verdict.unwrap(), index > 0);
                    assert!(!is_repeated || state.read_bytes.get() < 1_000);
                }
            }
        }
    }

    #[test]
    fn abi_with_more_actions_than_a_module_can_export_matches_nothing() {
        let chain = TestChain::default();
        for (tag, action_count, expected) in
            [(101, MAX_EXPORTS, true), (102, MAX_EXPORTS + 1, false)]
        {
            let (code, fingerprint) = create_module(1, action_count);
            let state = create_state(tag, &[(code.into(), fingerprint)]);
            let verdict = find_abi_mismatch(&state, &create_call(&chain, fingerprint), 1)
                .map(|call| call.is_none());
            assert_eq!(verdict.unwrap(), expected);
        }
    }
}
