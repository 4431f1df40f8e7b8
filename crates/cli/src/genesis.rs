//! `meterchain genesis`: assembles a real network's genesis from public parts.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use meterchain_crypto::deal_draw_keys;
use meterchain_devnet::{apply_leader_order, create_balance_rows};
use meterchain_node::{NETWORK_KEY_FILE, store_genesis};
use meterchain_platform::{SystemClock, WallClock};
use meterchain_server::{check_key_is_private, load_genesis, write_key_file};
use meterchain_types::{
    AccountKey, Genesis, GenesisAccount, GenesisContract, GenesisItem, Name, PROTOCOL_VERSION,
    Parameters, PlayerKey, Version, WINDOW_SLOTS, get_slot,
};
use rayon::prelude::*;
use serde_json::json;

use crate::account_file::{AccountFile, AccountRow, Column};
use crate::contract::module::{check_deployed_module, check_overflow_protection};
use crate::files::create_new_file;
use crate::options::{get_majority, parse_assignment};
use crate::output::Output;
use crate::parameters::{ParameterOptions, check_usability};
use crate::public_key::{KeyText, ProducerRecord, check_not_secret, check_point};
use crate::replay::{ScratchStore, create_chain};
use crate::time::format_slot_time;

#[derive(clap::Subcommand)]
pub enum GenesisCommand {
    /// Writes a genesis file, and next to it the secret network.key unless that exists
    Create(CreateOptions),
    /// Validates a genesis file and prints its chain id, which must be equal on every machine
    Check {
        /// The genesis file
        #[arg(value_name = "FILE")]
        path: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct CreateOptions {
    /// The new genesis file
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    /// The producers' records, from `key generate --producer NAME`
    #[arg(long = "producer", value_name = "FILE", required = true, num_args = 1..)]
    producer_files: Vec<PathBuf>,
    /// All producers in the order in which they lead, those of one region together [default: the order of --producer]
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    leader_order: Vec<Name>,
    /// The public keys of the operator account, from `key generate`
    #[arg(long = "operator-key", value_name = "PUBLIC_KEY", required = true, num_args = 1..)]
    operator_keys: Vec<KeyText>,
    /// How many of the operator's keys must sign [default: a majority]
    #[arg(long, value_name = "M")]
    operator_threshold: Option<u8>,
    /// Accounts, in the columns name,allowance_us,public_key[,used_us][,balance]
    #[arg(long, value_name = "CSV")]
    accounts_file: Option<PathBuf>,
    /// Deploys a module under one of those accounts. The `balances` table of the first contract gets the balances
    #[arg(long = "contract", value_name = "NAME=WASM", requires = "accounts_file", value_parser = parse_assignment::<Name, PathBuf>)]
    contracts: Vec<(Name, PathBuf)>,
    /// The storage quota of each contract
    #[arg(long, value_name = "BYTES", default_value_t = 1 << 40)]
    contract_quota_bytes: u64,
    /// The slot of the genesis block, which is Unix milliseconds / 500 [default: now]
    #[arg(long, value_name = "SLOT")]
    slot: Option<u64>,
    #[command(flatten)]
    parameters: ParameterOptions,
    /// Allows parameters that make the chain unusable, and a slot more than a day ahead
    #[arg(long)]
    force: bool,
}

impl GenesisCommand {
    pub fn run(self, output: Output) -> anyhow::Result<()> {
        let genesis = match &self {
            Self::Create(options) => options.assemble_genesis()?,
            Self::Check { path } => load_genesis(path)?,
        };
        let account_count = check_all_keys(&genesis)?;
        for contract in &genesis.contracts {
            check_overflow_protection(&contract.code)
                .with_context(|| format!("contract {}", contract.name))?;
        }
        let chain_id = genesis.compute_chain_id();
        let (chain, scratch) = (create_chain(chain_id)?, ScratchStore::create()?);
        let state_root = store_genesis(&chain, &genesis, &scratch.store, |_| Ok(()))?
            .state
            .root();
        if let Self::Create(options) = &self {
            for contract in &genesis.contracts {
                check_deployed_module(genesis.protocol_version, &contract.code)
                    .with_context(|| format!("contract {}", contract.name))?;
            }
            if !options.force {
                check_usability(&genesis.parameters, &Parameters::default())?;
                ensure!(
                    genesis.slot <= get_slot(SystemClock.now_us()) + WINDOW_SLOTS,
                    "with --slot {}, the chain would make no block until {}; use --force if that is intended",
                    genesis.slot,
                    format_slot_time(genesis.slot)
                );
            }
            create_new_file(&options.output, &serde_json::to_string_pretty(&genesis)?)?;
            let network_key_path = options.output.with_file_name(NETWORK_KEY_FILE);
            if !network_key_path.exists() {
                write_key_file(&network_key_path, &rand::random())?;
            }
        }
        let (producer_count, contract_count) = (genesis.producers.len(), genesis.contracts.len());
        let kind = if genesis.is_devnet { "devnet" } else { "chain" };
        output.print_result(
            &json!({ "chain_id": chain_id, "state_root": state_root, "is_devnet": genesis.is_devnet, "producer_count": producer_count, "account_count": account_count, "contract_count": contract_count }),
            format_args!("{kind} {chain_id}\nstate root {state_root}\nproducers: {producer_count}, accounts: {account_count}, contracts: {contract_count}"),
        )
    }
}

/// A starting node checks only the producers and the operator, because each key costs a derivation.
/// Returns the number of accounts.
fn check_all_keys(genesis: &Genesis) -> anyhow::Result<usize> {
    const BATCH_LENGTH: usize = 16_384;
    let operator = genesis
        .accounts
        .iter()
        .find(|account| account.name == Name::OPERATOR);
    let operator_keys = operator
        .into_iter()
        .flat_map(|account| &account.keys)
        .map(|key| key.public_key);
    let producer_keys = genesis
        .producers
        .iter()
        .map(|producer| producer.public_key.into());
    let known_keys = Vec::from_iter(operator_keys.chain(producer_keys));
    let check_key = |owner: Name, key: &PlayerKey| {
        if genesis.is_devnet {
            return Ok(());
        }
        check_key_is_private(owner, key)?;
        (check_not_secret(key, &known_keys).and(check_point(key)))
            .with_context(|| format!("a key of {owner}"))
    };
    (genesis.producers.iter())
        .try_for_each(|producer| check_key(producer.name, &producer.public_key.into()))?;
    let check_batch = |batch: &mut Vec<(Name, PlayerKey)>| {
        (batch.par_drain(..)).try_for_each(|(owner, key)| check_key(owner, &key))
    };
    let (mut batch, mut account_count) = (Vec::new(), 0);
    genesis.visit_items(|item| {
        if let GenesisItem::Account(account) = item {
            account_count += 1;
            batch.extend(
                account
                    .keys
                    .iter()
                    .map(|key| (account.name, key.public_key)),
            );
        }
        match batch.len() {
            BATCH_LENGTH.. => check_batch(&mut batch),
            _ => Ok(()),
        }
    })?;
    check_batch(&mut batch).map(|()| account_count)
}

impl CreateOptions {
    fn assemble_genesis(&self) -> anyhow::Result<Genesis> {
        let rows = self
            .accounts_file
            .as_ref()
            .map(|path| AccountFile::read_valid_rows(path, &[Column::PublicKey]))
            .transpose()?
            .unwrap_or_default();
        let accounts: Vec<_> =
            (rows.par_iter().map(|row| self.create_account(row))).collect::<Result<_, _>>()?;
        let operator = GenesisAccount {
            name: Name::OPERATOR,
            keys: self
                .operator_keys
                .iter()
                .map(|key| {
                    check_key_is_private(Name::OPERATOR, &key.unverified_key)?;
                    key.verify_for_operator().map(AccountKey::full)
                })
                .collect::<Result<_, _>>()?,
            threshold: self
                .operator_threshold
                .unwrap_or(get_majority(self.operator_keys.len())),
            allowance_us: u64::MAX,
            used_us: 0,
            storage_quota_bytes: 0,
            can_deploy: false,
        };
        let records = (self.producer_files.iter()).map(|path| ProducerRecord::load(path));
        let mut producers: Vec<_> = records.collect::<Result<_, _>>()?;
        apply_leader_order(&mut producers, &self.leader_order, PROTOCOL_VERSION)?;
        Ok(Genesis {
            version: Version,
            draw_keys: deal_draw_keys(&producers, rand::random()),
            protocol_version: PROTOCOL_VERSION,
            is_devnet: false,
            slot: self.slot.unwrap_or_else(|| get_slot(SystemClock.now_us())),
            producers,
            parameters: self.parameters.apply_changes(Parameters::default())?,
            accounts: std::iter::once(operator).chain(accounts).collect(),
            contracts: self.create_contracts(&rows)?,
            source: None,
        })
    }

    fn create_account(&self, row: &AccountRow) -> anyhow::Result<GenesisAccount> {
        let public_key = (row.public_key.map(|key| key.verify()).transpose())
            .with_context(|| format!("line {} of the account list", row.line))?;
        let has_contract = self.contracts.iter().any(|(name, _)| *name == row.name);
        Ok(GenesisAccount {
            name: row.name,
            keys: public_key.map(AccountKey::full).into_iter().collect(),
            threshold: 1,
            allowance_us: row.allowance_us,
            used_us: row.used_us,
            storage_quota_bytes: if has_contract {
                self.contract_quota_bytes
            } else {
                0
            },
            can_deploy: has_contract,
        })
    }

    fn create_contracts(&self, rows: &[AccountRow]) -> anyhow::Result<Vec<GenesisContract>> {
        let mut balances: Vec<_> = rows
            .iter()
            .filter(|row| row.balance > 0)
            .map(|row| (row.name, row.balance))
            .collect();
        let mut contracts = Vec::new();
        for (name, path) in &self.contracts {
            let code = std::fs::read(path)
                .with_context(|| format!("cannot read module {}", path.display()))?;
            let rows = create_balance_rows(&code, std::mem::take(&mut balances))
                .with_context(|| format!("contract {name}"))?;
            contracts.push(GenesisContract {
                name: *name,
                code,
                rows,
            });
        }
        ensure!(
            balances.is_empty(),
            "the account list has balances, but there is no --contract to hold them"
        );
        Ok(contracts)
    }
}
