//! Seeded `arcade` traffic for tests and benchmarks that run without a network.

use meterchain_types::{Transaction, encode};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Zipf;

use crate::{TestChain, parse_name};

/// The shares of the `arcade` actions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::EnumString, strum::Display)]
#[strum(serialize_all = "snake_case")]
pub enum Mix {
    /// 60% `roll`, 15% `transfer`, 12% `raid`, 10% `battle` and 3% `open_pack`.
    Arcade,
    /// Only `transfer`.
    Transfer,
    /// Only `raid` on one boss, so every transaction depends on the previous one.
    HotBoss,
    /// Only `battle`.
    Battle,
}

/// Generates transactions whose senders and counterparties follow Zipf(1.0).
pub struct Workload {
    mix: Mix,
    players: Zipf<f64>,
    rng: ChaCha8Rng,
}

impl Workload {
    /// Returns the generator for a chain with `player_count` players.
    pub fn new(mix: Mix, player_count: usize, seed: u64) -> Self {
        Self {
            mix,
            players: Zipf::new(player_count as f64, 1.0).unwrap(),
            rng: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    /// Returns a transaction for the next block of `chain`.
    pub fn create_transaction(&mut self, chain: &TestChain) -> Transaction {
        let [sender, other] =
            [(); 2].map(|()| format!("player{}", self.rng.sample(self.players) as u64 - 1));
        let (action, args) = match (self.mix, self.rng.random_range(0..100)) {
            (Mix::Arcade, 0..60) => ("roll", Vec::new()),
            (Mix::Arcade, 60..75) | (Mix::Transfer, _) => (
                "transfer",
                encode(&(parse_name(&other), self.rng.random_range(1..=10_u64))),
            ),
            (Mix::Arcade, 75..87) => ("raid", encode(&self.rng.random_range(0..4_u32))),
            (Mix::HotBoss, _) => ("raid", encode(&0_u32)),
            (Mix::Arcade, 87..97) | (Mix::Battle, _) => (
                "battle",
                encode(&(parse_name(&other), self.rng.random_range(20..=200_u32))),
            ),
            (Mix::Arcade, _) => ("open_pack", encode(&5_u32)),
        };
        chain.create_transaction(&sender, "arcade", action, args)
    }
}
