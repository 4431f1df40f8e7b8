//! Measures what deferred draws cost: the threshold signature, and committing and settling tickets.
//!
//! `cargo run --release -p meterchain-chain --example ticket_cost -- [THREADS]`

use std::time::Instant;

use meterchain_chain::{BlockReplayer, Chain};
use meterchain_crypto::{ThresholdScheme, deal_devnet_draw_keys, verify_threshold_signature};
use meterchain_platform::{Clocks, WorkerPool};
use meterchain_testkit::{
    LossReaction, TestChain, add_lottery_contract, create_genesis, derive_producer_keys, parse_name,
};
use meterchain_types::{Block, Hash, Parameters, encode};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PLAYER_COUNT: usize = 10_000;
const REPETITION_COUNT: usize = 9;

/// Returns the median time of `work` in microseconds, and its last result.
fn measure_us<T>(mut work: impl FnMut() -> T) -> (f64, T) {
    let mut runs = Vec::from_iter((0..REPETITION_COUNT).map(|_| {
        let start = Instant::now();
        let result = work();
        (start.elapsed().as_secs_f64() * 1e6, result)
    }));
    runs.sort_by(|left, right| left.0.total_cmp(&right.0));
    runs.swap_remove(REPETITION_COUNT / 2)
}

fn measure_signature(producer_count: usize) {
    let epoch = create_genesis(producer_count, 1).create_epoch_config();
    let (deal_us, keys) = measure_us(|| deal_devnet_draw_keys(&epoch.producers).unwrap());
    let (decode_us, scheme) = measure_us(|| ThresholdScheme::new(keys.clone()).unwrap());
    let signers = Vec::from_iter((0..).zip(epoch.list_voters()).map(|(index, voter)| {
        let keys = derive_producer_keys(voter.name.as_str());
        scheme.decrypt_share(index, &keys).unwrap()
    }));
    let message = Hash::ZERO;
    let (sign_us, _) = measure_us(|| signers[0].sign_share(&message));
    let mut shares =
        Vec::from_iter((0..).zip(signers.iter().map(|signer| signer.sign_share(&message))));
    let (recover_us, signature) =
        measure_us(|| scheme.recover_signature(&message, &shares).unwrap());
    let (verify_us, _) = measure_us(|| verify_threshold_signature(&keys, &message, &signature));
    let wrong_share = shares[producer_count - 1].1;
    for share in shares.iter_mut().step_by(2).take((producer_count - 1) / 3) {
        share.1 = wrong_share;
    }
    let (search_us, _) = measure_us(|| scheme.recover_signature(&message, &shares).unwrap_err());
    println!(
        "{producer_count} producers: {} bytes; deal {deal_us:.0} us, decode {decode_us:.0}, sign {sign_us:.0}, recover {recover_us:.0}, verify {verify_us:.0}, find f invalid shares {search_us:.0}",
        encode(&keys).len()
    );
}

fn measure_replay_us(chain: &TestChain, block: &Block) -> f64 {
    let entries = (chain
        .chain
        .verify_signatures(block.entries.clone(), |_| true))
    .unwrap();
    let replay = || {
        let mut replayer = BlockReplayer::for_header(&chain.chain, &chain.head, &block.header)?;
        replayer.replay(&entries)?;
        replayer.finish(&block.header)
    };
    measure_us(|| replay().unwrap()).0
}

fn measure_tickets(chain: &mut TestChain, count: usize) {
    let commits = Vec::from_iter(
        (0..count).map(|index| chain.sign_commit(&format!("player{index}"), LossReaction::Nothing)),
    );
    let (commit_us, (block, _)) = measure_us(|| chain.build_block(&commits));
    let commit_replay_us = measure_replay_us(chain, &block);
    chain.apply_block(&block).unwrap();
    let seeds = chain.sign_seed_requests();
    let (settle_us, (block, _)) = measure_us(|| {
        let mut builder = chain.start_block();
        for (height, signature) in &seeds {
            builder.record_seed(*height, *signature).unwrap();
        }
        while builder
            .settle_tickets(parse_name("lottery"), |_| true, |_| false)
            .unwrap()
            > 0
        {}
        builder.seal().unwrap()
    });
    assert_eq!(block.entries.len(), count + seeds.len());
    let settle_replay_us = measure_replay_us(chain, &block);
    chain.apply_block(&block).unwrap();
    println!(
        "{count} tickets: commit {commit_us:.0} us, replay {commit_replay_us:.0}; settle {settle_us:.0}, replay {settle_replay_us:.0}; {} bytes of settlements",
        encode(&block.entries).len()
    );
}

fn main() {
    let thread_count = std::env::args()
        .nth(1)
        .map_or(1, |text| text.parse().unwrap());
    [4, 21, 128].into_iter().for_each(measure_signature);
    let mut genesis = create_genesis(21, PLAYER_COUNT);
    genesis.parameters = Parameters::default();
    add_lottery_contract(&mut genesis, "lottery");
    let mut chain = TestChain::new(&genesis);
    if thread_count > 1 {
        let workers = WorkerPool::new(thread_count - 1).unwrap();
        chain.chain = Chain::new(chain.chain.id(), workers).with_execution_threads(thread_count);
    }
    chain.clocks = Clocks::system();
    chain.chain.prepare_contracts(&chain.head).unwrap();
    for count in [0, 1, 100, 1_000, PLAYER_COUNT] {
        measure_tickets(&mut chain, count);
    }
}
