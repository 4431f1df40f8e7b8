//! Turns a workload into signed transactions.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use meterchain_abi::Abi;
use meterchain_client::{Client, Simulation};
use meterchain_crypto::{SecretKey, sign_transaction};
use meterchain_types::{
    Hash, Name, SLOT_DURATION_US, SignedTransaction, Transaction, TransactionOptions,
};
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Zipf;
use rayon::prelude::*;
use serde_json::{Value, json};
use tracing::warn;

use crate::devnet_signer::DevnetSigner;
use crate::resumed_branch::BranchTracker;
use crate::workload::{ActionTemplate, Argument, Workload};

/// Covers `roll` and `transfer` on every devnet.
pub(crate) const DEFAULT_MAX_CPU_US: u64 = 5_000;

/// A signed transaction with its position in the run.
pub(crate) struct ScheduledTransaction {
    pub transaction: SignedTransaction,
    pub due_time: Duration,
    pub group: Option<Name>,
    /// The code of the latest refusal.
    pub refusal_code: Option<String>,
    /// The copies that were sent and not refused.
    pub open_copy_count: u32,
}

/// The expiry slots and salts of one run.
#[derive(Clone)]
pub(crate) struct RunIdentity {
    pub chain_id: Hash,
    /// The expiry of a transaction that is due at the start.
    pub first_expiry_slot: u64,
    /// The time of that slot.
    pub first_expiry_time: Instant,
    /// The `incarnation` option until `branches` has a recovery.
    pub incarnation: Option<u32>,
    pub branches: Arc<BranchTracker>,
    /// Random, so that runs with the same seed do not send duplicates of each other.
    pub first_salt: u64,
}

impl RunIdentity {
    /// Returns the expiry and the options of a transaction that is due at `due_time`.
    pub fn get_terms(&self, due_time: Duration) -> (u64, TransactionOptions) {
        let (expiry_slot, incarnation) = match self.branches.get_branch() {
            Some(branch) => (
                branch.estimate_slot(self.first_expiry_time + due_time),
                branch.option,
            ),
            None => (
                self.first_expiry_slot + due_time.as_micros() as u64 / SLOT_DURATION_US,
                self.incarnation,
            ),
        };
        let options = TransactionOptions {
            incarnation,
            ..TransactionOptions::default()
        };
        (expiry_slot, options)
    }
}

/// The senders of one of several generators that offer one load together, written `NUMBER/COUNT`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AccountShare {
    index: usize,
    count: usize,
}

impl AccountShare {
    pub(crate) fn contains(self, account_index: usize) -> bool {
        account_index % self.count == self.index
    }
}

impl std::str::FromStr for AccountShare {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        (text.split_once('/'))
            .and_then(|(number, count)| {
                let index = number.parse::<usize>().ok()?.checked_sub(1)?;
                let count = count.parse().ok().filter(|count| index < *count)?;
                Some(Self { index, count })
            })
            .context("expected NUMBER/COUNT with 1 <= NUMBER <= COUNT, such as 2/3")
    }
}

pub(crate) struct Generator {
    actions: Vec<ActionTemplate>,
    abis: BTreeMap<Name, Abi>,
    action_distribution: WeightedIndex<f64>,
    accounts: Vec<(Name, OnceLock<Box<DevnetSigner>>)>,
    account_distribution: Zipf<f64>,
    /// The keys of the accounts that do not have devnet keys.
    private_keys: BTreeMap<Name, SecretKey>,
    seed: u64,
}

impl Generator {
    /// Checks the workload's arguments against `abis`. `accounts` are in descending order of activity.
    pub fn new(
        workload: &Workload,
        abis: BTreeMap<Name, Abi>,
        accounts: &[Name],
        key_seeds: BTreeMap<Name, [u8; 32]>,
        seed: u64,
    ) -> anyhow::Result<Self> {
        ensure!(
            !accounts.is_empty(),
            "the chain has no player account to send from"
        );
        let generator = Self {
            actions: workload.actions.clone(),
            abis,
            action_distribution: WeightedIndex::new(
                workload.actions.iter().map(|action| action.weight),
            )?,
            accounts: accounts
                .iter()
                .map(|name| (*name, OnceLock::new()))
                .collect(),
            account_distribution: Zipf::new(accounts.len() as f64, workload.zipf_exponent)?,
            private_keys: (key_seeds.into_par_iter())
                .map(|(name, seed)| (name, SecretKey::from_seed(seed)))
                .collect(),
            seed: SmallRng::seed_from_u64(seed).random(),
        };
        for template in &generator.actions {
            generator
                .encode_args(template, &generator.create_largest_args(template))
                .with_context(|| {
                    format!(
                        "invalid workload action {}.{}",
                        template.contract, template.action
                    )
                })?;
        }
        Ok(generator)
    }

    /// Chooses each missing `max_cpu_us` as a game client would: from a simulation.
    pub async fn estimate_cpu_limits(&mut self, client: &Client) -> anyhow::Result<()> {
        let max_transaction_cpu_us = client.get_chain().await?.parameters.max_transaction_cpu_us;
        for index in 0..self.actions.len() {
            let template @ ActionTemplate {
                contract,
                action,
                max_cpu_us: None,
                ..
            } = &self.actions[index]
            else {
                continue;
            };
            let request = json!({ "sender": self.accounts[0].0, "contract": contract, "action": action, "args": self.create_largest_args(template) });
            let simulation: Simulation = client.simulate_transaction(&request).await?;
            match simulation.receipt.error_code {
                Some(code) => warn!(
                    "the simulation of {contract}.{action} ends with {code}; using max_cpu_us {DEFAULT_MAX_CPU_US}"
                ),
                // Other senders and draws can take a longer path than the simulated one.
                None => {
                    self.actions[index].max_cpu_us = Some(
                        simulation
                            .suggested_max_cpu_us
                            .saturating_add(simulation.suggested_max_cpu_us / 2)
                            .min(max_transaction_cpu_us),
                    )
                }
            }
        }
        Ok(())
    }

    /// Derives the keys of those of the `count` busiest accounts that are in `share`, which takes
    /// much longer than a signature.
    pub fn derive_keys(&self, share: AccountShare, count: usize) {
        (self.accounts.par_iter().enumerate().take(count))
            .filter(|(index, _)| share.contains(*index))
            .for_each(|(_, account)| _ = get_signer(account));
    }

    /// Returns transaction `index`, whose sender, action and arguments depend only on the seed and
    /// `index`, or `None` if its sender is outside `share`.
    pub fn create_transaction(
        &self,
        run: &RunIdentity,
        share: AccountShare,
        index: u64,
        due_time: Duration,
    ) -> Option<ScheduledTransaction> {
        let mut rng = SmallRng::seed_from_u64(self.seed.wrapping_add(index));
        let template = &self.actions[rng.sample(&self.action_distribution)];
        let sender_index = match template.sender_count {
            Some(count) => {
                let first_index = self.accounts.len().saturating_sub(count.get());
                rng.random_range(first_index..self.accounts.len())
            }
            None => self.sample_account_index(&mut rng),
        };
        let account @ (sender, _) = share
            .contains(sender_index)
            .then(|| &self.accounts[sender_index])?;
        let args = template.args.iter().map(|(name, argument)| {
            let value = match argument {
                Argument::Account => json!(self.accounts[self.sample_account_index(&mut rng)].0),
                Argument::Range(min, max) => json!(rng.random_range(*min..=*max)),
                Argument::Pareto { min, max, shape } => {
                    let factor = (1.0 - rng.random::<f64>()).powf(-1.0 / shape);
                    json!(((*min as f64 * factor) as u64).clamp(*min, *max))
                }
                Argument::Constant(value) => value.clone(),
            };
            (name.clone(), value)
        });
        let (expiry_slot, options) = run.get_terms(due_time);
        let body = Transaction {
            sender: *sender,
            contract: template.contract,
            action: template.action,
            args: self
                .encode_args(template, &args.collect())
                .expect("`new` has encoded the largest arguments"),
            max_cpu_us: template.max_cpu_us.unwrap_or(DEFAULT_MAX_CPU_US),
            expiry_slot,
            salt: run.first_salt.wrapping_add(index),
            options,
        };
        let transaction = match self.private_keys.get(sender) {
            Some(key) => sign_transaction(&run.chain_id, body, &[key]),
            None => get_signer(account).sign_transaction(&run.chain_id, body),
        };
        Some(ScheduledTransaction {
            transaction,
            due_time,
            group: template.group,
            refusal_code: None,
            open_copy_count: 0,
        })
    }

    /// Returns the account of read `index`, or `None` if it is outside `share`.
    pub fn select_reader(&self, share: AccountShare, index: u64) -> Option<Name> {
        let mut rng = SmallRng::seed_from_u64(self.seed.wrapping_sub(index + 1));
        let account_index = self.sample_account_index(&mut rng);
        (share.contains(account_index)).then(|| self.accounts[account_index].0)
    }

    fn sample_account_index(&self, rng: &mut SmallRng) -> usize {
        (rng.sample(self.account_distribution) as usize).clamp(1, self.accounts.len()) - 1
    }

    fn create_largest_args(&self, template: &ActionTemplate) -> Value {
        let create_value = |argument: &Argument| match argument {
            Argument::Account => json!(self.accounts[self.accounts.len() - 1].0),
            Argument::Range(_, max) | Argument::Pareto { max, .. } => json!(max),
            Argument::Constant(value) => value.clone(),
        };
        template
            .args
            .iter()
            .map(|(name, argument)| (name.clone(), create_value(argument)))
            .collect()
    }

    fn encode_args(&self, template: &ActionTemplate, args: &Value) -> anyhow::Result<Vec<u8>> {
        let mut encoded = self
            .abis
            .get(&template.contract)
            .context("the contract has no ABI")?
            .encode_args(template.action.as_str(), args)?;
        encoded.resize(encoded.len() + template.padding_bytes, 0);
        Ok(encoded)
    }
}

fn get_signer((name, signer): &(Name, OnceLock<Box<DevnetSigner>>)) -> &DevnetSigner {
    signer.get_or_init(|| Box::new(DevnetSigner::new(*name)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::get_arcade_name;

    fn generate_transactions(seed: u64, first_salt: u64, count: u64) -> Vec<SignedTransaction> {
        let scheduled = generate_workload("arcade", seed, first_salt, count).into_iter();
        scheduled.map(|scheduled| scheduled.transaction).collect()
    }

    fn generate_workload(
        name: &str,
        seed: u64,
        first_salt: u64,
        count: u64,
    ) -> Vec<ScheduledTransaction> {
        let abis = [(
            get_arcade_name(),
            Abi::from_wasm(include_bytes!("../../../contracts/arcade/arcade.wasm")).unwrap(),
        )]
        .into();
        let accounts: Vec<Name> = (0..60_000)
            .map(|index| format!("player{index}").parse().unwrap())
            .collect();
        let generator = Generator::new(
            &Workload::load(name).unwrap(),
            abis,
            &accounts,
            [].into(),
            seed,
        )
        .unwrap();
        let run = RunIdentity {
            chain_id: Hash::ZERO,
            first_expiry_slot: 120,
            first_expiry_time: Instant::now(),
            incarnation: None,
            branches: Arc::default(),
            first_salt,
        };
        (0..count)
            .flat_map(|index| {
                generator.create_transaction(&run, "1/1".parse().unwrap(), index, Duration::ZERO)
            })
            .collect()
    }

    #[test]
    fn traffic_follows_the_weights_and_zipf() {
        let transactions = generate_transactions(1, 0, 10_000);
        let roll_count = transactions
            .iter()
            .filter(|transaction| transaction.action.as_str() == "roll")
            .count();
        let top_sender_count = transactions
            .iter()
            .filter(|transaction| transaction.sender.as_str() == "player0")
            .count();
        assert!((5_800..6_200).contains(&roll_count), "{roll_count}");
        // 1 / H(60,000) is 8.6%.
        assert!((760..960).contains(&top_sender_count), "{top_sender_count}");
    }

    #[test]
    fn greedy_workload_has_a_heavy_tail_and_few_abusive_accounts() {
        let scheduled = generate_workload("greedy", 1, 0, 10_000);
        let list_group = |name: &str| -> Vec<_> {
            let members = scheduled
                .iter()
                .filter(|item| item.group == name.parse().ok());
            members.map(|item| &item.transaction).collect()
        };
        let mut round_counts: Vec<_> = list_group("heavy")
            .iter()
            .map(|battle| u32::from_le_bytes(*battle.args.last_chunk().unwrap()))
            .collect();
        round_counts.sort_unstable();
        assert!((300..500).contains(&round_counts[round_counts.len() / 2]));
        assert!((4_000..=20_000).contains(round_counts.last().unwrap()));
        let abusive = list_group("abusive");
        let senders: BTreeMap<_, _> = abusive.iter().map(|item| (item.sender, ())).collect();
        assert_eq!(senders.len(), 8);
        assert!(abusive.iter().any(|item| item.args.len() == 500_000));
    }

    #[test]
    fn a_seed_repeats_the_actions_but_not_the_ids() {
        let list_actions = |transactions: &[SignedTransaction]| {
            transactions
                .iter()
                .map(|transaction| {
                    (
                        transaction.sender,
                        transaction.action,
                        transaction.args.clone(),
                    )
                })
                .collect::<Vec<_>>()
        };
        let (first, repeated) = (
            generate_transactions(1, 0, 50),
            generate_transactions(1, 1_000, 50),
        );
        assert_eq!(list_actions(&first), list_actions(&repeated));
        assert_ne!(
            list_actions(&first),
            list_actions(&generate_transactions(2, 0, 50))
        );
        assert!(
            first
                .iter()
                .zip(&repeated)
                .all(|(left, right)| left.id() != right.id())
        );
    }
}
