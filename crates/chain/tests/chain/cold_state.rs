//! Execution on a state whose pages are on a disk.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use meterchain_platform::CpuClock;
use meterchain_state::get_disk_wait_count;
use meterchain_testkit::{
    ColdDisk, Step, TestChain, add_empty_contracts, compile_probe, create_genesis, parse_name,
};
use meterchain_types::{GenesisRow, Hash, Rules, SystemAction};
use meterchain_vm::Engine;

const PLAYER_COUNT: usize = 10_000;
const TRANSACTION_COUNT: usize = 100;

#[test]
fn building_and_replay_start_most_reads_before_they_need_them() {
    let mut chain = TestChain::new(&create_genesis(4, PLAYER_COUNT as _));
    let senders = (0..PLAYER_COUNT).step_by(PLAYER_COUNT / TRANSACTION_COUNT);
    let transactions =
        Vec::from_iter(senders.map(|index| chain.sign_roll(&format!("player{index}"))));
    let (warm_head, (block, _)) = (chain.head.clone(), chain.build_block(&transactions));
    for is_leader in [true, false] {
        let disk = ColdDisk::default();
        chain.head = warm_head.clone();
        chain.head.state = disk.store_state(&warm_head.state);
        let start_count = get_disk_wait_count();
        let built_block = is_leader.then(|| chain.build_block(&transactions).0);
        if !is_leader {
            chain.apply_block(&block).unwrap();
        }
        let (wait_count, read_count) = (get_disk_wait_count() - start_count, disk.get_read_count());
        assert!(
            read_count >= TRANSACTION_COUNT && wait_count * 3 < read_count as u64,
            "{wait_count} of {read_count}"
        );
        if let Some(block) = built_block {
            assert_eq!(block.entries.len(), TRANSACTION_COUNT);
            TestChain::new(&create_genesis(4, PLAYER_COUNT as _))
                .apply_block(&block)
                .unwrap();
        }
    }
}

/// Real time in milliseconds, which only the test advances.
#[derive(Default)]
struct ManualClock(AtomicU64);

impl CpuClock for ManualClock {
    fn thread_cpu_ns(&self) -> u64 {
        0
    }

    fn monotonic_ns(&self) -> u64 {
        self.0.load(Ordering::Relaxed) * 1_000_000
    }
}

#[test]
fn slow_dry_runs_delay_a_replay_by_little_more_than_its_disk_reads() {
    let mut chain = TestChain::new(&create_genesis(4, PLAYER_COUNT));
    let transactions = Vec::from_iter((0..PLAYER_COUNT).step_by(500).map(|index| {
        let script = [Step::Loop(1_000_000)];
        chain.sign_transaction(chain.create_script(&format!("player{index}"), &script))
    }));
    let (block, _) = chain.build_block(&transactions);
    // Each safepoint and each state access takes a millisecond.
    let measure_replay_ms = |chain: &TestChain| {
        let clock = Arc::new(ManualClock::default());
        let advance_clock = || clock.0.fetch_add(1, Ordering::Relaxed) == u64::MAX;
        let replayer = chain.chain.clone().with_scheduling_clock(clock.clone());
        let head = replayer.apply_block_until(&chain.head, &block, &advance_clock);
        assert!(head.unwrap().is_some());
        clock.0.load(Ordering::Relaxed)
    };
    let warm_ms = measure_replay_ms(&chain);
    let disk = ColdDisk::default();
    chain.head.state = disk.store_state(&chain.head.state);
    let delay_ms = measure_replay_ms(&chain) - warm_ms;
    let read_count = disk.get_read_count() as u64;
    assert!(
        delay_ms > 0 && delay_ms <= read_count + 8,
        "{delay_ms} ms for {read_count} reads"
    );
}

#[test]
fn start_compiles_at_most_1_024_contracts_and_any_other_still_replays_a_draw() {
    use meterchain_testkit::Step::{Draw, Loop, Reserve};
    let mut chain = TestChain::with_genesis(|genesis| add_empty_contracts(genesis, 1_024));
    let script = [Reserve(60_000_000), Draw(1), Loop(5_000_000)];
    let block = crate::support::build_script_block(&chain, &script, 200_000);
    let engine = Engine::default();
    chain.chain = chain.chain.with_engine(engine.clone());
    chain.chain.prepare_contracts(&chain.head).unwrap();
    assert!(!engine.is_compiled(Rules::LATEST, &Hash::of_bytes(&compile_probe())));
    assert_eq!(block.entries[0].receipt.error_code, None);
    chain.apply_block(&block).unwrap();
}

#[test]
fn draw_reads_one_page_for_each_key() {
    const KEY_COUNT: u8 = 40;
    let create_rows = |key| crate::support::create_deep_rows(key, 250);
    let mut chain = TestChain::with_genesis(|genesis| {
        genesis.contracts[1].rows = (0..KEY_COUNT).flat_map(create_rows).collect();
    });
    let reads = (0..KEY_COUNT).map(Step::GetRow);
    let script = Vec::from_iter(
        [Step::Reserve(1_000_000), Step::Draw(1)]
            .into_iter()
            .chain(reads),
    );
    let block = crate::support::build_script_block(&chain, &script, 200_000);
    assert_eq!(block.entries[0].receipt.error_code, None);
    let disk = ColdDisk::default();
    chain.head.state = disk.store_state(&chain.head.state);
    chain.apply_block(&block).unwrap();
    let read_count = disk.get_read_count();
    assert!(
        read_count <= 2 * usize::from(KEY_COUNT),
        "{read_count} reads for {KEY_COUNT} keys"
    );
}

#[test]
fn scan_over_removed_rows_reads_no_page_beyond_its_result() {
    let count_reads = |has_scan| {
        let mut chain = TestChain::with_genesis(|genesis| {
            let create_row = |key| GenesisRow {
                key: vec![key],
                value: vec![0; if key < 64 { 8 } else { 4_096 }],
            };
            genesis.contracts[1].rows = (0..200).map(create_row).collect();
        });
        let sign_script = |sender, steps: &[Step]| {
            chain.sign_transaction(meterchain_types::Transaction {
                max_cpu_us: 200_000,
                ..chain.create_script(sender, steps)
            })
        };
        // Both an earlier transaction and the scanning one remove a run of rows.
        let removals = Vec::from_iter((0..64).map(Step::RemoveRow));
        let scans = vec![Step::GetNextKey(0); usize::from(has_scan)];
        let (block, _) = chain.build_block(&[
            sign_script("player0", &[&removals[..], &scans].concat()),
            sign_script("player1", &scans),
        ]);
        assert!((block.entries.iter()).all(|entry| entry.receipt.error_code.is_none()));
        let disk = ColdDisk::default();
        chain.head.state = disk.store_state(&chain.head.state);
        chain.apply_block(&block).unwrap();
        disk.get_read_count()
    };
    let read_counts = [false, true].map(count_reads);
    assert!(read_counts[1] <= read_counts[0] + 3, "{read_counts:?}");
}

#[test]
fn pages_after_a_draw_cost_fuel_by_the_keys_alone_up_to_the_default_limit() {
    let measure_fuel = |limit, row_count, before: &[Step], after: &[Step]| {
        let mut chain = TestChain::with_genesis(|genesis| {
            // No read finds one of these, and each scan finds the same key.
            genesis.contracts[1].rows = crate::support::create_deep_rows(1, row_count);
        });
        if let Some(fuel) = limit {
            let contract = parse_name("probe");
            let action = SystemAction::SetDrawLimit { contract, fuel };
            assert_eq!(
                chain.run_system_action("operator", &action).error_code,
                None
            );
        }
        let script = [before, &[Step::Reserve(16_000_000), Step::Draw(1)], after].concat();
        let block = crate::support::build_script_block(&chain, &script, 200_000);
        chain.apply_block(&block).unwrap();
        assert_eq!(block.entries[0].receipt.error_code, None);
        block.entries[0].receipt.fuel
    };
    let measure_surcharge = |limit, row_count, before: &[Step], after: &[Step]| {
        measure_fuel(Some(limit), row_count, before, after)
            - measure_fuel(None, row_count, before, after)
    };
    // The first scan counts 32 pages and each other one 16. A write counts 2 for the key 3, whose
    // neighbour 2 has been accessed.
    let scans = [Step::GetNextKey(2); 63];
    for row_count in [0, 250] {
        for (last_step, page_count) in [
            (Step::GetRow(2), 0),
            (Step::GetRow(3), 2),
            (Step::SetRow(3), 2),
            (Step::RemoveRow(3), 2),
            (Step::GetNextKey(2), 16),
        ] {
            let steps = [&scans[..], &[last_step]].concat();
            let surcharge = measure_surcharge(16_000_000, row_count, &[], &steps);
            assert_eq!(surcharge, page_count * 12_000, "{last_step:?}");
        }
    }
    assert_eq!(measure_surcharge(16_000_000, 0, &scans, &scans), 0);
    assert_eq!(measure_surcharge(16_000_001, 0, &[], &scans.repeat(2)), 0);
}
