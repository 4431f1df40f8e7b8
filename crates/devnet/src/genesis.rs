//! The genesis of a devnet.

use anyhow::ensure;
use meterchain_abi::Abi;
use meterchain_crypto::{ProducerKeys, derive_devnet_key};
use meterchain_types::{
    AccountKey, Genesis, GenesisAccount, GenesisContract, GenesisRow, Name, Parameters, Producer,
    Rules, Version,
};
use rayon::prelude::*;
use serde_json::json;

/// The built `arcade` contract.
pub const ARCADE_CODE: &[u8] = include_bytes!("../../../contracts/arcade/arcade.wasm");
/// The block budget in `arcade` transactions per second.
pub const DEFAULT_CAPACITY: u64 = Parameters::DEFAULT_CAPACITY;
/// More CPU time than ten cores have in a day, so that no benchmark exhausts it.
pub const DEFAULT_ALLOWANCE_US: u64 = 1_000_000_000_000;
/// The `arcade` coins of a generated player.
pub const DEFAULT_BALANCE: u64 = 1_000_000_000_000;
/// The key of a balance of `u64::MAX` that belongs to no account. Every transfer to it overflows.
pub const FULL_BALANCE_HOLDER: &str = "overflow.sink";

/// An account with a derived key and `arcade` coins.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Player {
    /// The account name.
    pub name: Name,
    /// The CPU allowance.
    pub allowance_us: u64,
    /// The usage charged at the genesis slot.
    pub used_us: u64,
    /// The `arcade` coins.
    pub balance: u64,
}

/// What determines a devnet's genesis, besides the number of producers.
#[derive(Clone, Debug)]
pub struct GenesisSettings {
    /// The slot of the block at height 0.
    pub slot: u64,
    /// The protocol version of epoch 0.
    pub protocol_version: u32,
    /// Every producer in the order in which they lead, or none for the order of their numbers.
    pub leader_order: Vec<Name>,
    /// The block budget, in `arcade` transactions per second.
    pub capacity: u64,
    /// The accounts besides `operator` and `arcade`.
    pub players: Vec<Player>,
}

/// Returns the name of the generated player at `index`.
pub fn get_player_name(index: u32) -> Name {
    format!("player{index}")
        .parse()
        .expect("`player` and ten digits are a valid name")
}

/// Sorts `producers` as in `order`, which is empty or names each of them once. `protocol_version`
/// is that of the rules that will read the list.
pub fn apply_leader_order(
    producers: &mut [Producer],
    order: &[Name],
    protocol_version: u32,
) -> anyhow::Result<()> {
    if order.is_empty() {
        return Ok(());
    }
    ensure!(
        Rules::find(protocol_version).is_none_or(|rules| rules.keeps_producer_order),
        "--leader-order has no effect under protocol version {protocol_version}, in which producers lead in the order of their keys; upgrade the chain first"
    );
    for (index, name) in order.iter().enumerate() {
        ensure!(
            producers.iter().any(|producer| producer.name == *name),
            "--leader-order names {name}, which is not a producer"
        );
        ensure!(
            !order[..index].contains(name),
            "--leader-order names {name} twice"
        );
    }
    for Producer { name, .. } in &*producers {
        ensure!(order.contains(name), "--leader-order omits producer {name}");
    }
    producers.sort_by_key(|producer| order.iter().position(|name| *name == producer.name));
    Ok(())
}

pub(crate) fn create_genesis(
    settings: &GenesisSettings,
    producer_names: &[Name],
) -> anyhow::Result<Genesis> {
    let (arcade, full_balance_holder): (Name, Name) =
        ("arcade".parse()?, FULL_BALANCE_HOLDER.parse()?);
    for Player { name, .. } in &settings.players {
        ensure!(
            ![Name::OPERATOR, Name::SYSTEM, arcade, full_balance_holder].contains(name),
            "account name {name} is reserved on a devnet"
        );
    }
    let mut accounts = vec![
        create_account(Name::OPERATOR, u64::MAX, 0),
        GenesisAccount {
            storage_quota_bytes: u64::MAX,
            can_deploy: true,
            ..create_account(arcade, DEFAULT_ALLOWANCE_US, 0)
        },
    ];
    accounts.par_extend(
        settings
            .players
            .par_iter()
            .map(|player| create_account(player.name, player.allowance_us, player.used_us)),
    );

    let balances = settings
        .players
        .iter()
        .map(|player| (player.name, player.balance))
        .chain([(full_balance_holder, u64::MAX)]);
    let mut producers = Vec::from_iter(producer_names.iter().copied().map(create_producer));
    apply_leader_order(
        &mut producers,
        &settings.leader_order,
        settings.protocol_version,
    )?;
    Ok(Genesis {
        version: Version,
        protocol_version: settings.protocol_version,
        is_devnet: true,
        slot: settings.slot,
        producers,
        parameters: Parameters::for_capacity(settings.capacity),
        accounts,
        contracts: vec![GenesisContract {
            name: arcade,
            code: ARCADE_CODE.to_vec(),
            rows: create_balance_rows(ARCADE_CODE, balances)?,
        }],
    })
}

/// Returns the rows of the table `balances` of the contract `code`.
pub fn create_balance_rows(
    code: &[u8],
    balances: impl IntoIterator<Item = (Name, u64)>,
) -> anyhow::Result<Vec<GenesisRow>> {
    let abi = Abi::from_wasm(code)?;
    let create_row = |(name, balance): (Name, u64)| {
        let (key, value) = abi.encode_row("balances", &json!(name), &json!(balance))?;
        Ok(GenesisRow { key, value })
    };
    balances.into_iter().map(create_row).collect()
}

fn create_account(name: Name, allowance_us: u64, used_us: u64) -> GenesisAccount {
    let keys = vec![AccountKey::full(
        derive_devnet_key(name.as_str()).public_key(),
    )];
    GenesisAccount {
        name,
        keys,
        threshold: 1,
        allowance_us,
        used_us,
        storage_quota_bytes: 0,
        can_deploy: false,
    }
}

fn create_producer(name: Name) -> Producer {
    let keys = ProducerKeys::from_seed(derive_devnet_key(name.as_str()).to_seed());
    Producer {
        name,
        public_key: keys.signing_key().public_key(),
        seed_key: keys.seed_key(),
    }
}
