//! Writes a genesis and a block file whose blocks all have the default `max_block_bytes`, to measure the
//! memory of the nodes and commands that get them.
//!
//!     cargo run --release -p meterchain-storage --example write_largest_blocks -- DIRECTORY BLOCK_COUNT EVENT_BYTES
//!
//! Each transaction emits as many incompressible events of `EVENT_BYTES` as it may.

use std::fs::File;
use std::path::PathBuf;
use std::sync::Arc;

use meterchain_crypto::create_certificate;
use meterchain_platform::Clocks;
use meterchain_storage::frame_file::{FrameFormat, FrameWriter};
use meterchain_testkit::{TestChain, create_genesis, derive_producer_keys};
use meterchain_types::{FinalBlock, Parameters, Transaction, encode, get_slot};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PLAYER_COUNT: usize = 1_000;
const MAX_EVENT_COUNT: u32 = 512;
const MAX_TOTAL_EVENT_BYTES: u32 = 256 << 10;
const BATCH_LENGTH: usize = 32;

/// The arguments of `emit` are a seed, the number of events and their length.
const EMITTER: &str = r#"(module
    (import "meterchain" "read_args" (func $read_args (param i32 i32) (result i32)))
    (import "meterchain" "emit_event" (func $emit_event (param i32 i32 i32 i32)))
    (memory 1)
    (data (i32.const 16) "paid")
    (func (export "emit") (local $count i32) (local $offset i32) (local $value i64)
        (drop (call $read_args (i32.const 0) (i32.const 16)))
        (local.set $value (i64.load (i32.const 0)))
        (local.set $count (i32.load (i32.const 8)))
        (loop
            (local.set $offset (i32.const 0))
            (loop
                (local.set $value (i64.rotl (i64.mul (local.get $value) (i64.const 6364136223846793005)) (i64.const 29)))
                (i64.store offset=32 (local.get $offset) (local.get $value))
                (br_if 0 (i32.lt_u (local.tee $offset (i32.add (local.get $offset) (i32.const 8))) (i32.load (i32.const 12)))))
            (call $emit_event (i32.const 16) (i32.const 4) (i32.const 32) (i32.load (i32.const 12)))
            (br_if 0 (local.tee $count (i32.sub (local.get $count) (i32.const 1)))))))"#;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1);
    let directory = PathBuf::from(arguments.next().ok_or("expected DIRECTORY")?);
    let block_count: u64 = arguments.next().ok_or("expected BLOCK_COUNT")?.parse()?;
    let event_bytes: u32 = arguments.next().ok_or("expected EVENT_BYTES")?.parse()?;
    let event_count = MAX_EVENT_COUNT.min(MAX_TOTAL_EVENT_BYTES / event_bytes);

    let mut genesis = create_genesis(1, PLAYER_COUNT);
    genesis.parameters = Parameters::default();
    genesis.slot = get_slot(Clocks::system().wall.now_us()) - block_count;
    let players = genesis.accounts.iter_mut().take(PLAYER_COUNT);
    players.for_each(|account| account.allowance_us = 1 << 40);
    let contract = genesis.contracts.last_mut().ok_or("no contract")?;
    contract.code = wat::parse_str(EMITTER)?;
    let contract_name = contract.name;
    serde_json::to_writer(File::create(directory.join("genesis.json"))?, &genesis)?;

    let (mut chain, producers) = (TestChain::new(&genesis), [derive_producer_keys("p0")]);
    let file = Arc::new(File::create(directory.join("largest.blocks"))?);
    let mut writer = FrameWriter::new(file, FrameFormat::Blocks)?;
    let mut transaction_count = 0;
    for _ in 0..block_count {
        let mut builder = chain.start_block();
        while !builder.is_full() {
            let sign_call = |index: usize| {
                let args = encode(&(2 * index as u64 + 1, event_count, event_bytes));
                let sender = format!("player{}", index % PLAYER_COUNT);
                chain.sign_transaction(Transaction {
                    max_cpu_us: genesis.parameters.max_transaction_cpu_us,
                    ..chain.create_transaction(&sender, contract_name.as_str(), "emit", args)
                })
            };
            let indexes = transaction_count..transaction_count + BATCH_LENGTH;
            transaction_count = indexes.end;
            builder.execute(&Vec::from_iter(indexes.map(sign_call)))?;
        }
        let (block, head) = builder.seal()?;
        (chain.head, chain.next_slot) = (head, block.header.slot + 1);
        let certificate = Some(create_certificate(
            &chain.chain.id(),
            &block.header,
            &producers,
        ));
        let (height, entry_count) = (block.header.height, block.entries.len());
        let bytes = encode(&FinalBlock { block, certificate });
        println!(
            "block {height}: {entry_count} transactions, {} bytes",
            bytes.len()
        );
        writer.append_frame(&bytes)?;
    }
    Ok(writer.finish()?)
}
