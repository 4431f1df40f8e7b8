//! An action with its sender and arguments, before it has a limit and a signature.

use anyhow::{Context, bail};
use meterchain_client::{Client, Simulation, encode_transaction};
use meterchain_types::{
    Authorization, KeyScheme, LeadingCall, Name, SignedTransaction, SystemAction, Transaction,
    TransactionOptions,
};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::receipt::{describe_error, list_call_names};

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
    pub async fn estimate_max_cpu_us(&self, client: &Client) -> anyhow::Result<u64> {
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
