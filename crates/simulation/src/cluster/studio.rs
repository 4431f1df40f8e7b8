//! An account that changes its key, its offer to sponsor and its code while calls depend on them,
//! and a model of what those calls may see.

use std::collections::BTreeMap;

use meterchain_crypto::{derive_devnet_key, sign_transaction};
use meterchain_testkit::{derive_full_key, parse_name};
use meterchain_types::{
    BlockEntry, ErrorCode, Genesis, GenesisAccount, GenesisContract, Hash, Name, SignedTransaction,
    Sponsorship, SystemAction, Transaction, TransactionId,
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::scenario::PLAYER_COUNT;

const KEY_NAMES: [&str; 2] = ["studio", "studio_spare"];
const DEPLOYMENT_DELAY_SLOTS: u64 = 3;
/// A call that a change has made invalid can stay pending until it expires.
const LIFETIME_SLOTS: u64 = 20;

fn get_studio_name() -> Name {
    parse_name("studio")
}

/// Returns a module whose action `get_version` returns `version`.
fn compile_version(version: u8) -> Vec<u8> {
    wat::parse_str(format!(
        r#"(module
            (import "meterchain" "set_return_value" (func $set_return_value (param i32 i32)))
            (memory 1)
            (data (i32.const 0) "\{version:02x}")
            (func (export "get_version") (call $set_return_value (i32.const 0) (i32.const 1))))"#
    ))
    .unwrap()
}

/// Adds the studio with version 0. Another contract has version 1, because code that is compiled
/// in the background would make a run depend on real time.
pub(crate) fn add_studio(genesis: &mut Genesis) {
    genesis.parameters.deployment_delay_slots = DEPLOYMENT_DELAY_SLOTS;
    for (name, version) in KEY_NAMES.into_iter().zip(0..) {
        genesis.accounts.push(GenesisAccount {
            name: parse_name(name),
            keys: vec![derive_full_key(name)],
            storage_quota_bytes: 1 << 30,
            can_deploy: true,
            ..genesis.accounts[1].clone()
        });
        genesis.contracts.push(GenesisContract {
            name: parse_name(name),
            code: compile_version(version),
            rows: Vec::new(),
        });
    }
}

/// Returns whether a change of the studio can invalidate `transaction`, which a node may then drop.
pub(crate) fn is_revocable(transaction: &Transaction) -> bool {
    transaction.get_payer() == get_studio_name()
}

#[derive(Clone, Copy)]
enum Change {
    Key(&'static str),
    Sponsorship(bool),
    Code(u8),
}

pub(crate) struct Studio {
    chain_id: Hash,
    rng: ChaCha8Rng,
    submitted_changes: BTreeMap<TransactionId, Change>,
    /// The rest follows from the final entries, without the node's code.
    key_name: &'static str,
    is_sponsoring: bool,
    versions_by_activation_slot: BTreeMap<u64, u8>,
}

impl Studio {
    pub fn new(chain_id: Hash, seed: u64) -> Self {
        Self {
            chain_id,
            rng: ChaCha8Rng::seed_from_u64(seed),
            submitted_changes: BTreeMap::new(),
            key_name: KEY_NAMES[0],
            is_sponsoring: false,
            versions_by_activation_slot: [(0, 0)].into(),
        }
    }

    /// Returns a change or a call. It is signed with the final key, which a pending change can replace.
    pub fn generate_transaction(&mut self, final_slot: u64) -> SignedTransaction {
        let studio = get_studio_name();
        let mut key_name = self.key_name.to_owned();
        let mut transaction = Transaction {
            sender: studio,
            contract: studio,
            action: parse_name("get_version"),
            args: Vec::new(),
            max_cpu_us: 50_000,
            expiry_slot: final_slot + LIFETIME_SLOTS,
            salt: self.rng.random(),
            options: Default::default(),
        };
        let change = match self.rng.random_range(0..12) {
            0 => Some(Change::Key(
                KEY_NAMES[usize::from(self.key_name == KEY_NAMES[0])],
            )),
            1 => Some(Change::Sponsorship(!self.is_sponsoring)),
            2 => Some(Change::Code(self.rng.random_range(0..2))),
            3..6 => None,
            choice => {
                key_name = format!("player{}", self.rng.random_range(1..PLAYER_COUNT));
                transaction.sender = parse_name(&key_name);
                transaction.options.sponsor = (choice < 10).then_some(studio);
                None
            }
        };
        if let Some(action) = change.map(create_action) {
            transaction.contract = Name::SYSTEM;
            transaction.action = parse_name((&action).into());
            transaction.args = action.encode_args();
        }
        let signed = sign_transaction(
            &self.chain_id,
            transaction,
            &[&derive_devnet_key(&key_name)],
        );
        (self.submitted_changes).extend(change.map(|change| (signed.id(), change)));
        signed
    }

    /// Checks and applies the next final entry. Returns the name of a counter, if it concerns the studio.
    pub fn apply_entry(&mut self, entry: &BlockEntry, slot: u64) -> Option<&'static str> {
        let (transaction, studio) = (&entry.transaction, get_studio_name());
        // A contract needs no offer to sponsor its own settlements.
        let is_sponsored =
            transaction.options.sponsor.is_some() && !transaction.is_sponsored_draw_entry();
        let id = transaction.id();
        assert!(
            transaction.sender != studio
                || transaction.authorizations()[0].public_key
                    == derive_full_key(self.key_name).public_key,
            "transaction {id} is signed with a replaced key"
        );
        assert!(
            self.is_sponsoring
                || !is_sponsored
                || entry.receipt.error_code == Some(ErrorCode::AllowanceExceeded),
            "transaction {id} is sponsored without an offer"
        );
        if entry.receipt.error_code.is_some() {
            return None;
        }
        let versions = &mut self.versions_by_activation_slot;
        Some(match self.submitted_changes.remove(&id) {
            Some(Change::Key(key_name)) => {
                self.key_name = key_name;
                "studio.key_changes"
            }
            Some(Change::Sponsorship(is_sponsoring)) => {
                self.is_sponsoring = is_sponsoring;
                "studio.sponsorship_changes"
            }
            Some(Change::Code(version)) => {
                versions.retain(|activation_slot, _| *activation_slot <= slot);
                versions.insert(slot + DEPLOYMENT_DELAY_SLOTS, version);
                "studio.deployments"
            }
            None if transaction.contract == studio => {
                let version = *versions.range(..=slot).next_back().unwrap().1;
                assert_eq!(
                    entry.receipt.return_value,
                    [version],
                    "version that {id} called"
                );
                match (is_sponsored, version) {
                    (true, _) => "studio.sponsored_calls",
                    (false, 0) => "studio.calls_of_version_0",
                    (false, _) => "studio.calls_of_version_1",
                }
            }
            None => return None,
        })
    }
}

fn create_action(change: Change) -> SystemAction {
    match change {
        Change::Key(key_name) => SystemAction::SetKeys {
            account: get_studio_name(),
            keys: vec![derive_full_key(key_name)],
            threshold: 1,
        },
        Change::Sponsorship(is_sponsoring) => SystemAction::SetSponsorship {
            sponsorship: is_sponsoring.then(|| Sponsorship {
                calls: get_studio_name().into(),
                player_allowance_us: 10_000_000,
            }),
        },
        Change::Code(version) => SystemAction::Deploy {
            code: compile_version(version),
        },
    }
}
