//! Runs an unsigned transaction without storing anything.

use meterchain_metering::{FuelBand, Recorder, RecorderConfig, TimeRange, TrialLimit, Watchdog};
use meterchain_platform::Clocks;
use meterchain_types::{
    Account, Authorization, ErrorCode, Hash, Input, KeyScheme, LocalFault, Receipt, Refusal, Rules,
    SLOT_DURATION_US, SignedTransaction, SystemAction, Transaction, get_slot,
};
use meterchain_vm::LogEntry;

use crate::authorization::{check_max_cpu, check_options, compute_max_cpu_range};
use crate::execution::{
    Environment, ExecutionError, PayerWindows, TransactionOutput, compute_repayment_us,
    execute_with_allowance, find_sponsored_unpaid_us, select_unpaid_us,
};
use crate::{Chain, ChainState, MAX_ACCOUNT_KEYS};

/// The predicted result of a transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Simulation {
    /// The receipt. Its random bytes say nothing about those of a real execution.
    pub receipt: Receipt,
    /// A `max_cpu_us` at which no producer can fail this execution path for lack of CPU.
    pub suggested_max_cpu_us: u64,
    /// Problems that the outcome alone does not show.
    pub warnings: Vec<SimulationWarning>,
    /// The contracts' debug messages.
    pub logs: Vec<LogEntry>,
}

/// A problem that a simulation found.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(
    missing_docs,
    reason = "the messages document the variants and their fields"
)]
pub enum SimulationWarning {
    #[error("the action ended with {} after a draw, which lets a player cancel a loss; do fallible work before drawing", error_code.as_str())]
    FailureAfterDraw { error_code: ErrorCode },
    #[error(
        "the action used {fuel} fuel but reserved only up to {reserved_fuel}, so a tight max_cpu_us can cancel a loss; reserve more"
    )]
    ReservationOverrun { fuel: u64, reserved_fuel: u64 },
    #[error("call {index} after the draw failed with {}, which dropped its effects but not those of the action; take a player's stake before drawing, and reserve fuel for these calls", error_code.as_str())]
    DeferredCallFailed { index: u8, error_code: ErrorCode },
    #[error(
        "the suggested max_cpu_us {suggested_us} exceeds the payer's available allowance of {available_us} us"
    )]
    InsufficientAllowance {
        suggested_us: u64,
        available_us: u64,
    },
}

impl SimulationWarning {
    /// Returns the code as the HTTP API spells it.
    pub fn code(&self) -> &'static str {
        match self {
            Self::FailureAfterDraw { .. } => "failure_after_draw",
            Self::ReservationOverrun { .. } => "reservation_overrun",
            Self::DeferredCallFailed { .. } => "deferred_call_failed",
            Self::InsufficientAllowance { .. } => "insufficient_allowance",
        }
    }
}

impl TransactionOutput {
    /// Returns the ways in which this execution would let a player cancel a draw or its payments.
    pub fn find_draw_warnings(&self) -> Vec<SimulationWarning> {
        let Receipt {
            error_code,
            fuel,
            ref inputs,
            ..
        } = self.receipt;
        if !inputs.iter().any(|input| matches!(input, Input::Random(_))) {
            return Vec::new();
        }
        let failure =
            error_code.map(|error_code| SimulationWarning::FailureAfterDraw { error_code });
        let overrun = self
            .reserved_fuel
            .filter(|reserved_fuel| fuel > *reserved_fuel)
            .map(|reserved_fuel| SimulationWarning::ReservationOverrun {
                fuel,
                reserved_fuel,
            });
        let failed_calls =
            self.receipt
                .iter_failed_calls()
                .map(|call| SimulationWarning::DeferredCallFailed {
                    index: call.index,
                    error_code: call.error_code,
                });
        failure
            .into_iter()
            .chain(overrun)
            .chain(failed_calls)
            .collect()
    }

    /// Returns what covers, with a margin of 25%, the band's ceiling for the used fuel, the
    /// reservation, and the resource charge with the sender's `unpaid_us`.
    fn compute_safe_limit_us(&self, rules: &Rules, band: FuelBand, unpaid_us: u64) -> u64 {
        let add_margin = |amount: u64| amount.saturating_add(amount / 4);
        let reserved_fuel = self.reserved_fuel.unwrap_or(0);
        let reservation_us = match &rules.resources {
            Some(rules) => add_margin(
                band.compute_reservation_us(reserved_fuel, rules.discounted_reservation_fuel),
            ),
            None => band.compute_ceiling_us(add_margin(reserved_fuel)),
        };
        let owed_us = add_margin(self.receipt.resource_us.into()).saturating_add(unpaid_us);
        (band.compute_ceiling_us(add_margin(self.receipt.fuel)))
            .max(reservation_us)
            .max(owed_us)
    }
}

impl ChainState {
    /// Returns the slot of a child of this block that is built at `time_us`.
    pub fn compute_next_slot(&self, time_us: u64) -> u64 {
        // The last slot of a 64-bit clock has no block time.
        let slot = get_slot(time_us.min(u64::MAX - SLOT_DURATION_US));
        slot.max(self.header.slot).saturating_add(1)
    }
}

impl Chain {
    /// Executes `transaction` as if it were first in a child of `head` that is built at the time of
    /// `clocks`, with the throw-away `seed`. Signatures and expiry are not checked.
    ///
    /// A `max_cpu_us` of 0 selects the chain's maximum and disregards the sender's allowance.
    pub fn simulate(
        &self,
        head: &ChainState,
        transaction: &Transaction,
        clocks: Clocks,
        seed: Hash,
    ) -> Result<Result<Simulation, Refusal>, LocalFault> {
        self.simulate_until_cancelled(head, transaction, &[], clocks, seed, &|| false)
    }

    /// Like [`Self::simulate`], but ends the run as `time_exceeded` once `is_cancelled` is true.
    /// Unless `authorizations` is empty, its schemes and sizes are billed in place of a guess.
    pub fn simulate_until_cancelled(
        &self,
        head: &ChainState,
        transaction: &Transaction,
        authorizations: &[Authorization],
        clocks: Clocks,
        seed: Hash,
        is_cancelled: &dyn Fn() -> bool,
    ) -> Result<Result<Simulation, Refusal>, LocalFault> {
        let parameters = &head.epoch.parameters;
        let Some(sender) = head.get_account(&transaction.sender)? else {
            return Ok(Err(Refusal::UnknownAccount {
                account: transaction.sender,
            }));
        };
        let rules = head.epoch.get_rules()?;
        let authorizations = match authorizations {
            [] => create_placeholders(transaction, &sender),
            _ => authorizations.to_vec(),
        };
        let sign_with_limit = |max_cpu_us| {
            let transaction = Transaction {
                max_cpu_us,
                ..transaction.clone()
            };
            SignedTransaction::new(transaction, authorizations.clone())
        };
        let requested = sign_with_limit(transaction.max_cpu_us);
        let has_limit = transaction.max_cpu_us != 0;
        let (minimum_us, maximum_us) = compute_max_cpu_range(&requested, rules, parameters);
        let unlimited = sign_with_limit(maximum_us);
        let checked = if has_limit { &requested } else { &unlimited };
        let validity = check_options(transaction, rules)
            .and_then(|()| check_max_cpu(checked, rules, parameters));
        if let Err(refusal) = validity {
            return Ok(Err(refusal));
        }
        let Some(windows) = PayerWindows::read(rules, &head.state, transaction, &sender)? else {
            return head.describe_missing_offer(transaction).map(Err);
        };
        let (height, slot) = (
            head.header.height.saturating_add(1),
            head.compute_next_slot(clocks.wall.now_us()),
        );
        let time_range = TimeRange::from_slot(slot).ok_or_else(|| {
            LocalFault::Corruption(format!("slot {slot} has no 64-bit block time"))
        })?;
        let mut config = RecorderConfig::new(clocks, parameters, time_range, seed);
        config.sample_time();
        let environment = Environment {
            runner: &self.engine,
            rules,
            epoch: &head.epoch,
            history: &head.history,
            height,
            slot,
        };
        let execute = |signed: &SignedTransaction, available_us| {
            let source = Recorder::new(&config, signed.id(), signed.max_cpu_us);
            let mut watchdog = Watchdog::new(is_cancelled);
            watchdog.start_timer(&*config.get_clocks().cpu, parameters, TrialLimit::NONE);
            let result = execute_with_allowance(
                &environment,
                &head.state,
                signed,
                sender.clone(),
                available_us,
                watchdog.supervise_source(source),
            );
            match result {
                Ok(output) => Ok(output),
                Err(ExecutionError::Fault(fault)) => Err(fault),
                // No leader would include the transaction.
                Err(ExecutionError::Input(_)) => Ok(TransactionOutput {
                    receipt: Receipt {
                        error_code: Some(ErrorCode::TimeExceeded {
                            checkpoint_index: 0,
                        }),
                        fuel: watchdog.measure_cost().fuel,
                        ..Receipt::default()
                    },
                    ..TransactionOutput::default()
                }),
            }
        };
        let sponsored_unpaid_us = find_sponsored_unpaid_us(rules, &head.state, transaction)?;
        let unpaid_us = select_unpaid_us(rules, sponsored_unpaid_us, &sender);
        let margin_us = compute_recovery_margin_us(rules, transaction);
        let suggest_limit = |output: &TransactionOutput| {
            let compute_limit_us = |unpaid_us: u64| {
                let extra_us = unpaid_us.saturating_add(margin_us);
                output.compute_safe_limit_us(rules, FuelBand::new(parameters), extra_us)
            };
            let mut limit_us = compute_limit_us(unpaid_us);
            // Only a bill reduces a debt, so a limit that no window can cover would lock the account.
            if transaction.options.sponsor.is_none() && limit_us > sender.window.allowance_us {
                limit_us =
                    compute_limit_us(unpaid_us.min(compute_repayment_us(parameters, &sender)));
            }
            limit_us.clamp(minimum_us, maximum_us)
        };

        let output = if has_limit {
            execute(&requested, windows.compute_available_us(slot))?
        } else {
            execute(&unlimited, Ok(u64::MAX))?
        };
        let suggested_us = match output.receipt.error_code {
            Some(
                ErrorCode::AllowanceExceeded
                | ErrorCode::CpuExceeded { .. }
                | ErrorCode::ReservationExceeded
                | ErrorCode::ResourcesExceeded,
            ) if has_limit => suggest_limit(&execute(&unlimited, Ok(u64::MAX))?),
            _ => suggest_limit(&output),
        };
        let mut warnings = output.find_draw_warnings();
        if let Ok(available_us) = windows.compute_available_us(head.header.slot)
            && suggested_us > available_us
        {
            warnings.push(SimulationWarning::InsufficientAllowance {
                suggested_us,
                available_us,
            });
        }
        Ok(Ok(Simulation {
            receipt: output.receipt,
            suggested_max_cpu_us: suggested_us,
            warnings,
            logs: output.logs,
        }))
    }
}

/// Returns the charge for the most keys that a thief can add before a recovery removes them.
fn compute_recovery_margin_us(rules: &Rules, transaction: &Transaction) -> u64 {
    let is_recovery = transaction.can_remove_keys()
        && SystemAction::decode_under(rules, &transaction.action, &transaction.args)
            .is_ok_and(|action| action.is_recovery(transaction.sender));
    let price_ns = (rules.resources.as_ref())
        .filter(|_| is_recovery && rules.has_key_index)
        .map_or(0, |resources| resources.cold_keys.excess_ns);
    let key_count = MAX_ACCOUNT_KEYS.try_into().unwrap_or(u64::MAX);
    price_ns.saturating_mul(key_count).div_ceil(1_000)
}

/// Returns authorizations with the size and the price that those of `sender` will have. It assumes
/// passkeys only if no other key can sign `transaction`.
fn create_placeholders(transaction: &Transaction, sender: &Account) -> Vec<Authorization> {
    let needs_passkey = (sender.keys.iter())
        .filter(|key| {
            (key.get_calls()).is_none_or(|calls| calls.find_excluded_call(transaction).is_none())
        })
        .all(|key| key.public_key.is_passkey());
    let scheme = match needs_passkey {
        true => KeyScheme::PasskeyEven,
        false => KeyScheme::Ed25519,
    };
    vec![Authorization::create_placeholder(scheme); sender.threshold.into()]
}
