//! The real time that each sender and each action has recently taken from this node.

use std::hash::{DefaultHasher, Hash, Hasher};

use ahash::HashMap;
use meterchain_types::{Name, SignedTransaction, Transaction, TransactionId};

use super::lane::{Lane, MAX_LIGHT_COST_NS};

/// Cheaper runs open no sender account, which keeps the table small. Their sum counts only within
/// the leader's own block.
pub const MIN_RECORDED_NS: u64 = 250_000;
/// A sender with this much in overruns is expected to overrun again.
const SUSPECT_OVERRUN_NS: u64 = 20_000_000;
/// A sender with this much lost time gets no heavy run.
const SUSPENSION_NS: u64 = 1_000_000_000;
/// An action counts as having had one more call of this cost, so trust takes volume.
const PRIOR_NS: f64 = 32e6;
/// One sender adds at most about this much to the account of an action.
const MAX_CONTRIBUTION_NS: u64 = 16_000_000;
/// An action is suspect only because of this many senders.
const MIN_OFFENDER_COUNT: f64 = 2.5;
/// A run that costs this much makes a block late, unless it starts early in the slot.
pub(crate) const SLOW_RUN_NS: u64 = 100_000_000;
/// The recent use of an action, by several senders, from which its runs are expected not to be slow.
const MIN_TRUSTED_NS: f64 = 4.0 * MAX_CONTRIBUTION_NS as f64;
/// After a slow run, trust takes this many times the use of its action. Whoever abuses trust must
/// thus pay that much more for the next late block, or wait for two half-lives.
const DISTRUST_FACTOR: f64 = 4.0;
/// OverrunPenalty must not make a transaction expire. One with fewer slots left is trusted, once
/// [`COOLDOWN_DECAY_COUNT`] decays have followed the last slow run, which takes 17 to 24 blocks.
const URGENT_SLOT_COUNT: u64 = 32;
const COOLDOWN_DECAY_COUNT: u8 = 3;
const MAX_ACCOUNT_COUNT: usize = 65_536;
/// Every this many blocks, all accounts lose an eighth, which halves them in 21 s.
pub(super) const DECAY_PERIOD: u64 = 8;
const DECAY_DIVISOR: u64 = 8;

/// A contract, one of its actions, and a hash of the calls that precede it. Without that, a slow
/// leading call would count against every player of the action.
pub(crate) type ActionKey = (Name, Name, Option<u64>);

pub(crate) fn get_action_key(transaction: &Transaction) -> ActionKey {
    let leading_calls = &transaction.options.leading_calls;
    let hash = (!leading_calls.is_empty()).then(|| {
        let mut hasher = DefaultHasher::new();
        (leading_calls.iter()).for_each(|call| (call.contract, call.action).hash(&mut hasher));
        hasher.finish()
    });
    (transaction.contract, transaction.action, hash)
}

/// Time that one transaction has caused.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Charge {
    pub cost_ns: u64,
    /// Whether the run was heavy and nobody pays for it.
    pub is_lost: bool,
    /// Whether the run was too slow for any block, which native code can remedy.
    pub is_too_slow: bool,
    /// Whether the run was abandoned within a limit that kept its block on time.
    pub is_trial: bool,
    /// The time after its draw, unless the debts of stalls ration that.
    pub planned_draw_ns: u64,
    /// Whether it has a bill.
    pub is_paid: bool,
}

/// Which runs of a transaction are expected to cost less than [`SLOW_RUN_NS`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Trust {
    #[default]
    None,
    /// Those that reach their draw in time.
    Draws,
    All,
}

/// The effect of recent slow runs.
#[derive(Default)]
struct OverrunPenalty {
    /// The use that an action needs to be trusted.
    required_ns: f64,
    /// The decays until an urgent transaction is trusted.
    cooldown_count: u8,
}

#[derive(Clone, Copy, Default)]
struct SenderAccount {
    used_ns: u64,
    /// The part of `used_ns` that went to overruns.
    overrun_ns: u64,
    /// The time that all producers together are estimated to have lost.
    lost_ns: u64,
    /// The transaction of the latest lost run.
    lost_id: Option<TransactionId>,
    /// Whether it has been too slow only once. It then gets a second run, which can use native
    /// code, even if the first has suspended the sender.
    has_retry: bool,
}

/// The calls of senders that had used little before, so that no single sender defines it.
#[derive(Clone, Copy, Default)]
struct ActionAccount {
    call_count: f64,
    paid_count: f64,
    used_ns: f64,
    lost_ns: f64,
    /// The senders whose first overrun was a call of this action.
    offender_count: f64,
}

/// How far the accounts justify a light run of a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum CostClass {
    /// Its action has had many cheap calls, and its sender is not suspect.
    Proven,
    /// Little is known.
    Unproven,
    /// Its sender, or several senders of its action, have overrun.
    Suspect,
}

/// What the accounts say about one transaction.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Forecast {
    pub standing: CostClass,
    pub is_suspended: bool,
    /// The sender's use in about one [`DECAY_PERIOD`].
    pub sender_used_ns: u64,
    /// The expected cost of a light run.
    pub light_cost_ns: u64,
    /// The time lost to the action, if several senders caused it.
    pub action_lost_ns: u64,
}

#[derive(Default)]
pub(crate) struct Accounts {
    senders: HashMap<Name, SenderAccount>,
    actions: HashMap<ActionKey, ActionAccount>,
    /// That of all slow runs, and that of those which were slow after their draw.
    distrusts: [OverrunPenalty; 2],
}

/// Returns the account of `key`, unless it is new and the table is full.
fn open_account<K: Eq + Hash, V: Default>(accounts: &mut HashMap<K, V>, key: K) -> Option<&mut V> {
    (accounts.len() < MAX_ACCOUNT_COUNT || accounts.contains_key(&key))
        .then(|| accounts.entry(key).or_default())
}

impl Accounts {
    /// Books one run. Only its leader sees a lost one, which each of `producer_count` leaders repeats.
    pub fn record_run(
        &mut self,
        transaction: &SignedTransaction,
        charge: Charge,
        producer_count: u64,
    ) {
        let Charge {
            cost_ns,
            is_lost,
            is_too_slow,
            is_trial,
            planned_draw_ns,
            is_paid,
        } = charge;
        let sender = self.get_sender(&transaction.sender);
        let is_overrun = cost_ns >= MAX_LIGHT_COST_NS;
        // Size is known before a run, and any sender can pad any action.
        if sender.used_ns < MAX_CONTRIBUTION_NS
            && Lane::classify_size(transaction) == Lane::Light
            && let Some(action) = open_account(&mut self.actions, get_action_key(transaction))
        {
            let contribution_ns = cost_ns.min(MAX_CONTRIBUTION_NS) as f64;
            action.call_count += 1.0;
            action.paid_count += f64::from(is_paid);
            action.used_ns += contribution_ns;
            action.lost_ns += if is_lost { contribution_ns } else { 0.0 };
            action.offender_count += f64::from(is_overrun && sender.overrun_ns == 0);
        }
        if cost_ns >= SLOW_RUN_NS && !is_trial {
            let used_ns = self.get_action(transaction).used_ns + MIN_TRUSTED_NS;
            for distrust in &mut self.distrusts[..=usize::from(planned_draw_ns >= SLOW_RUN_NS)] {
                distrust.required_ns = distrust.required_ns.max(DISTRUST_FACTOR * used_ns);
                distrust.cooldown_count = COOLDOWN_DECAY_COUNT;
            }
        }
        // The sender of a settlement has not chosen its cost.
        if cost_ns >= MIN_RECORDED_NS
            && !transaction.is_settlement()
            && let Some(sender) = open_account(&mut self.senders, transaction.sender)
        {
            if is_lost {
                let id = Some(transaction.id());
                sender.has_retry = is_too_slow && sender.lost_id != id;
                sender.lost_id = id;
            }
            sender.used_ns += cost_ns;
            sender.overrun_ns += if is_overrun { cost_ns } else { 0 };
            sender.lost_ns += if is_lost { cost_ns * producer_count } else { 0 };
        }
    }

    /// Books time for which the disk worked for `sender` in the background.
    pub fn record_disk_time(&mut self, sender: Name, disk_ns: u64) {
        if let Some(sender) = open_account(&mut self.senders, sender) {
            sender.used_ns += disk_ns;
        }
    }

    fn get_sender(&self, sender: &Name) -> SenderAccount {
        self.senders.get(sender).copied().unwrap_or_default()
    }

    fn get_action(&self, transaction: &Transaction) -> ActionAccount {
        let action = self.actions.get(&get_action_key(transaction));
        action.copied().unwrap_or_default()
    }

    /// Returns the trust in `transaction`, which expires in `remaining_slots`. With `is_late_turn`,
    /// only recent slow runs count against it.
    pub fn get_trust(
        &self,
        transaction: &Transaction,
        is_late_turn: bool,
        remaining_slots: u64,
    ) -> Trust {
        let used_ns =
            self.get_action(transaction).used_ns + MIN_TRUSTED_NS * f64::from(is_late_turn);
        let is_urgent = is_late_turn && remaining_slots <= URGENT_SLOT_COUNT;
        let is_trusted = |distrust: &OverrunPenalty| {
            used_ns >= distrust.required_ns.max(MIN_TRUSTED_NS)
                || is_urgent && distrust.cooldown_count == 0
        };
        match self.distrusts.each_ref().map(is_trusted) {
            [true, _] => Trust::All,
            [_, true] => Trust::Draws,
            _ => Trust::None,
        }
    }

    /// Returns whether rejections of `sender_count` senders in one block outweigh the recent paid
    /// calls of the action of `transaction`.
    pub fn is_mostly_rejected(&self, transaction: &Transaction, sender_count: usize) -> bool {
        sender_count as f64 >= MIN_OFFENDER_COUNT + self.get_action(transaction).paid_count
    }

    pub fn get_sender_used_ns(&self, sender: &Name) -> u64 {
        self.get_sender(sender).used_ns / DECAY_DIVISOR
    }

    pub fn get_forecast(&self, transaction: &SignedTransaction) -> Forecast {
        let sender = self.get_sender(&transaction.sender);
        let action = self.get_action(transaction);
        let mean_ns = ((action.used_ns + PRIOR_NS) / (action.call_count + 1.0)) as u64;
        let has_offenders = action.offender_count >= MIN_OFFENDER_COUNT;
        let is_suspect = sender.overrun_ns >= SUSPECT_OVERRUN_NS
            || has_offenders && action.used_ns > action.call_count * MAX_LIGHT_COST_NS as f64;
        Forecast {
            standing: match is_suspect {
                true => CostClass::Suspect,
                false if mean_ns > MAX_LIGHT_COST_NS / 2 => CostClass::Unproven,
                false => CostClass::Proven,
            },
            is_suspended: sender.lost_ns >= SUSPENSION_NS
                && !(sender.has_retry && sender.lost_id == Some(transaction.id())),
            sender_used_ns: sender.used_ns / DECAY_DIVISOR,
            // With the prior, this would rank actions of little volume by their number of calls.
            light_cost_ns: match action.call_count > 0.0 {
                true => ((action.used_ns / action.call_count) as u64).min(MAX_LIGHT_COST_NS),
                false => MAX_LIGHT_COST_NS,
            },
            action_lost_ns: if has_offenders {
                action.lost_ns as u64
            } else {
                0
            },
        }
    }

    pub fn apply_decay(&mut self) {
        for distrust in &mut self.distrusts {
            distrust.required_ns -= distrust.required_ns / DECAY_DIVISOR as f64;
            distrust.cooldown_count = distrust.cooldown_count.saturating_sub(1);
        }
        self.senders.retain(|_, sender| {
            for time_ns in [
                &mut sender.used_ns,
                &mut sender.overrun_ns,
                &mut sender.lost_ns,
            ] {
                *time_ns -= time_ns.div_ceil(DECAY_DIVISOR);
            }
            sender.used_ns >= MIN_RECORDED_NS
        });
        self.actions.retain(|_, action| {
            let ActionAccount {
                call_count,
                paid_count,
                used_ns,
                lost_ns,
                offender_count,
            } = action;
            for value in [call_count, paid_count, used_ns, lost_ns, offender_count] {
                *value -= *value / DECAY_DIVISOR as f64;
            }
            action.call_count >= 0.5
        });
    }
}

#[cfg(test)]
mod tests {
    use meterchain_chain::{ReplayObserver, RunCost};
    use meterchain_testkit::{LossReaction, TestChain, add_lottery_contract, parse_name};
    use meterchain_types::{BlockEntry, Outcome};

    use super::*;
    use crate::cost::CostLedger;

    #[test]
    fn settlements_count_against_no_sender() {
        let mut chain = TestChain::with_genesis(|genesis| add_lottery_contract(genesis, "lottery"));
        chain
            .append_block(&[(); 32].map(|()| chain.sign_commit("player0", LossReaction::Overflow)));
        let block = chain.append_settling_block(&[]);
        let is_rejected = |entry: &BlockEntry| entry.receipt.outcome() == Outcome::Rejected;
        assert!(block.entries.iter().any(is_rejected));
        let ledger = CostLedger::new(&chain.head.epoch);
        let cost = RunCost {
            elapsed_ns: 10_000_000,
            ..RunCost::default()
        };
        ledger.record_runs(&block.entries, &vec![cost; block.entries.len()]);
        ledger.apply_final(&block, &chain.head);
        let costs = ledger.read_costs();
        assert!(!costs.has_rejections());
        assert_eq!(costs.get_sender_used_ns(&parse_name("player0")), 0);
    }

    #[test]
    fn suspended_sender_gets_one_retry_of_a_transaction_that_was_too_slow() {
        let (chain, mut accounts) = (TestChain::default(), Accounts::default());
        let [slow, other] = [(); 2].map(|()| chain.sign_roll("player0"));
        let charge = Charge {
            cost_ns: 250_000_000,
            is_lost: true,
            is_too_slow: true,
            ..Charge::default()
        };
        for expected_suspension in [false, true, true] {
            accounts.record_run(&slow, charge, 21);
            assert_eq!(
                accounts.get_forecast(&slow).is_suspended,
                expected_suspension
            );
            assert!(accounts.get_forecast(&other).is_suspended);
        }
    }
}
