//! The genesis of a devnet.

use std::cell::RefCell;

use anyhow::ensure;
use meterchain_abi::Abi;
use meterchain_crypto::{ProducerKeys, derive_devnet_key};
use meterchain_types::{
    AccountKey, Genesis, GenesisAccount, GenesisContract, GenesisRow, Name, Parameters, Producer,
    Rules, Version,
};
use rayon::prelude::*;
use serde::ser::{Error, Serialize, SerializeSeq, Serializer};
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

/// The keys of this many players are derived in parallel.
const BATCH_LENGTH: usize = 16_384;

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
    pub players: Players,
}

/// The players of a devnet.
#[derive(Clone, Debug)]
pub enum Players {
    /// `player0` and so on, which take no memory.
    Generated {
        /// How many there are.
        count: u32,
        /// The CPU allowance of each.
        allowance_us: u64,
    },
    /// Those of an account list.
    Listed(Vec<Player>),
}

impl Players {
    fn iter(&self) -> Box<dyn Iterator<Item = Player> + '_> {
        match *self {
            Self::Listed(ref players) => Box::new(players.iter().cloned()),
            Self::Generated {
                count,
                allowance_us,
            } => Box::new((0..count).map(move |index| Player {
                name: get_player_name(index),
                allowance_us,
                used_us: 0,
                balance: DEFAULT_BALANCE,
            })),
        }
    }
}

/// A list whose elements are computed while it is serialized, which it can be once.
pub(crate) struct LazyList<'a, T>(RefCell<Box<dyn Iterator<Item = anyhow::Result<T>> + 'a>>);

impl<'a, T> LazyList<'a, T> {
    fn new(elements: impl Iterator<Item = anyhow::Result<T>> + 'a) -> Self {
        Self(RefCell::new(Box::new(elements)))
    }
}

impl<'a, T: 'a> Default for LazyList<'a, T> {
    fn default() -> Self {
        Self::new(std::iter::empty())
    }
}

impl<T: Serialize> Serialize for LazyList<'_, T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut list = serializer.serialize_seq(None)?;
        for element in &mut *self.0.borrow_mut() {
            list.serialize_element(&element.map_err(S::Error::custom)?)?;
        }
        list.end()
    }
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

pub(crate) fn create_genesis<'a>(
    settings: &'a GenesisSettings,
    producer_names: &[Name],
) -> anyhow::Result<Genesis<LazyList<'a, GenesisAccount>, LazyList<'a, GenesisRow>>> {
    let (arcade, full_balance_holder): (Name, Name) =
        ("arcade".parse()?, FULL_BALANCE_HOLDER.parse()?);
    for Player { name, .. } in settings.players.iter() {
        ensure!(
            ![Name::OPERATOR, Name::SYSTEM, arcade, full_balance_holder].contains(&name),
            "account name {name} is reserved on a devnet"
        );
    }
    let first_accounts = [
        create_account(Name::OPERATOR, u64::MAX, 0),
        GenesisAccount {
            storage_quota_bytes: u64::MAX,
            can_deploy: true,
            ..create_account(arcade, DEFAULT_ALLOWANCE_US, 0)
        },
    ];
    let mut players = settings.players.iter();
    let batches = std::iter::from_fn(move || {
        let batch = Vec::from_iter(players.by_ref().take(BATCH_LENGTH)).into_par_iter();
        let accounts =
            batch.map(|player| create_account(player.name, player.allowance_us, player.used_us));
        Some(Vec::from_par_iter(accounts)).filter(|accounts| !accounts.is_empty())
    });
    let accounts = LazyList::new(first_accounts.into_iter().chain(batches.flatten()).map(Ok));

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
    let has_deferred_draws =
        Rules::find(settings.protocol_version).is_some_and(|rules| rules.has_deferred_draws);
    Ok(Genesis {
        version: Version,
        draw_keys: has_deferred_draws
            .then(|| meterchain_crypto::deal_devnet_draw_keys(&producers))
            .flatten(),
        protocol_version: settings.protocol_version,
        is_devnet: true,
        slot: settings.slot,
        producers,
        parameters: Parameters::for_capacity(settings.capacity),
        accounts,
        contracts: vec![GenesisContract {
            name: arcade,
            code: ARCADE_CODE.to_vec(),
            rows: LazyList::new(iter_balance_rows(ARCADE_CODE, balances)?),
        }],
        source: None,
    })
}

/// Returns the rows of the table `balances` of the contract `code`.
pub fn create_balance_rows(
    code: &[u8],
    balances: impl IntoIterator<Item = (Name, u64)>,
) -> anyhow::Result<Vec<GenesisRow>> {
    iter_balance_rows(code, balances.into_iter())?.collect()
}

fn iter_balance_rows<I: Iterator<Item = (Name, u64)>>(
    code: &[u8],
    balances: I,
) -> anyhow::Result<impl Iterator<Item = anyhow::Result<GenesisRow>> + use<I>> {
    let abi = Abi::from_wasm(code)?;
    let create_row = move |(name, balance): (Name, u64)| {
        let (key, value) = abi.encode_row("balances", &json!(name), &json!(balance))?;
        Ok(GenesisRow { key, value })
    };
    Ok(balances.map(create_row))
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
