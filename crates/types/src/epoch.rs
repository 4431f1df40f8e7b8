//! The producers and parameters that govern a run of blocks.

mod schedule;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

pub use self::schedule::{LeaderSchedule, MissedTurn, MissedTurns};
use crate::{
    Hash, LocalFault, Name, PublicKey, Rules, SLOT_DURATION_US, SeedKey, Version, WINDOW_SLOTS,
};

/// The upper bound of [`Parameters::max_block_bytes`].
pub const MAX_BLOCK_BYTES: u64 = 64 << 20;
/// The lower bound of [`Parameters::max_block_bytes`]. The largest entry fits in it.
const MIN_BLOCK_BYTES: u64 = 1 << 20;
/// Above this size a block gets no slack beyond one slot of `arcade` transactions, because a faulty
/// leader can make every node hold a block of the maximum size.
const LARGE_BLOCK_BYTES: u64 = 20 << 20;
/// The maximum number of producers in an epoch.
pub const MAX_PRODUCERS: usize = 128;
/// The maximum ratio of `max_fuel_per_us` to `min_fuel_per_us`.
const MAX_BAND_RATIO: u64 = 16;
const DEFAULT_MIN_FUEL_PER_US: u64 = 2_000;
/// The mean fuel of a transaction of the `arcade` workload.
const ARCADE_TRANSACTION_FUEL: u64 = 195_000;

/// Why producers and parameters cannot govern an epoch.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(
    missing_docs,
    reason = "the error messages document the variants and their fields"
)]
pub enum InvalidEpoch {
    #[error("{name} is {value}, expected {minimum} to {maximum}")]
    OutOfRange {
        name: &'static str,
        value: u64,
        minimum: u64,
        maximum: u64,
    },
    #[error("there are {producer_count} producers, expected 1 to {MAX_PRODUCERS}")]
    ProducerCount { producer_count: usize },
    #[error("producer {name} shares its name or a key with another producer")]
    DuplicateProducer { name: Name },
}

fn check_range(
    name: &'static str,
    value: u64,
    minimum: u64,
    maximum: u64,
) -> Result<(), InvalidEpoch> {
    if !(minimum..=maximum).contains(&value) {
        return Err(InvalidEpoch::OutOfRange {
            name,
            value,
            minimum,
            maximum,
        });
    }
    Ok(())
}

/// A voting node. Its name is independent of its keys and its address.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Producer {
    /// The name in block headers.
    pub name: Name,
    /// Signs votes, chunks and headers, and authenticates connections.
    pub public_key: PublicKey,
    /// Proves block seeds.
    pub seed_key: SeedKey,
}

/// The limits and rates that the operator can change between epochs.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// Sets the highest bill for an amount of fuel.
    pub min_fuel_per_us: u64,
    /// Sets the lowest bill for an amount of fuel.
    pub max_fuel_per_us: u64,
    /// The lowest valid `max_cpu_us`.
    pub min_transaction_cpu_us: u64,
    /// The highest valid `max_cpu_us`.
    pub max_transaction_cpu_us: u64,
    /// The fuel bucket's refill per slot. The bucket holds two refills.
    pub fuel_per_slot: u64,
    /// The maximum total size of a block's encoded entries.
    pub max_block_bytes: u64,
    /// The slots between a deployment and its activation.
    pub deployment_delay_slots: u64,
}

impl Default for Parameters {
    /// Returns the parameters of a new chain.
    fn default() -> Self {
        Self::for_capacity(Self::DEFAULT_CAPACITY)
    }
}

impl Parameters {
    /// The default block budget in `arcade` transactions per second. It is above what producers
    /// sustain, because leaders size their blocks from the quorum's speed.
    pub const DEFAULT_CAPACITY: u64 = 400_000;
    /// Keeps a transaction's checkpoint index within 32 bits.
    const MAX_FUEL_PER_SLOT: u64 = 1 << 44;
    /// The fuel that the highest valid `max_cpu_us` must cover at the slowest rate. It is enough
    /// for any `schedule_epoch` action, so the operator can always correct the parameters.
    const MIN_TRANSACTION_FUEL: u64 = 2_000_000;

    /// Returns the defaults, with a block budget for `arcade_per_second` transactions of the
    /// `arcade` workload. A small budget also lowers the highest valid `max_cpu_us`.
    pub fn for_capacity(arcade_per_second: u64) -> Self {
        let fuel_per_slot = arcade_per_second
            .saturating_mul(ARCADE_TRANSACTION_FUEL / 2)
            .clamp(5_000 * DEFAULT_MIN_FUEL_PER_US, Self::MAX_FUEL_PER_SLOT);
        Self {
            min_fuel_per_us: DEFAULT_MIN_FUEL_PER_US,
            max_fuel_per_us: DEFAULT_MIN_FUEL_PER_US * MAX_BAND_RATIO,
            min_transaction_cpu_us: 10,
            max_transaction_cpu_us: (fuel_per_slot / DEFAULT_MIN_FUEL_PER_US).min(200_000),
            fuel_per_slot,
            max_block_bytes: arcade_per_second
                .saturating_mul(512)
                .min(LARGE_BLOCK_BYTES.max(arcade_per_second.saturating_mul(128)))
                .clamp(4 * MIN_BLOCK_BYTES, MAX_BLOCK_BYTES),
            deployment_delay_slots: 10,
        }
    }

    /// Returns the most fuel that the bucket holds.
    pub fn get_bucket_capacity(&self) -> u64 {
        self.fuel_per_slot.saturating_mul(2)
    }

    /// Checks each parameter's range. One refill must cover the fuel that the highest valid
    /// `max_cpu_us` guarantees, or a valid transaction could fit in no block.
    pub fn validate(&self) -> Result<(), InvalidEpoch> {
        let (min_rate, max_cpu_us) = (self.min_fuel_per_us, self.max_transaction_cpu_us);
        check_range("min_fuel_per_us", min_rate, 1, 1_000_000)?;
        check_range(
            "max_fuel_per_us",
            self.max_fuel_per_us,
            min_rate,
            min_rate.saturating_mul(MAX_BAND_RATIO),
        )?;
        check_range(
            "max_transaction_cpu_us",
            max_cpu_us,
            Self::MIN_TRANSACTION_FUEL.div_ceil(min_rate),
            SLOT_DURATION_US,
        )?;
        check_range(
            "min_transaction_cpu_us",
            self.min_transaction_cpu_us,
            1,
            max_cpu_us,
        )?;
        check_range(
            "fuel_per_slot",
            self.fuel_per_slot,
            max_cpu_us.saturating_mul(min_rate),
            Self::MAX_FUEL_PER_SLOT,
        )?;
        check_range(
            "max_block_bytes",
            self.max_block_bytes,
            MIN_BLOCK_BYTES,
            MAX_BLOCK_BYTES,
        )?;
        check_range(
            "deployment_delay_slots",
            self.deployment_delay_slots,
            1,
            WINDOW_SLOTS,
        )
    }
}

/// The configuration of one epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EpochConfig {
    /// The format version.
    pub version: Version<1>,
    /// The epoch number. Genesis starts epoch 0.
    pub epoch: u64,
    /// The height of the epoch's first block.
    pub activation_height: u64,
    /// The version of the rules.
    pub protocol_version: u32,
    /// The producers, in the order in which they lead.
    pub producers: Vec<Producer>,
    /// The limits and rates.
    pub parameters: Parameters,
}

impl EpochConfig {
    /// Returns the rules of the epoch's blocks.
    pub fn get_rules(&self) -> Result<&'static Rules, LocalFault> {
        Rules::resolve(self.protocol_version, self.activation_height)
    }

    /// Checks the parameters, and that the producers are distinct.
    pub fn validate(&self) -> Result<(), InvalidEpoch> {
        check_range(
            "protocol_version",
            self.protocol_version.into(),
            1,
            u32::MAX.into(),
        )?;
        let producer_count = self.producers.len();
        if !(1..=MAX_PRODUCERS).contains(&producer_count) {
            return Err(InvalidEpoch::ProducerCount { producer_count });
        }
        for (index, producer) in self.producers.iter().enumerate() {
            if self.producers[..index].iter().any(|other| {
                other.name == producer.name
                    || other.public_key == producer.public_key
                    || other.seed_key == producer.seed_key
            }) {
                return Err(InvalidEpoch::DuplicateProducer {
                    name: producer.name,
                });
            }
        }
        self.parameters.validate()
    }

    /// Returns the producers in ascending order of `public_key`. Votes name their signer by its index here.
    pub fn list_voters(&self) -> Vec<&Producer> {
        let mut voters = Vec::from_iter(&self.producers);
        voters.sort_by_key(|producer| &producer.public_key);
        voters
    }

    /// Returns the index of `producer` in [`Self::list_voters`].
    pub fn get_voter_index(&self, producer: &Producer) -> usize {
        let is_earlier = |other: &&Producer| other.public_key < producer.public_key;
        self.producers.iter().filter(is_earlier).count()
    }

    /// Returns `(epoch + view) mod n`, or `None` if there is no producer.
    fn get_position(&self, view: u64) -> Option<u8> {
        let producer_count = u128::try_from(self.producers.len()).ok()?;
        let position = u128::from(self.epoch)
            .checked_add(u128::from(view))?
            .checked_rem(producer_count)?;
        u8::try_from(position).ok()
    }

    /// Returns the producer that leads `view` unless the [`LeaderSchedule`] names a substitute.
    pub fn get_regular_leader(&self, view: u64) -> Option<&Producer> {
        self.producers.get(usize::from(self.get_position(view)?))
    }

    /// Returns the producer that signs with `public_key`.
    pub fn find_producer(&self, public_key: &PublicKey) -> Option<&Producer> {
        self.producers
            .iter()
            .find(|producer| producer.public_key == *public_key)
    }
}

/// Returns the hash of what an epoch change is derived from: the current epoch's `protocol_version`,
/// `producers` and `parameters`, and the `scheduled` epoch that the change would replace.
pub fn compute_epoch_base(
    protocol_version: u32,
    producers: &[Producer],
    parameters: &Parameters,
    scheduled: Option<&EpochConfig>,
) -> Hash {
    let content = (protocol_version, producers, parameters, scheduled);
    Hash::of_value("meterchain/epoch-base/v1", &content)
}
