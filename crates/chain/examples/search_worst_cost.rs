//! Searches for the modules, keys and values that cost a validator the most per billed microsecond.
//!
//! `cargo run --release -p meterchain-chain --example search_worst_cost -- VERSION OBJECTIVE SEED [STEPS]`
//!
//! | `OBJECTIVE` | Per billed microsecond |
//! |---|---|
//! | `warm` | CPU time to replay, hash and store a block, with its code and pages in memory |
//! | `cold` | The same with an empty code cache and no page in memory |
//! | `rows` | Like `cold`, with the code in memory |
//! | `disk` | Bytes written to the state's files |
//! | `reads` | Pages read, in thousandths |
//!
//! The seed fixes the mutations. Which of them a timed objective keeps also depends on the machine.

use std::sync::Arc;

use meterchain_chain::ChainState;
use meterchain_platform::{Clocks, CpuClock, SystemClock};
use meterchain_storage::{MemoryFileSystem, StateStore};
use meterchain_testkit::{CostScenario, TestChain};
use meterchain_types::Rules;
use meterchain_vm::{Compilation, DEFAULT_CACHE_BYTES, Engine, validate_module};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

const TRANSACTION_COUNT: usize = 4;
const MAX_ROW_BYTES: usize = 24 << 20;
/// More code is interpreted, because compiling it would take seconds for each step.
const MAX_COMPILED_BYTES: usize = 40 << 10;
/// A climb samples scenarios at random for half of its steps, and then varies the best.
const CLIMB_STEP_COUNT: usize = 100;

/// What a validator spends on a block.
#[derive(Clone, Copy, Default)]
struct BlockCost {
    billed_us: u64,
    cpu_ns: u64,
    disk_bytes: u64,
    page_read_count: u64,
}

fn create_engine(compilation: Compilation) -> Engine {
    Engine::new(compilation, DEFAULT_CACHE_BYTES)
}

/// Builds blocks of `scenario` with a warm leader, and returns the cost of the last to a validator.
fn measure_block(
    rules: &'static Rules,
    scenario: &CostScenario,
    objective: &str,
    transaction_count: usize,
) -> Result<BlockCost> {
    let genesis = scenario.create_genesis(rules, TRANSACTION_COUNT);
    let code_bytes = genesis
        .contracts
        .iter()
        .skip(3)
        .map(|contract| contract.code.len());
    let engine = create_engine(match code_bytes.sum::<usize>() <= MAX_COMPILED_BYTES {
        true => Compilation::Inline,
        false => Compilation::Disabled,
    });
    let mut leader = TestChain::new(&genesis);
    leader.chain = leader.chain.with_engine(engine);
    let sign_calls = |leader: &TestChain| {
        Vec::from_iter((0..transaction_count).map(|index| scenario.sign_call(leader, index)))
    };
    let transactions = sign_calls(&leader);
    leader.build_block(&transactions);
    leader.clocks = Clocks::system();
    let (block, _) = leader.build_block(&transactions);

    let files = Arc::new(MemoryFileSystem::default());
    let mut store = StateStore::open(files.clone())?;
    let (_, mut head) = (leader.chain).create_genesis(&genesis, store.get_empty_state())?;
    store.finalize(&head.header, &head.state);
    store.checkpoint()?;
    let mut validator = leader.chain.clone();
    if objective == "cold" {
        validator = validator.with_engine(create_engine(Compilation::Disabled));
    }
    if objective != "warm" {
        store = StateStore::open(files)?;
        let (_, state) = store.load_checkpoint()?.ok_or("the store has no state")?;
        head = ChainState { state, ..head };
        // A running node has the top of the tree and the sender in memory.
        head.get_account(&"player0".parse()?)?;
    }

    let (start, start_ns) = (store.get_statistics(), SystemClock.thread_cpu_ns());
    let head = validator.replay_block(&head, &block, false)?;
    store.finalize(&head.header, &head.state);
    store.checkpoint()?;
    let (end, end_ns) = (store.get_statistics(), SystemClock.thread_cpu_ns());
    Ok(BlockCost {
        billed_us: (block.entries.iter().map(|entry| entry.receipt.charged_us())).sum(),
        cpu_ns: end_ns - start_ns,
        disk_bytes: end.disk_bytes.saturating_sub(start.disk_bytes),
        page_read_count: end.page_read_count - start.page_read_count,
    })
}

/// Returns the objective's value and a description, or `None` if the scenario exceeds a limit.
fn score_scenario(
    rules: &'static Rules,
    scenario: &CostScenario,
    objective: &str,
    empty: BlockCost,
) -> Result<Option<(f64, String)>> {
    let module = scenario.build_module();
    if scenario.estimate_row_bytes() * TRANSACTION_COUNT > MAX_ROW_BYTES
        || validate_module(rules, &[&module[..], &[0, 4, 3, 0, 0, 0]].concat()).is_err()
    {
        return Ok(None);
    }
    let cost = measure_block(rules, scenario, objective, TRANSACTION_COUNT)?;
    let amount = match objective {
        "disk" => cost.disk_bytes.saturating_sub(empty.disk_bytes),
        "reads" => cost.page_read_count * 1_000,
        _ => cost.cpu_ns.saturating_sub(empty.cpu_ns) / 1_000,
    };
    let [mean_amount, mean_us] =
        [amount, cost.billed_us].map(|total| total / TRANSACTION_COUNT as u64);
    let description = format!(
        "{mean_amount} for {mean_us} µs: {}",
        scenario.format_changes()
    );
    Ok((cost.billed_us > 0).then(|| (amount as f64 / cost.billed_us as f64, description)))
}

fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let version = arguments.next().ok_or("expected VERSION")?.parse()?;
    let rules = Rules::find(version).ok_or("unknown VERSION")?;
    let objective = (arguments.next())
        .filter(|name| ["warm", "cold", "rows", "disk", "reads"].contains(&name.as_str()))
        .ok_or("expected OBJECTIVE: warm, cold, rows, disk or reads")?;
    let mut rng = ChaCha8Rng::seed_from_u64(arguments.next().ok_or("expected SEED")?.parse()?);
    let step_count = arguments.next().map_or(Ok(400), |text| text.parse())?;

    let empty = measure_block(rules, &CostScenario::default(), &objective, 0)?;
    for _ in 0..step_count / CLIMB_STEP_COUNT {
        let (mut best, mut best_result) = (CostScenario::default(), (0.0, String::new()));
        for step in 0..CLIMB_STEP_COUNT {
            let scenario = match step < CLIMB_STEP_COUNT / 2 {
                true => CostScenario::default().mutate_fields(0.7, &mut rng),
                false => best.mutate_fields(0.2, &mut rng),
            };
            // A second measurement keeps noise from winning.
            let score = || score_scenario(rules, &scenario, &objective, empty);
            if let Some(first) = score()?.filter(|result| result.0 > best_result.0)
                && let Some(second) = score()?.filter(|result| result.0 > best_result.0)
            {
                (best, best_result) = (scenario, if first.0 < second.0 { first } else { second });
            }
        }
        println!("{:8.1}  {}", best_result.0, best_result.1);
    }
    Ok(())
}
