//! Measures what scheduled calls cost to schedule, to wait for and to run, without signature checks.
//!
//! `cargo run --release -p meterchain-chain --example scheduled_cost -- CALL_COUNT THREADS [CONTRACT_COUNT [MINIMAL_LEADER_COUNT]]`
//!
//! Players schedule `CALL_COUNT` calls for one slot, in `CONTRACT_COUNT` contracts. Empty blocks then
//! precede that slot, and further ones run the calls. Every block is built, then replayed to the same root.
//! `MINIMAL_LEADER_COUNT` of every 21 leaders run only the mandatory share.

use std::time::{Duration, Instant};

use meterchain_chain::{Chain, ChainState};
use meterchain_platform::{Clocks, WorkerPool};
use meterchain_testkit::{TestChain, TimerCommand, add_timer_contract, create_genesis};
use meterchain_types::{Genesis, Parameters, SignedTransaction};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PLAYER_COUNT: u64 = 10_000;
const BLOCK_LENGTH: usize = 10_000;
const LEADER_COUNT: u64 = 21;
const EMPTY_BLOCK_COUNT: usize = 200;

/// A producer, and a validator with a state of its own.
struct Network {
    producer: TestChain,
    validator: (Chain, ChainState),
    /// Of building and of replaying.
    elapsed: [Duration; 2],
    minimal_leader_count: u64,
}

impl Network {
    /// Returns the number of the block's entries.
    fn append_block(&mut self, transactions: &[SignedTransaction]) -> usize {
        let start = Instant::now();
        let is_minimal = self.producer.next_slot % LEADER_COUNT < self.minimal_leader_count;
        let (block, head) = match is_minimal && transactions.is_empty() {
            true => self.producer.start_block().seal().unwrap(),
            false => self.producer.build_block(transactions),
        };
        self.elapsed[0] += start.elapsed();
        (self.producer.head, self.producer.next_slot) = (head, block.header.slot + 1);
        let (start, (chain, parent)) = (Instant::now(), &mut self.validator);
        *parent = chain.replay_block(parent, &block, false).unwrap();
        self.elapsed[1] += start.elapsed();
        block.entries.len()
    }

    fn print_times(&mut self, subject: &str, count: usize) {
        let [build_us, replay_us] =
            std::mem::take(&mut self.elapsed).map(|time| time.as_secs_f64() * 1e6 / count as f64);
        println!("{subject}: build {build_us:.2} us, replay {replay_us:.2} us");
    }
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1);
    let call_count: u64 = arguments.next().ok_or("expected CALL_COUNT")?.parse()?;
    let thread_count = arguments.next().ok_or("expected THREADS")?.parse()?;
    let contract_count = arguments.next().map_or(Ok(1), |text| text.parse())?;
    let minimal_leader_count = arguments.next().map_or(Ok(0), |text| text.parse())?;

    let mut genesis = Genesis {
        parameters: Parameters::default(),
        ..create_genesis(1, PLAYER_COUNT as usize)
    };
    (0..contract_count).for_each(|index| add_timer_contract(&mut genesis, &format!("t{index}")));
    let [producer, validator] = [(); 2].map(|()| {
        let mut chain = TestChain::new(&genesis);
        let workers = WorkerPool::new(thread_count).unwrap();
        (chain.chain, chain.clocks) = (Chain::new(chain.chain.id(), workers), Clocks::system());
        chain
    });
    let mut network = Network {
        producer,
        validator: (validator.chain, validator.head),
        elapsed: Default::default(),
        minimal_leader_count,
    };
    let append_empty_blocks = |network: &mut Network, subject| {
        (0..EMPTY_BLOCK_COUNT).for_each(|_| assert_eq!(network.append_block(&[]), 0));
        network.print_times(subject, EMPTY_BLOCK_COUNT);
    };
    append_empty_blocks(&mut network, "empty block without pending calls");

    let due_slot = network.producer.next_slot + 1_000;
    let transactions = Vec::from_iter((0..call_count).map(|key| {
        let command = TimerCommand::ReadTime.schedule_at(due_slot, key..key + 1);
        let (sender, contract) = (key % PLAYER_COUNT, key % contract_count);
        (network.producer).sign_timer_command(
            &format!("player{sender}"),
            &format!("t{contract}"),
            &command,
        )
    }));
    for transactions in transactions.chunks(BLOCK_LENGTH) {
        assert_eq!(network.append_block(transactions), transactions.len());
    }
    network.print_times("transaction that schedules a call", transactions.len());
    append_empty_blocks(&mut network, "empty block with pending calls");

    network.producer.next_slot = due_slot;
    let mut run_count = 0;
    while run_count < transactions.len() {
        run_count += network.append_block(&[]);
    }
    network.print_times("scheduled call", run_count);
    println!("blocks: {}", network.producer.next_slot - due_slot);
    Ok(())
}
