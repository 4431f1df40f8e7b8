//! Validates a genesis file and creates the block at height 0.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use meterchain_crypto::has_valid_keys;
use meterchain_metering::window::WindowOverflow;
use meterchain_state::{State, WriteSet};
use meterchain_types::{
    Block, BlockHeader, BodyCommitments, ContractRecord, ContractVersion, Genesis, GenesisAccount,
    GenesisContract, GenesisItem, Hash, InvalidEpoch, KeyScope, LocalFault, Name, Rules, SeedProof,
    Signature, SignedHeader, encode, get_block_time_us, state_key,
};
use meterchain_vm::limits::{MAX_ROW_KEY_BYTES, MAX_ROW_VALUE_BYTES};
use meterchain_vm::{ValidationError, validate_module};

use crate::execution::create_account;
use crate::records::{compute_code_bytes, compute_row_bytes};
use crate::{Chain, ChainState, InvalidKeys, RecentHistory, validate_keys};

/// Why a genesis file cannot start a chain.
#[derive(Debug, thiserror::Error)]
#[expect(
    missing_docs,
    reason = "the error messages document the variants and their fields"
)]
pub enum GenesisError {
    #[error("genesis slot {slot} has no 64-bit block time")]
    InvalidSlot { slot: u64 },
    #[error(transparent)]
    InvalidEpoch(#[from] InvalidEpoch),
    #[error(
        "genesis needs an account named operator with allowance_us {}",
        u64::MAX
    )]
    InvalidOperator,
    #[error("a key of genesis producer {name} is not a valid public key")]
    InvalidProducerKey { name: Name },
    #[error(
        "the draw_keys of the genesis need protocol version 5, and must be dealt to its producers"
    )]
    InvalidDrawKeys,
    #[error("genesis lists the name {name} twice, or it is reserved")]
    DuplicateName { name: Name },
    #[error("genesis account {name}: {error}")]
    InvalidKeys { name: Name, error: InvalidKeys },
    #[error(
        "genesis account {name} has a passkey or a session key with a list of calls, which need protocol version 5"
    )]
    UnsupportedKey { name: Name },
    #[error("genesis contract {name} has no account of that name")]
    MissingOwner { name: Name },
    #[error("genesis contract {name}: {error}")]
    InvalidModule { name: Name, error: ValidationError },
    #[error(
        "row {index} of genesis contract {name} repeats a key, or exceeds {MAX_ROW_KEY_BYTES} key bytes or {MAX_ROW_VALUE_BYTES} value bytes"
    )]
    InvalidRow { name: Name, index: usize },
    #[error(
        "the code and rows of genesis contract {name} use {usage_bytes} bytes, above its storage_quota_bytes {quota_bytes}"
    )]
    QuotaExceeded {
        name: Name,
        usage_bytes: u64,
        quota_bytes: u64,
    },
    #[error(transparent)]
    Overflow(#[from] WindowOverflow),
    #[error(transparent)]
    Fault(#[from] LocalFault),
}

impl Chain {
    /// Writes `genesis` into the `empty` state and returns the block at height 0.
    pub fn create_genesis(
        &self,
        genesis: &Genesis,
        empty: State,
    ) -> Result<(Block, ChainState), GenesisError> {
        let mut writes = WriteSet::new();
        let rules = self.visit_genesis_records(genesis, &mut |key, value| {
            Ok(writes
                .insert(key, Some(Bytes::copy_from_slice(value)))
                .is_none())
        })?;
        let state = (empty.with_commitment(rules.commitment)?).apply(writes, &self.workers)?;
        let block = self.create_genesis_block(genesis, state.root());
        let state = ChainState::restore_genesis(&block, state)?;
        Ok((block, state))
    }

    /// Returns the block at height 0, whose state has `state_root`.
    pub fn create_genesis_block(&self, genesis: &Genesis, state_root: Hash) -> Block {
        let mut seed_proof = SeedProof::ZERO;
        seed_proof.0[..32].copy_from_slice(&self.id.0);
        let header = BlockHeader {
            incarnation: Default::default(),
            protocol_version: genesis.protocol_version,
            epoch: 0,
            view: 0,
            parent_view: 0,
            height: 0,
            slot: genesis.slot,
            parent_id: self.id,
            producer: Name::SYSTEM,
            next_epoch: None,
            seed_proof,
            seeds_hash: BlockHeader::extend_seeds_hash(&Hash::ZERO, &seed_proof.seed()),
            fuel_bucket: genesis.parameters.get_bucket_capacity(),
            // An empty body has the same commitments under all rules.
            commitments: BodyCommitments::of_entries(Rules::LATEST, &[]),
            state_root,
        };
        Block::new(SignedHeader::new(header, Signature::ZERO), Vec::new())
    }

    /// Validates `genesis`, and passes the entries of its state to `write`, in no particular order.
    /// `write` returns false for a key that it knows to be repeated. Returns the rules of epoch 0.
    pub fn visit_genesis_records(
        &self,
        genesis: &Genesis,
        write: &mut RecordWriter<'_>,
    ) -> Result<&'static Rules, GenesisError> {
        let epoch = genesis.create_epoch_config();
        epoch.validate()?;
        let rules = Rules::resolve(genesis.protocol_version, 0)?;
        get_block_time_us(genesis.slot).ok_or(GenesisError::InvalidSlot { slot: genesis.slot })?;
        if let Some(producer) = (epoch.producers.iter()).find(|producer| !has_valid_keys(producer))
        {
            return Err(GenesisError::InvalidProducerKey {
                name: producer.name,
            });
        }
        let operator = (genesis.accounts.iter()).find(|account| account.name == Name::OPERATOR);
        if operator.is_none_or(|operator| operator.allowance_us != u64::MAX) {
            return Err(GenesisError::InvalidOperator);
        }
        write(state_key::epoch(0), &encode(&epoch))?;
        if let Some(keys) = &genesis.draw_keys {
            if !(rules.has_deferred_draws && keys.is_dealt_to(&epoch.producers)) {
                return Err(GenesisError::InvalidDrawKeys);
            }
            write(state_key::draw_keys(&keys.producers_hash), &encode(keys))?;
        }

        let (contracts, mut code_hashes) = (&genesis.contracts, BTreeSet::new());
        for contract in contracts {
            write_contract(write, contract, genesis.slot, rules, &mut code_hashes)?;
        }
        let mut quotas =
            BTreeMap::from_iter(contracts.iter().map(|contract| (contract.name, None)));
        let mut usages: Vec<u64> = (contracts
            .iter()
            .map(|contract| compute_code_bytes(&contract.code).into()))
        .collect();
        genesis.visit_items(|item| match item {
            GenesisItem::Account(account) => {
                if let Some(quota) = quotas.get_mut(&account.name) {
                    *quota = Some(account.storage_quota_bytes);
                }
                write_account(write, account, genesis.slot, rules)
            }
            GenesisItem::Row(contract_index, index, row) => {
                let (name, usage_bytes) =
                    (contracts[contract_index].name, &mut usages[contract_index]);
                let is_valid = row.key.len() <= MAX_ROW_KEY_BYTES
                    && row.value.len() <= MAX_ROW_VALUE_BYTES
                    && write(state_key::row(&name, &row.key), &row.value)?;
                *usage_bytes = compute_row_bytes(&row.key, row.value.len())
                    .filter(|_| is_valid)
                    .and_then(|row_bytes| row_bytes.checked_add(*usage_bytes))
                    .ok_or(GenesisError::InvalidRow { name, index })?;
                Ok(())
            }
        })?;
        for (&GenesisContract { name, .. }, usage_bytes) in contracts.iter().zip(usages) {
            let quota_bytes = quotas[&name].ok_or(GenesisError::MissingOwner { name })?;
            if usage_bytes > quota_bytes {
                return Err(GenesisError::QuotaExceeded {
                    name,
                    usage_bytes,
                    quota_bytes,
                });
            }
            write(state_key::storage_usage(&name), &encode(&usage_bytes))?;
        }
        Ok(rules)
    }
}

impl ChainState {
    /// Joins the `block` at height 0 with its `state`.
    pub fn restore_genesis(block: &Block, state: State) -> Result<Self, LocalFault> {
        let header = &block.header;
        let history = RecentHistory::restore(header, vec![header.seed()], std::iter::empty())?;
        Self::restore(SignedHeader::clone(header), state, history)
    }
}

type RecordWriter<'a> = dyn FnMut(Bytes, &[u8]) -> Result<bool, LocalFault> + 'a;

fn write_account(
    write: &mut RecordWriter<'_>,
    source: &GenesisAccount,
    slot: u64,
    rules: &Rules,
) -> Result<(), GenesisError> {
    let name = source.name;
    if !source.keys.iter().all(|key| key.exists_under(rules)) {
        return Err(GenesisError::UnsupportedKey { name });
    }
    validate_keys(&name, &source.keys, source.threshold)
        .map_err(|error| GenesisError::InvalidKeys { name, error })?;
    let mut account = create_account(
        source.keys.clone(),
        source.threshold,
        source.allowance_us,
        source.used_us,
        slot,
    )?;
    account.storage_quota_bytes = source.storage_quota_bytes;
    account.can_deploy = source.can_deploy;
    if name == Name::SYSTEM || !write(state_key::account(&name), &encode(&account))? {
        return Err(GenesisError::DuplicateName { name });
    }
    for key in &account.keys {
        if rules.has_key_index && key.scope == KeyScope::Full {
            write(state_key::key_holder(&key.public_key, &name), &[])?;
        }
    }
    Ok(())
}

/// Contracts can share a module, so `code_hashes` has those that are written.
fn write_contract(
    write: &mut RecordWriter<'_>,
    contract: &GenesisContract,
    slot: u64,
    rules: &'static Rules,
    code_hashes: &mut BTreeSet<Hash>,
) -> Result<(), GenesisError> {
    let (name, code_hash) = (contract.name, Hash::of_bytes(&contract.code));
    validate_module(rules, &contract.code)
        .map_err(|error| GenesisError::InvalidModule { name, error })?;
    let record = ContractRecord {
        latest_deployment_slot: 0,
        versions: vec![ContractVersion {
            activation_slot: slot,
            code_hash,
        }],
        ..Default::default()
    };
    if !write(state_key::contract(&name), &encode(&record))? {
        return Err(GenesisError::DuplicateName { name });
    }
    if code_hashes.insert(code_hash) {
        write(state_key::code(&code_hash), &contract.code)?;
    }
    Ok(())
}
