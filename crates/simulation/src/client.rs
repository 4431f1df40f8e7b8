//! The players and the operator: they submit transactions and remember which were accepted.

use std::collections::BTreeMap;
use std::sync::Arc;

use meterchain_chain::ChainState;
use meterchain_crypto::{SecretKey, deal_devnet_draw_keys, derive_devnet_key, sign_transaction};
use meterchain_mempool::AdmissionResult;
use meterchain_testkit::{
    LossReaction, Step, TimerCommand, create_producer, encode_script, parse_name,
};
use meterchain_types::{
    Hash, Name, PROTOCOL_VERSION, Refusal, SignedTransaction, SystemAction, Transaction,
    TransactionId, compute_epoch_base, encode,
};
use parking_lot::Mutex;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::LosingPath;
use crate::addresses::get_machine_name;
use crate::checker::Checker;
use crate::cluster::studio::is_revocable;
use crate::scenario::{PADDED_PLAYER_COUNT, PLAYER_COUNT};

/// Longer than any run, so that only a transaction with a deliberately short lifetime expires.
const LIFETIME_SLOTS: u64 = 400;
/// Leaders can postpone a slow contract for minutes, which would outlast the check of the recovery.
const COIN_LIFETIME_SLOTS: u64 = 60;
const DEFAULT_MAX_CPU_US: u64 = 5_000;

/// A contract, an action, its arguments and `max_cpu_us`.
type Call = (&'static str, &'static str, Vec<u8>, u64);

pub(crate) struct TransactionGenerator {
    chain_id: Hash,
    players: Vec<(Name, SecretKey)>,
    rng: ChaCha8Rng,
}

impl TransactionGenerator {
    pub fn new(chain_id: Hash, seed: u64) -> Self {
        let names = (0..PADDED_PLAYER_COUNT).map(|index| format!("player{index}"));
        let players = names
            .map(|name| (parse_name(&name), derive_devnet_key(&name)))
            .collect();
        Self {
            chain_id,
            players,
            rng: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    /// Returns a game action, or one that fails, overflows, runs out of CPU time or expires soon.
    pub fn generate_action(&mut self, slot: u64) -> SignedTransaction {
        let call = match self.rng.random_range(0..12) {
            0..5 => ("arcade", "roll", Vec::new(), DEFAULT_MAX_CPU_US),
            5 => ("arcade", "raid", encode(&0_u32), DEFAULT_MAX_CPU_US),
            6 => ("arcade", "open_pack", encode(&2_u32), DEFAULT_MAX_CPU_US),
            7 => self.create_battle(),
            8 => create_script(&[Step::SetRow(1), Step::Overflow], DEFAULT_MAX_CPU_US),
            9 => create_script(&[Step::SetRow(2), Step::Abort(1)], DEFAULT_MAX_CPU_US),
            // The outcome depends on the producer's CPU clock.
            10 => create_script(&[Step::ReadCpu, Step::Loop(20_000), Step::ReadCpu], 50),
            _ => return self.generate_transfer(slot),
        };
        let lifetime_slots = if self.rng.random_ratio(1, 10) {
            3
        } else {
            LIFETIME_SLOTS
        };
        let player_index = self.rng.random_range(0..PLAYER_COUNT);
        self.sign_call(player_index, call, slot + lifetime_slots)
    }

    /// Returns a transfer that executes whenever it is included.
    pub fn generate_transfer(&mut self, slot: u64) -> SignedTransaction {
        let call = (
            "arcade",
            "transfer",
            encode(&(self.players[0].0, 1_u64)),
            DEFAULT_MAX_CPU_US,
        );
        let player_index = self.rng.random_range(1..PLAYER_COUNT);
        self.sign_call(player_index, call, slot + LIFETIME_SLOTS)
    }

    /// Returns a call whose arguments have `byte_count` bytes.
    pub fn generate_large_call(&mut self, byte_count: usize, slot: u64) -> SignedTransaction {
        let call = ("arcade", "roll", vec![0; byte_count], 200_000);
        self.sign_call(1, call, slot + LIFETIME_SLOTS)
    }

    /// Returns a light call of a random player, whose arguments have `byte_count` bytes.
    pub fn generate_padded_call(&mut self, byte_count: usize, slot: u64) -> SignedTransaction {
        let call = (
            "arcade",
            "roll",
            self.generate_padding(byte_count),
            DEFAULT_MAX_CPU_US,
        );
        let player_index = self.rng.random_range(1..PADDED_PLAYER_COUNT);
        self.sign_call(player_index, call, slot + LIFETIME_SLOTS)
    }

    /// Returns a call that draws, and then emits about `byte_count` bytes.
    pub fn generate_large_receipt(&mut self, byte_count: usize, slot: u64) -> SignedTransaction {
        let call = (
            "emitter",
            if byte_count < 4_000 {
                "emit_small"
            } else {
                "emit"
            },
            vec![0; byte_count.div_ceil(4_000)],
            200_000,
        );
        self.sign_call(1, call, slot + LIFETIME_SLOTS)
    }

    /// Returns a call of the contract `coin` from a random player.
    pub fn generate_coin_call(
        &mut self,
        action: &'static str,
        path: LosingPath,
        slot: u64,
    ) -> SignedTransaction {
        let player_index = self.rng.random_range(1..PLAYER_COUNT);
        let call = ("coin", action, path.encode_args(), 200_000);
        self.sign_call(player_index, call, slot + COIN_LIFETIME_SLOTS)
    }

    /// Returns a commit of a ticket from a random player. Some settlements fail after a loss.
    pub fn generate_commit(&mut self, slot: u64) -> SignedTransaction {
        use LossReaction::{Abort, EndlessLoop, GetTime, Nothing, Overflow};
        let reaction =
            [Nothing, Abort, Overflow, EndlessLoop, GetTime][self.rng.random_range(0..5)];
        let call = (
            "lottery",
            "commit",
            reaction.encode_args(200_000),
            DEFAULT_MAX_CPU_US,
        );
        let player_index = self.rng.random_range(1..PLAYER_COUNT);
        self.sign_call(player_index, call, slot + LIFETIME_SLOTS)
    }

    /// Returns a call from a random player that schedules calls under new keys.
    pub fn generate_timers(&mut self, slot: u64) -> SignedTransaction {
        const CALL_COUNT: u64 = 25;
        let (key, due_slot) = (
            self.rng.random::<u64>() >> 1,
            slot + self.rng.random_range(0..8),
        );
        let command = TimerCommand::ReadTime.schedule_at(due_slot, key..key + CALL_COUNT);
        let call = ("timer", "fire", encode(&command), DEFAULT_MAX_CPU_US);
        let player_index = self.rng.random_range(1..PLAYER_COUNT);
        self.sign_call(player_index, call, slot + LIFETIME_SLOTS)
    }

    /// Returns a call from the operator, who has no backlog.
    pub fn generate_light_call(&mut self, slot: u64) -> SignedTransaction {
        let call = ("arcade", "roll", Vec::new(), DEFAULT_MAX_CPU_US);
        let transaction = self.create_transaction(Name::OPERATOR, call, slot + LIFETIME_SLOTS);
        sign_transaction(
            &self.chain_id,
            transaction,
            &[&derive_devnet_key("operator")],
        )
    }

    /// Returns an endless loop, a call without a CPU reading and a battle, which together suit every
    /// forgery whatever the CPU clock reads.
    pub fn generate_forgery_targets(&mut self, slot: u64) -> [SignedTransaction; 3] {
        [
            create_script(&[Step::Loop(u64::MAX)], 200),
            create_script(&[Step::SetRow(1)], DEFAULT_MAX_CPU_US),
            self.create_battle(),
        ]
        .map(|call| self.sign_call(1, call, slot + 1))
    }

    /// Returns the operator's transaction for the epoch after that of `head`.
    pub fn generate_epoch_change(
        &mut self,
        indexes: impl Iterator<Item = usize>,
        head: &ChainState,
    ) -> SignedTransaction {
        let epoch = &head.epoch;
        let activation_height = head.header.height + self.rng.random_range(0..5);
        let producers =
            Vec::from_iter(indexes.map(|index| create_producer(&get_machine_name(index))));
        let (protocol_version, parameters) = (PROTOCOL_VERSION, epoch.parameters.clone());
        let action = match head.get_draw_keys(epoch).unwrap() {
            Some(keys) => SystemAction::ChangeEpoch {
                base: compute_epoch_base(
                    epoch.protocol_version,
                    &epoch.producers,
                    &parameters,
                    None,
                ),
                activation_height,
                protocol_version,
                draw_keys: deal_devnet_draw_keys(&producers)
                    .filter(|_| !keys.is_dealt_to(&producers)),
                producers,
                parameters,
            },
            None => SystemAction::ScheduleEpoch {
                activation_height,
                protocol_version,
                producers,
                parameters,
            },
        };
        let call = ("system", (&action).into(), action.encode_args(), 50_000);
        let transaction =
            self.create_transaction(Name::OPERATOR, call, head.header.slot + LIFETIME_SLOTS);
        sign_transaction(
            &self.chain_id,
            transaction,
            &[&derive_devnet_key("operator")],
        )
    }

    /// Returns bytes that cannot be compressed.
    fn generate_padding(&mut self, byte_count: usize) -> Vec<u8> {
        let mut bytes = vec![0; byte_count];
        self.rng.fill(&mut bytes[..]);
        bytes
    }

    fn create_battle(&self) -> Call {
        (
            "arcade",
            "battle",
            encode(&(self.players[2].0, 20_u32)),
            DEFAULT_MAX_CPU_US,
        )
    }

    fn sign_call(
        &mut self,
        player_index: usize,
        call: Call,
        expiry_slot: u64,
    ) -> SignedTransaction {
        let transaction = self.create_transaction(self.players[player_index].0, call, expiry_slot);
        sign_transaction(
            &self.chain_id,
            transaction,
            &[&self.players[player_index].1],
        )
    }

    fn create_transaction(
        &mut self,
        sender: Name,
        (contract, action, args, max_cpu_us): Call,
        expiry_slot: u64,
    ) -> Transaction {
        let (contract, action) = (parse_name(contract), parse_name(action));
        Transaction {
            sender,
            contract,
            action,
            args,
            max_cpu_us,
            expiry_slot,
            salt: self.rng.random(),
            options: Default::default(),
        }
    }
}

fn create_script(steps: &[Step], max_cpu_us: u64) -> Call {
    ("probe", "run", encode_script(steps), max_cpu_us)
}

#[derive(Default)]
struct Records {
    /// The transactions that each machine's current process is responsible for.
    accepted: BTreeMap<usize, Vec<SignedTransaction>>,
    /// The allowance refusals by transaction and by the final height that they were given at.
    refusals: BTreeMap<(TransactionId, u64), Refusal>,
}

/// The answers that nodes gave. Clones share them.
#[derive(Clone, Default)]
pub(crate) struct SubmissionLog(Arc<Mutex<Records>>);

impl SubmissionLog {
    pub fn check_answer(
        &self,
        checker: &mut Checker,
        machine_index: usize,
        transaction: SignedTransaction,
        result: AdmissionResult,
    ) {
        let (mut records, id) = (self.0.lock(), transaction.id());
        let counter = match result {
            AdmissionResult::Pending if is_revocable(&transaction) => "submission.revocable",
            AdmissionResult::Pending => {
                records
                    .accepted
                    .entry(machine_index)
                    .or_default()
                    .push(transaction);
                "submission.pending"
            }
            AdmissionResult::Final => {
                assert!(
                    checker.is_final(&id),
                    "machine {machine_index} answered final for the unfinalized transaction {id}"
                );
                "submission.final"
            }
            // P5: the same transaction against the same final block gets the same refusal.
            AdmissionResult::Refused(refusal @ Refusal::AllowanceExceeded { height, .. }) => {
                assert_eq!(
                    *records
                        .refusals
                        .entry((id, height))
                        .or_insert(refusal.clone()),
                    refusal
                );
                "submission.allowance_exceeded"
            }
            AdmissionResult::Refused(_) => "submission.other_refusals",
        };
        checker.add_count(counter, 1);
    }

    /// Returns the transactions that were lost with the process of machine `machine_index`.
    pub fn take_accepted(&self, machine_index: usize) -> Vec<SignedTransaction> {
        self.0
            .lock()
            .accepted
            .remove(&machine_index)
            .unwrap_or_default()
    }

    /// Returns the transactions that a machine accepted and that are neither final nor expired.
    pub fn list_outstanding(
        &self,
        checker: &Checker,
        machine_index: usize,
    ) -> Vec<SignedTransaction> {
        let mut records = self.0.lock();
        let transactions = records.accepted.entry(machine_index).or_default();
        let final_slot = checker.get_head().header.slot;
        transactions.retain(|transaction| {
            transaction.expiry_slot > final_slot && !checker.is_final(&transaction.id())
        });
        transactions.clone()
    }
}
