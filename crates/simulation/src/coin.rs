//! A player who tries to cancel the losses of a coin flip, and the record that finds out.

use std::collections::BTreeMap;

use meterchain_testkit::parse_name;
use meterchain_types::{
    BlockEntry, Genesis, GenesisAccount, GenesisContract, Hash, TransactionId, encode,
};

/// The price of an iteration of the loop in `coin.wat`.
const ITERATION_FUEL: u64 = 9;
const MAX_EVENT_BYTES: u32 = 4_000;

/// The work that follows a loss and does not follow a win.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LosingPath {
    /// The fuel of a loop.
    pub fuel: u64,
    /// The number of rows that it reads, all in different pages.
    pub read_count: u32,
    /// The size of its events.
    pub event_bytes: u32,
}

impl LosingPath {
    /// A loss that is as fast and as small as a win.
    pub const NONE: Self = Self {
        fuel: 0,
        read_count: 0,
        event_bytes: 0,
    };

    /// Returns a path that only loops.
    pub const fn with_fuel(fuel: u64) -> Self {
        Self { fuel, ..Self::NONE }
    }

    /// Returns a path that only reads.
    pub const fn with_reads(read_count: u32) -> Self {
        Self {
            read_count,
            ..Self::NONE
        }
    }

    /// Returns a path that only emits events.
    pub const fn with_events(event_bytes: u32) -> Self {
        Self {
            event_bytes,
            ..Self::NONE
        }
    }

    /// Returns the arguments of either action, with a reservation that covers the path.
    pub(crate) fn encode_args(self) -> Vec<u8> {
        let event_count = self.event_bytes.div_ceil(MAX_EVENT_BYTES);
        let reserved_fuel = self.fuel
            + 200_000
            + 10_000 * u64::from(self.read_count)
            + 25 * u64::from(self.event_bytes);
        encode(&(
            reserved_fuel,
            self.fuel / ITERATION_FUEL,
            self.read_count,
            event_count,
            self.event_bytes / event_count.max(1),
        ))
    }
}

pub(crate) fn add_coin_contract(genesis: &mut Genesis) {
    let name = parse_name("coin");
    genesis.accounts.push(GenesisAccount {
        name,
        storage_quota_bytes: 1 << 20,
        ..genesis.accounts[1].clone()
    });
    genesis.contracts.push(GenesisContract {
        name,
        code: wat::parse_str(include_str!("coin.wat")).unwrap(),
        rows: Vec::new(),
    });
}

/// Every draw that a leader has made for a flip, in a block, a lost view, a draft or an abandoned run.
#[derive(Default)]
pub(crate) struct DrawLog {
    /// For each flip that is not final, whether it lost, by seed.
    pending_flips: BTreeMap<TransactionId, BTreeMap<Hash, bool>>,
    counters: crate::Counters,
}

impl DrawLog {
    pub fn add_flip(&mut self, id: TransactionId) {
        self.pending_flips.insert(id, BTreeMap::new());
    }

    pub fn record_draw(&mut self, id: TransactionId, seed: Hash, first_byte: u8) {
        if let Some(draws) = self.pending_flips.get_mut(&id) {
            tracing::debug!(%id, is_loss = first_byte >= 128, "a flip draws");
            draws.insert(seed, first_byte >= 128);
        }
    }

    /// A flip's draw stands only if it has the `seed` of the final block, and the flip executed.
    pub fn record_final_entry(&mut self, entry: &BlockEntry, seed: Hash) {
        if let Some(draws) = self.pending_flips.remove(&entry.transaction.id()) {
            let (id, fuel, error_code) = (
                entry.transaction.id(),
                entry.receipt.fuel,
                entry.receipt.error_code,
            );
            tracing::debug!(%id, fuel, ?error_code, "a flip is final");
            self.count_draws(draws, entry.receipt.error_code.is_none().then_some(seed));
        }
    }

    /// Counts the draws of the flips that never became final as cancelled.
    pub fn take_counters(&mut self) -> crate::Counters {
        for draws in std::mem::take(&mut self.pending_flips).into_values() {
            self.count_draws(draws, None);
        }
        std::mem::take(&mut self.counters)
    }

    fn count_draws(&mut self, draws: BTreeMap<Hash, bool>, final_seed: Option<Hash>) {
        for (seed, is_loss) in draws {
            let name = match (Some(seed) == final_seed, is_loss) {
                (true, true) => "draws.final_losses",
                (true, false) => "draws.final_wins",
                (false, true) => "draws.cancelled_losses",
                (false, false) => "draws.cancelled_wins",
            };
            *self.counters.entry(name.to_owned()).or_default() += 1;
        }
    }
}
