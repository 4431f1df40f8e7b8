//! Runs an unsigned transaction without storing anything.

use meterchain_metering::window::compute_usage;
use meterchain_metering::{FuelBand, Recorder, RecorderConfig, TimeRange};
use meterchain_platform::Clocks;
use meterchain_types::{
    Account, Authorization, ErrorCode, Hash, Input, LocalFault, Parameters, PublicKey, Receipt,
    Refusal, Signature, SignedTransaction, Transaction, Version,
};

use crate::authorization::check_max_cpu;
use crate::execution::{Environment, TransactionOutput, execute_transaction};
use crate::{Chain, ChainState};

/// The predicted result of a transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Simulation {
    /// The receipt. Its random bytes say nothing about those of a real execution.
    pub receipt: Receipt,
    /// A `max_cpu_us` at which no producer can fail this execution path for lack of CPU.
    pub suggested_max_cpu_us: u64,
    /// Problems that the outcome alone does not show.
    pub warnings: Vec<SimulationWarning>,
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
    #[error(
        "the suggested max_cpu_us {suggested_us} exceeds the sender's available allowance of {available_us} us"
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
            Self::InsufficientAllowance { .. } => "insufficient_allowance",
        }
    }
}

impl TransactionOutput {
    /// Returns the ways in which this execution would let a player cancel a draw.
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
        failure.into_iter().chain(overrun).collect()
    }

    /// Returns the band's ceiling for the used or reserved fuel plus 25%, within the valid range.
    pub fn suggest_max_cpu_us(&self, parameters: &Parameters) -> u64 {
        let fuel = self.receipt.fuel.max(self.reserved_fuel.unwrap_or(0));
        let ceiling_us =
            FuelBand::new(parameters).compute_ceiling_us(fuel.saturating_add(fuel / 4));
        ceiling_us.clamp(
            parameters.min_transaction_cpu_us,
            parameters.max_transaction_cpu_us,
        )
    }
}

impl Chain {
    /// Executes `transaction` as if it were first in the next slot's block, with the throw-away
    /// `seed`. Signatures and expiry are not checked.
    ///
    /// A `max_cpu_us` of 0 selects the chain's maximum and disregards the sender's allowance.
    pub fn simulate(
        &self,
        head: &ChainState,
        transaction: &Transaction,
        clocks: Clocks,
        seed: Hash,
    ) -> Result<Result<Simulation, Refusal>, LocalFault> {
        let parameters = &head.epoch.parameters;
        let Some(sender) = head.get_account(&transaction.sender)? else {
            return Ok(Err(Refusal::UnknownAccount {
                account: transaction.sender,
            }));
        };
        let requested_us = Some(transaction.max_cpu_us).filter(|max_cpu_us| *max_cpu_us != 0);
        if let Some(Err(refusal)) =
            requested_us.map(|max_cpu_us| check_max_cpu(max_cpu_us, parameters))
        {
            return Ok(Err(refusal));
        }
        let (height, slot) = (
            head.header.height.saturating_add(1),
            head.header.slot.saturating_add(1),
        );
        let time_range = TimeRange::from_slot(slot).ok_or_else(|| {
            LocalFault::Corruption(format!("slot {slot} has no 64-bit block time"))
        })?;
        let config = RecorderConfig::new(clocks, parameters, time_range, seed);
        let environment = Environment {
            runner: &self.engine,
            rules: head.epoch.get_rules()?,
            epoch: &head.epoch,
            history: &head.history,
            height,
            slot,
        };
        let execute = |limit_us: Option<u64>| {
            let mut sender = sender.clone();
            if limit_us.is_none() {
                sender.window.allowance_us = u64::MAX;
            }
            let max_cpu_us = limit_us.unwrap_or(parameters.max_transaction_cpu_us);
            let signed = attach_placeholder_signatures(
                Transaction {
                    max_cpu_us,
                    ..transaction.clone()
                },
                &sender,
            );
            execute_transaction(
                &environment,
                &head.state,
                &signed,
                sender,
                Recorder::new(&config, signed.id(), max_cpu_us),
            )
        };

        let output = execute(requested_us)?;
        let suggested_us = match output.receipt.error_code {
            Some(
                ErrorCode::AllowanceExceeded
                | ErrorCode::CpuExceeded { .. }
                | ErrorCode::ReservationExceeded,
            ) if requested_us.is_some() => execute(None)?.suggest_max_cpu_us(parameters),
            _ => output.suggest_max_cpu_us(parameters),
        };
        let mut warnings = output.find_draw_warnings();
        if let Ok(usage) = compute_usage(&sender.window, head.header.slot)
            && suggested_us > usage.available_us
        {
            warnings.push(SimulationWarning::InsufficientAllowance {
                suggested_us,
                available_us: usage.available_us,
            });
        }
        Ok(Ok(Simulation {
            receipt: output.receipt,
            suggested_max_cpu_us: suggested_us,
            warnings,
        }))
    }
}

/// Gives `transaction` the size, and so the fuel, that it has once `sender` signs it.
fn attach_placeholder_signatures(transaction: Transaction, sender: &Account) -> SignedTransaction {
    let placeholder = Authorization {
        scheme: Version,
        public_key: PublicKey::ZERO,
        signature: Signature::ZERO,
    };
    SignedTransaction::new(transaction, vec![placeholder; sender.threshold.into()])
}
