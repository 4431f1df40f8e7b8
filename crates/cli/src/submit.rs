//! Sending one action: simulate, sign, submit and wait for finality.

use std::path::PathBuf;

use meterchain_client::DEFAULT_LIFETIME_SLOTS;

use crate::call::Call;
use crate::options::{KeyOptions, Network, NetworkOptions};
use crate::output::Output;
use crate::preflight::replaced_state::{
    ReplacedState, attach_account_base, check_unchanged, read_replaced_state,
};
use crate::preflight::{Overrides, check_call};
use crate::prepared_transaction::PreparedTransaction;
use crate::receipt::submit_transaction;
use crate::time::FutureTime;

/// How a call is checked before it is sent.
#[derive(Default)]
pub struct Checks {
    pub overrides: Overrides,
    /// The state from which the command computed the call, if it read any.
    pub replaced_state: Option<ReplacedState>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Submission options")]
pub struct SubmitOptions {
    #[command(flatten)]
    pub network: NetworkOptions,
    #[command(flatten)]
    pub keys: KeyOptions,
    /// The largest bill to accept; giving it skips the simulation [default: from a simulation]
    #[arg(long, value_name = "N")]
    max_cpu_us: Option<u64>,
    /// Writes the transaction to FILE for `tx cosign` and `tx submit`, instead of sending it
    #[arg(long, value_name = "FILE")]
    pub prepare: Option<PathBuf>,
    /// The start of the five minutes in which the prepared transaction is valid: a delay such as
    /// 2h, or a time such as 2027-03-01T09:00:00Z [default: now]
    #[arg(long, value_name = "TIME", requires = "prepare")]
    pub valid_from: Option<FutureTime>,
}

impl SubmitOptions {
    /// Checks and sends `call`, prints the result, and fails unless it executes.
    pub async fn execute_call(
        &self,
        network: &Network,
        call: Call,
        checks: Checks,
        output: Output,
    ) -> anyhow::Result<()> {
        let call = attach_account_base(network, call).await?;
        check_call(network, &call, &checks.overrides).await?;
        let (client, chain_id) = (&network.client, network.get_chain_id().await?);
        let max_cpu_us = match self.max_cpu_us {
            Some(max_cpu_us) => max_cpu_us,
            None => call.estimate_max_cpu_us(client).await?,
        };
        if let Some(path) = &self.prepare {
            let current_slot = client.get_current_slot();
            let expiry_slot = PreparedTransaction::compute_expiry_slot(
                (self.valid_from)
                    .map_or(Ok(current_slot), |time| time.resolve_slot(current_slot))?,
            );
            let replaced_state = match checks.replaced_state {
                Some(state) => state,
                None => read_replaced_state(network, &call).await?,
            };
            let body = call.to_transaction(client, max_cpu_us, expiry_slot);
            let prepared =
                PreparedTransaction::new(chain_id, body, replaced_state, checks.overrides);
            prepared.create_file(path)?;
            return prepared.print_summary(output);
        }
        if let Some(expected) = &checks.replaced_state {
            check_unchanged(network, &call, expected).await?;
        }
        let mut keys = self.keys.load_keys(network).await?;
        keys.remove_surplus(network, call.sender).await?;
        let transaction = keys.sign_transaction(
            &chain_id,
            call.to_transaction(
                client,
                max_cpu_us,
                client.get_current_slot() + DEFAULT_LIFETIME_SLOTS,
            ),
        );
        submit_transaction(client, transaction, output).await
    }
}
