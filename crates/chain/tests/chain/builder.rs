//! What the builder includes, and the fuel bucket.

use meterchain_chain::BatchReport;
use meterchain_metering::TrialLimit;
use meterchain_testkit::Step::*;
use meterchain_testkit::{Forgery, TestChain, forge_block};
use meterchain_types::{ErrorCode, Parameters, encode};

use crate::support::*;

fn create_small_chain() -> TestChain {
    TestChain::with_genesis(|genesis| genesis.parameters = Parameters::for_capacity(1))
}

#[test]
fn every_outcome_has_duplicate_protection() {
    let mut chain = TestChain::with_genesis(|genesis| genesis.accounts[1].allowance_us = 0);
    let transactions = [
        chain.sign_roll("player0"),
        chain.sign_roll("player1"),
        sign_script(&chain, &[Trap], 5_000),
        sign_script(&chain, &[Overflow], 5_000),
    ];
    assert_eq!(
        chain
            .append_block(&[transactions.clone(), transactions.clone()].concat())
            .entries
            .len(),
        4
    );
    for _ in 0..125 {
        assert!(chain.append_block(&transactions).entries.is_empty());
    }
}

#[test]
fn bucket_absorbs_one_missed_slot() {
    let mut chain = create_small_chain();
    let fuel = build_script_block(&chain, &[Loop(20_000)], 5_000).entries[0]
        .receipt
        .fuel;
    let refill = chain.head.epoch.parameters.fuel_per_slot;
    for (missed_slot_count, refill_count) in [(0, 2), (0, 1), (1, 2), (0, 1), (50, 2)] {
        chain.next_slot += missed_slot_count;
        let level = if refill_count == 2 {
            2 * refill
        } else {
            chain.head.header.fuel_bucket + refill
        };
        let backlog: Vec<_> = (0..=2 * refill / fuel)
            .map(|_| sign_script(&chain, &[Loop(20_000)], 5_000))
            .collect();
        let block = chain.append_block(&backlog);
        assert_eq!(
            (block.entries.len() as u64, block.header.fuel_bucket),
            (level / fuel, level % fuel)
        );
    }
}

#[test]
fn endless_loop_at_the_highest_limit_is_included_and_billed() {
    let mut chain = create_small_chain();
    let max_cpu_us = chain.head.epoch.parameters.max_transaction_cpu_us;
    let block = chain.append_block(&[
        sign_script(&chain, &[Loop(u64::MAX)], max_cpu_us),
        chain.sign_roll("player1"),
    ]);
    assert!(matches!(
        block.entries[0].receipt.error_code,
        Some(ErrorCode::CpuExceeded { .. })
    ));
    assert_eq!(
        (block.entries.len(), get_usage(&chain, "player0").used_us),
        (2, max_cpu_us)
    );
}

#[test]
fn endless_loop_recorded_as_a_success_is_rejected() {
    let chain = TestChain::default();
    let block = build_script_block(&chain, &[Loop(u64::MAX)], 100);
    let forged = forge_block(
        &chain.chain,
        &chain.head,
        &block,
        &chain.get_leader_keys(),
        Forgery::LoopWithSmallBill,
    );
    assert_eq!(get_verdict(&chain, &forged.unwrap()), Err("R10"));
    let with_large_fuel = check_edited(&chain, &block, |header, entries| {
        (entries[0].receipt.error_code, entries[0].receipt.fuel) = (None, header.fuel_bucket)
    });
    assert_eq!(with_large_fuel, Err("R7"));
}

#[test]
fn transaction_that_fits_in_no_block_does_not_close_the_block() {
    let chain = create_small_chain();
    let oversized = chain.sign_transaction(chain.create_transaction(
        "player0",
        "probe",
        "run",
        vec![0; 570 * 1024],
    ));
    let mut builder = chain.start_block();
    let entries = builder
        .execute(&[oversized, chain.sign_roll("player1")])
        .unwrap()
        .to_vec();
    assert_eq!(
        (
            entries.last().unwrap().transaction.sender.as_str(),
            builder.is_full()
        ),
        ("player1", false)
    );
}

#[test]
fn block_closes_before_the_byte_limit() {
    let chain = TestChain::with_genesis(|genesis| genesis.parameters.max_block_bytes = 1 << 20);
    let transactions: Vec<_> = (0..4).map(|_| sign_padded_call(&chain, 400_000)).collect();
    let mut builder = chain.start_block();
    assert_eq!(
        (
            builder.execute(&transactions).unwrap().len(),
            builder.is_full()
        ),
        (2, true)
    );
    assert_eq!(get_verdict(&chain, &builder.seal().unwrap().0), Ok(()));
}

#[test]
fn usage_counts_each_written_key_once() {
    let chain = TestChain::default();
    let mut builder = chain.start_block();
    let key_counts = [(); 2].map(|()| {
        let pack = chain.create_transaction("player0", "arcade", "open_pack", encode(&50_u32));
        builder.execute(&[chain.sign_transaction(pack)]).unwrap();
        builder.get_usage().written_key_count
    });
    // Both packs write the sender's keys.
    assert!(key_counts[0] > 50 && key_counts[1] == key_counts[0] + 50);
}

#[test]
fn interrupted_batch_resumes_to_the_same_block() {
    let chain = TestChain::default();
    let transactions = ["player0", "player1", "player0"].map(|name| chain.sign_roll(name));
    let mut builder = chain.start_block();
    let BatchReport {
        entries, remaining, ..
    } = builder
        .execute_batch(&transactions, TrialLimit::NONE, |_| true)
        .unwrap();
    assert_eq!((entries.len(), remaining), (1, &transactions[1..]));
    let BatchReport {
        entries, remaining, ..
    } = builder
        .execute_batch(remaining, TrialLimit::NONE, |_| false)
        .unwrap();
    assert_eq!((entries.len(), remaining.len()), (2, 0));
    assert_eq!(
        builder.seal().unwrap().0,
        chain.build_block(&transactions).0
    );
}

#[test]
fn time_does_not_follow_a_clock_that_steps_back_between_batches() {
    let mut chain = TestChain::default();
    let end_us = meterchain_types::get_block_time_us(chain.next_slot).unwrap();
    let wall_times_us = vec![end_us - 200, end_us - 300, end_us - 100];
    chain.clocks = meterchain_testkit::create_scripted_clocks(wall_times_us, vec![0]);
    let mut builder = chain.start_block();
    for expected_us in [end_us - 200, end_us - 200, end_us - 100] {
        let transaction = chain.sign_transaction(chain.create_script("player0", &[ReadTime]));
        let entries = builder.execute(&[transaction]).unwrap();
        assert_eq!(
            entries[0].receipt.inputs,
            [meterchain_types::Input::Time(expected_us)]
        );
    }
}
