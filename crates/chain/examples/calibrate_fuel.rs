//! Builds blocks of the `arcade` workload and prints where each action's bills lie in the fuel band.
//!
//! Run it on a producer's hardware: `cargo run --release -p meterchain-chain --example calibrate_fuel`.

use std::collections::BTreeMap;
use std::error::Error;

use meterchain_abi::Abi;
use meterchain_chain::{BlockBuilder, Chain};
use meterchain_crypto::{ProducerKeys, derive_devnet_key, sign_transaction};
use meterchain_metering::FuelBand;
use meterchain_platform::{Clocks, WorkerPool};
use meterchain_state::State;
use meterchain_types::*;
use rand::distr::weighted::WeightedIndex;
use rand::{RngExt, SeedableRng};
use serde_json::json;

const ARCADE: &[u8] = include_bytes!("../../../contracts/arcade/arcade.wasm");
const ACCOUNT_COUNT: u32 = 60_000;
const BLOCK_COUNT: u64 = 30;
const TRANSACTIONS_PER_BLOCK: usize = 2_000;

fn create_genesis(
    abi: &Abi,
    players: &[Name],
    player_key: PublicKey,
    keys: &ProducerKeys,
) -> Result<Genesis, Box<dyn Error>> {
    let arcade = "arcade".parse()?;
    let create_account = |name: &Name| GenesisAccount {
        name: *name,
        keys: vec![AccountKey::full(player_key)],
        threshold: 1,
        allowance_us: u64::MAX,
        used_us: 0,
        storage_quota_bytes: 1 << 40,
        can_deploy: true,
    };
    let rows = players.iter().map(|name| {
        abi.encode_row("balances", &json!(name), &json!(1_000_000))
            .map(|(key, value)| GenesisRow { key, value })
    });
    Ok(Genesis {
        draw_keys: None,
        source: None,
        version: Version,
        protocol_version: PROTOCOL_VERSION,
        is_devnet: true,
        slot: 0,
        producers: vec![Producer {
            name: "p0".parse()?,
            public_key: keys.signing_key().public_key(),
            seed_key: keys.seed_key(),
        }],
        parameters: Parameters::for_capacity(6_000),
        accounts: players
            .iter()
            .chain(&[Name::OPERATOR, arcade])
            .map(create_account)
            .collect(),
        contracts: vec![GenesisContract {
            name: arcade,
            code: ARCADE.to_vec(),
            rows: rows.collect::<Result<_, _>>()?,
        }],
    })
}

fn build_workload_blocks() -> Result<(Parameters, Vec<BlockEntry>), Box<dyn Error>> {
    let abi = Abi::from_wasm(ARCADE)?;
    let (keys, player_key) = (
        ProducerKeys::from_seed([1; 32]),
        derive_devnet_key("player"),
    );
    let players = (0..ACCOUNT_COUNT)
        .map(|index| format!("player{index}").parse())
        .collect::<Result<Vec<Name>, _>>()?;
    let genesis = create_genesis(&abi, &players, player_key.public_key(), &keys)?;
    let chain_id = genesis.compute_chain_id();
    let chain = Chain::new(chain_id, WorkerPool::inline());
    let (_, mut head) = chain.create_genesis(&genesis, State::empty())?;

    let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
    let zipf = WeightedIndex::new((1..=ACCOUNT_COUNT).map(|rank| 1.0 / f64::from(rank)))?;
    let mut entries = Vec::new();
    for slot in 1..=BLOCK_COUNT {
        let mut transactions = Vec::new();
        for _ in 0..TRANSACTIONS_PER_BLOCK {
            let counterparty = players[random.sample(&zipf)];
            let (action, args) = match random.random_range(0..100) {
                0..60 => ("roll", json!({})),
                60..75 => ("transfer", json!({"to": counterparty, "amount": 1})),
                75..87 => ("raid", json!({"boss": random.random_range(0..4)})),
                87..97 => (
                    "battle",
                    json!({"opponent": counterparty, "rounds": random.random_range(20..=200)}),
                ),
                _ => ("open_pack", json!({"count": 5})),
            };
            let transaction = Transaction {
                sender: players[random.sample(&zipf)],
                contract: genesis.contracts[0].name,
                action: action.parse()?,
                args: abi.encode_args(action, &args)?,
                max_cpu_us: 5_000,
                expiry_slot: slot,
                salt: random.random(),
                options: Default::default(),
            };
            transactions.push(sign_transaction(&chain_id, transaction, &[&player_key]));
        }
        let context = BlockContext {
            epoch: 0,
            view: slot,
            parent_view: slot - 1,
            slot,
        };
        let mut builder = BlockBuilder::new(&chain, &head, context, &keys, Clocks::system())?;
        entries.extend_from_slice(builder.execute(&transactions)?);
        head = builder.seal()?.1;
    }
    Ok((genesis.parameters, entries))
}

fn main() -> Result<(), Box<dyn Error>> {
    let (parameters, entries) = build_workload_blocks()?;
    let mut receipts_by_action = BTreeMap::<_, Vec<_>>::new();
    for entry in &entries {
        assert_eq!(entry.receipt.error_code, None);
        for label in [entry.transaction.body().action.as_str(), "workload"] {
            receipts_by_action
                .entry(label)
                .or_default()
                .push(&entry.receipt);
        }
    }
    let band = FuelBand::new(&parameters);
    println!(
        "band: {} to {} fuel/us",
        parameters.min_fuel_per_us, parameters.max_fuel_per_us
    );
    println!("action        fuel  bill_us  fuel/us  at_floor  at_ceiling");
    for (action, receipts) in receipts_by_action {
        let compute_mean = |get_value: &dyn Fn(&Receipt) -> u64| {
            receipts
                .iter()
                .map(|receipt| get_value(receipt))
                .sum::<u64>() as f64
                / receipts.len() as f64
        };
        let (fuel, bill_us) = (
            compute_mean(&|receipt| receipt.fuel),
            compute_mean(&|receipt| receipt.cpu_us),
        );
        println!(
            "{action:<9} {fuel:>8.0} {bill_us:>8.2} {:>8.0} {:>8.2}% {:>10.2}%",
            fuel / bill_us,
            100.0
                * compute_mean(
                    &|receipt| (receipt.cpu_us == band.compute_floor_us(receipt.fuel)).into()
                ),
            100.0
                * compute_mean(&|receipt| (receipt.cpu_us
                    == band.compute_ceiling_us(receipt.fuel))
                .into()),
        );
    }
    Ok(())
}
