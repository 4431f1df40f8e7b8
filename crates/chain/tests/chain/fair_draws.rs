//! No strategy lets a player win a coin toss more often than chance.
//!
//! The game reserves fuel, draws a byte and wins below 128. Losing costs more fuel than winning,
//! which is what a player with a tight limit hopes to exploit.

use meterchain_testkit::Step::{self, *};
use meterchain_testkit::{TestChain, parse_name};
use meterchain_types::{
    ErrorCode, Hash, Input, Parameters, Receipt, Rules, SignedTransaction, SystemAction,
};

use crate::support::*;

const GAME: [Step; 5] = [
    Reserve(100_000),
    Draw(1),
    SkipIfBelow(128),
    Loop(2_000),
    SetRow(1),
];
const PLAY_COUNT: usize = 10_000;

fn find_toss(receipt: &Receipt) -> Option<bool> {
    receipt.inputs.iter().find_map(|input| match input {
        Input::Random(bytes) => Some(bytes[0] < 128),
        _ => None,
    })
}

/// Plays the blocks that `strategy` fills. Every draw must stand, and the share of wins must be
/// within four standard deviations of a half.
fn assert_fair(
    mut chain: TestChain,
    mut strategy: impl FnMut(&TestChain) -> Vec<SignedTransaction>,
) {
    let mut tosses = Vec::new();
    while tosses.len() < PLAY_COUNT {
        assert!(
            chain.head.header.height < 10_000,
            "the strategy makes too few draws"
        );
        for entry in chain.append_block(&strategy(&chain)).entries.iter() {
            if let Some(has_won) = find_toss(&entry.receipt) {
                assert_eq!(entry.receipt.error_code, None, "a draw was cancelled");
                tosses.push(has_won);
            }
        }
    }
    let win_count = tosses[..PLAY_COUNT]
        .iter()
        .filter(|has_won| **has_won)
        .count();
    assert!(
        win_count.abs_diff(PLAY_COUNT / 2) <= 200,
        "{win_count} wins"
    );
}

/// Returns the bills of a win and of a loss on the slowest producer.
fn measure_bills(chain: &TestChain) -> [u64; 2] {
    [256, 0].map(|threshold| {
        let mut script = GAME;
        script[2] = SkipIfBelow(threshold);
        build_script_block(chain, &script, 5_000).entries[0]
            .receipt
            .cpu_us
    })
}

#[test]
fn tight_cpu_limits_win_no_more_than_chance() {
    let chain = create_slow_producer(&TestChain::default());
    let [win_us, loss_us] = measure_bills(&chain);
    assert!(win_us < loss_us);
    let limits_us = win_us..win_us + 2 * get_band(&chain).compute_ceiling_us(100_000);
    assert_fair(chain, |chain| {
        limits_us
            .clone()
            .map(|max_cpu_us| sign_script(chain, &GAME, max_cpu_us))
            .collect()
    });
}

#[test]
fn nearly_empty_allowance_wins_no_more_than_chance() {
    assert_fair(create_slow_producer(&TestChain::default()), |chain| {
        let allowance_us =
            get_usage(chain, "player0").used_us + 1_000 + chain.head.header.height % 500;
        let refill = chain.create_system_transaction(
            "operator",
            &SystemAction::SetAllowance {
                account: parse_name("player0"),
                allowance_us,
            },
        );
        let plays = (1..=20)
            .rev()
            .map(|step| sign_script(chain, &GAME, step * 40));
        [chain.sign_transaction(refill)]
            .into_iter()
            .chain(plays)
            .collect()
    });
}

#[test]
fn salts_chosen_by_simulation_win_no_more_than_chance() {
    assert_fair(TestChain::default(), |chain| {
        // The player tries the throw-away seed of `simulate` and the latest public seed.
        let seed = if chain.head.header.height % 2 == 0 {
            Hash::ZERO
        } else {
            chain.head.header.seed()
        };
        let candidates = std::iter::repeat_with(|| chain.create_script("player0", &GAME));
        let predicted_wins = candidates.filter(|transaction| {
            let simulation =
                chain
                    .chain
                    .simulate(&chain.head, transaction, chain.clocks.clone(), seed);
            find_toss(&simulation.unwrap().unwrap().receipt).unwrap()
        });
        predicted_wins
            .take(500)
            .map(|transaction| chain.sign_transaction(transaction))
            .collect()
    });
}

#[test]
fn wrappers_fail_whatever_would_be_drawn() {
    let mut chain = TestChain::default();
    let wrapper = [
        Reserve(100_000),
        CallNested(2),
        Reserve(100_000),
        Draw(1),
        SkipIfBelow(128),
        Overflow,
    ];
    let receipt = chain.run_script(&wrapper);
    assert_eq!(
        (receipt.error_code, find_toss(&receipt)),
        (Some(ErrorCode::NestedDraw), None)
    );
    let callback = [Reserve(100_000), Draw(1), CallNested(0)];
    assert_eq!(
        TestChain::with_rules(Rules::V1)
            .run_script(&callback)
            .error_code,
        Some(ErrorCode::CallAfterDraw)
    );
}

#[test]
fn nearly_full_block_defers_wins_and_losses_alike() {
    let chain = TestChain::with_genesis(|genesis| genesis.parameters = Parameters::for_capacity(1));
    let measure_fuel = |script: &[Step]| {
        build_script_block(&chain, script, 5_000).entries[0]
            .receipt
            .fuel
    };
    let win_fuel = measure_fuel(&[GAME[0], GAME[1], SkipIfBelow(256), GAME[3], GAME[4]]);
    let (base_fuel, iteration_fuel) = (
        measure_fuel(&[Loop(0)]),
        measure_fuel(&[Loop(1)]) - measure_fuel(&[Loop(0)]),
    );
    let filler_fuel = (chain.head.epoch.parameters.get_bucket_capacity() - win_fuel) / 2;
    let filler = [Loop((filler_fuel - base_fuel) / iteration_fuel)];
    for _ in 0..20 {
        let (block, _) = chain.build_block(
            &[&filler[..], &filler, &GAME].map(|script| sign_script(&chain, script, 5_000)),
        );
        assert!(
            (win_fuel..win_fuel + 100).contains(&block.header.fuel_bucket),
            "only a win would fit"
        );
        assert_eq!(block.entries.len(), 2);
    }
}
