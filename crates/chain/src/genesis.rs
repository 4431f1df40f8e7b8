//! Validates a genesis file and creates the block at height 0.

use meterchain_crypto::has_valid_keys;
use meterchain_metering::window::WindowOverflow;
use meterchain_state::{State, WriteSet};
use meterchain_types::{
    Block, BlockHeader, BodyCommitments, ContractRecord, ContractVersion, Genesis, GenesisAccount,
    GenesisContract, Hash, InvalidEpoch, LocalFault, Name, Rules, SeedProof, Signature,
    SignedHeader, get_block_time_us, state_key,
};
use meterchain_vm::limits::{MAX_ROW_KEY_BYTES, MAX_ROW_VALUE_BYTES};
use meterchain_vm::{ValidationError, validate_module};

use crate::execution::create_account;
use crate::records::{compute_code_bytes, compute_row_bytes, write_record};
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
    #[error("genesis lists the name {name} twice, or it is reserved")]
    DuplicateName { name: Name },
    #[error("genesis account {name}: {error}")]
    InvalidKeys { name: Name, error: InvalidKeys },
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
        genesis.create_epoch_config().validate()?;
        let rules = Rules::resolve(genesis.protocol_version, 0)?;
        let state = (empty.with_commitment(rules.commitment)?)
            .apply(create_writes(genesis)?, &self.workers)?;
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
            commitments: BodyCommitments::of_entries(&[]),
            state_root: state.root(),
        };
        let history = RecentHistory::restore(&header, vec![header.seed()], std::iter::empty())?;
        let header = SignedHeader::new(header, Signature::ZERO);
        Ok((
            Block::new(header.clone(), Vec::new()),
            ChainState::restore(header, state, history)?,
        ))
    }
}

fn create_writes(genesis: &Genesis) -> Result<WriteSet, GenesisError> {
    get_block_time_us(genesis.slot).ok_or(GenesisError::InvalidSlot { slot: genesis.slot })?;
    let epoch = genesis.create_epoch_config();
    if let Some(producer) = epoch
        .producers
        .iter()
        .find(|producer| !has_valid_keys(producer))
    {
        return Err(GenesisError::InvalidProducerKey {
            name: producer.name,
        });
    }
    if find_account(genesis, &Name::OPERATOR)
        .is_none_or(|operator| operator.allowance_us != u64::MAX)
    {
        return Err(GenesisError::InvalidOperator);
    }
    let mut writes = WriteSet::new();
    write_record(&mut writes, state_key::epoch(0), &epoch);
    for account in &genesis.accounts {
        write_account(&mut writes, account, genesis.slot)?;
    }
    for contract in &genesis.contracts {
        write_contract(&mut writes, contract, genesis)?;
    }
    Ok(writes)
}

fn find_account<'a>(genesis: &'a Genesis, name: &Name) -> Option<&'a GenesisAccount> {
    genesis
        .accounts
        .iter()
        .find(|account| account.name == *name)
}

fn write_account(
    writes: &mut WriteSet,
    source: &GenesisAccount,
    slot: u64,
) -> Result<(), GenesisError> {
    let (name, key) = (source.name, state_key::account(&source.name));
    if name == Name::SYSTEM || writes.contains_key(&key) {
        return Err(GenesisError::DuplicateName { name });
    }
    validate_keys(&source.keys, source.threshold)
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
    write_record(writes, key, &account);
    Ok(())
}

fn write_contract(
    writes: &mut WriteSet,
    contract: &GenesisContract,
    genesis: &Genesis,
) -> Result<(), GenesisError> {
    let name = contract.name;
    if writes.contains_key(&state_key::contract(&name)) {
        return Err(GenesisError::DuplicateName { name });
    }
    let quota_bytes = find_account(genesis, &name)
        .ok_or(GenesisError::MissingOwner { name })?
        .storage_quota_bytes;
    let rules = Rules::resolve(genesis.protocol_version, 0)?;
    validate_module(rules, &contract.code)
        .map_err(|error| GenesisError::InvalidModule { name, error })?;
    let code_hash = Hash::of_bytes(&contract.code);
    let versions = vec![ContractVersion {
        activation_slot: genesis.slot,
        code_hash,
    }];
    write_record(
        writes,
        state_key::contract(&name),
        &ContractRecord {
            latest_deployment_slot: 0,
            versions,
            ..Default::default()
        },
    );
    writes.insert(
        state_key::code(&code_hash),
        Some(contract.code.clone().into()),
    );

    let mut usage_bytes = compute_code_bytes(&contract.code).into();
    for (index, row) in contract.rows.iter().enumerate() {
        let is_new = writes
            .insert(
                state_key::row(&name, &row.key),
                Some(row.value.clone().into()),
            )
            .is_none();
        usage_bytes = compute_row_bytes(&row.key, row.value.len())
            .filter(|_| {
                is_new
                    && row.key.len() <= MAX_ROW_KEY_BYTES
                    && row.value.len() <= MAX_ROW_VALUE_BYTES
            })
            .and_then(|row_bytes| row_bytes.checked_add(usage_bytes))
            .ok_or(GenesisError::InvalidRow { name, index })?;
    }
    if usage_bytes > quota_bytes {
        return Err(GenesisError::QuotaExceeded {
            name,
            usage_bytes,
            quota_bytes,
        });
    }
    write_record(writes, state_key::storage_usage(&name), &usage_bytes);
    Ok(())
}
