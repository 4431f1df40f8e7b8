//! Sending one action: simulate, sign, submit and wait for finality.

use std::path::PathBuf;

use anyhow::{Context, bail};
use meterchain_client::{Client, DEFAULT_LIFETIME_SLOTS, Simulation, encode_transaction};
use meterchain_types::{
    Authorization, KeyScheme, LeadingCall, Name, SignedTransaction, SystemAction, Transaction,
    TransactionOptions,
};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::options::{KeyOptions, Network, NetworkOptions};
use crate::output::Output;
use crate::preflight::replaced_state::{
    ReplacedState, attach_account_base, check_unchanged, read_replaced_state,
};
use crate::preflight::{Overrides, check_call};
use crate::prepared_transaction::PreparedTransaction;
use crate::receipt::{describe_error, list_call_names, submit_transaction};
use crate::time::FutureTime;

/// An action with encoded arguments.
#[derive(Clone)]
pub struct Call {
    pub sender: Name,
    pub contract: Name,
    pub action: Name,
    pub args: Vec<u8>,
    pub options: TransactionOptions,
}

impl Call {
    pub fn system(sender: Name, action: &SystemAction) -> Self {
        Self {
            sender,
            contract: Name::SYSTEM,
            action: action.name(),
            args: action.encode_args(),
            options: TransactionOptions::default(),
        }
    }

    /// Fails unless `calls` can form one transaction on the chain of `client`.
    pub fn from_calls(
        sender: Name,
        sponsor: Option<Name>,
        mut calls: Vec<LeadingCall>,
        client: &Client,
    ) -> anyhow::Result<Self> {
        let last = calls.pop().context("expected a call")?;
        let call = Self {
            sender,
            contract: last.contract,
            action: last.action,
            args: last.args,
            options: TransactionOptions {
                draw: None,
                sponsor,
                abi_fingerprint: last.abi_fingerprint,
                incarnation: None,
                leading_calls: calls.into(),
            },
        };
        if !call.options.leading_calls.is_empty() {
            (call.to_transaction(client, 0, 0).check_calls()).map_err(anyhow::Error::msg)?;
        }
        Ok(call)
    }

    pub fn from_transaction(transaction: &Transaction) -> Self {
        Self {
            sender: transaction.sender,
            contract: transaction.contract,
            action: transaction.action,
            args: transaction.args.clone(),
            options: transaction.options.clone(),
        }
    }

    pub fn decode_system_action(&self) -> Option<SystemAction> {
        (self.contract == Name::SYSTEM)
            .then(|| SystemAction::decode(&self.action, &self.args).ok())?
    }

    /// Returns the transaction with a fresh salt, for the incarnation that `client` has last seen.
    pub fn to_transaction(
        &self,
        client: &Client,
        max_cpu_us: u64,
        expiry_slot: u64,
    ) -> Transaction {
        let Self {
            sender,
            contract,
            action,
            ..
        } = *self;
        Transaction {
            sender,
            contract,
            action,
            args: self.args.clone(),
            max_cpu_us,
            expiry_slot,
            salt: rand::random(),
            options: TransactionOptions {
                incarnation: client.get_transaction_incarnation(),
                ..self.options.clone()
            },
        }
    }

    pub async fn simulate<T: DeserializeOwned>(&self, client: &Client) -> anyhow::Result<T> {
        // A `max_cpu_us` of 0 selects the chain's maximum, and a simulation checks no signature.
        let placeholder = Authorization::create_placeholder(KeyScheme::Ed25519);
        let transaction =
            SignedTransaction::new(self.to_transaction(client, 0, 0), vec![placeholder]);
        Ok(client
            .simulate_transaction(&json!({ "transaction": encode_transaction(&transaction) }))
            .await?)
    }

    /// Returns the suggested `max_cpu_us`, or fails if the action does not execute in a simulation.
    async fn estimate_max_cpu_us(&self, client: &Client) -> anyhow::Result<u64> {
        let response: Value = self.simulate(client).await?;
        match describe_error(&response) {
            Some(error) => bail!(
                "{} by {} fails in a simulation with {error}; nothing was sent",
                list_call_names(&response).join(" + "),
                self.sender
            ),
            None => Ok(Simulation::deserialize(&response)?.suggested_max_cpu_us),
        }
    }
}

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
    valid_from: Option<FutureTime>,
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
