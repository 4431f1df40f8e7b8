//! Invalid and wasteful submissions beside the players' traffic, for testing overload control on a devnet.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::ensure;
use meterchain_abi::Abi;
use meterchain_client::{
    Client, DEFAULT_LIFETIME_SLOTS, ReceiptSummary, TransactionResult, TransactionStatus,
};
use meterchain_crypto::{SecretKey, derive_devnet_key, sign_transaction};
use meterchain_types::{
    AccountKey, Authorization, Hash, Name, SignedTransaction, SystemAction, Transaction,
    TransactionOptions,
};
use parking_lot::Mutex;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::generator::{DEFAULT_MAX_CPU_US, RunIdentity};
use crate::histogram::merge_fields;
use crate::targets::{Rotation, Targets};
use crate::workload::get_arcade_name;

const SENDERS_PER_KIND: usize = 64;
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);

/// A kind of bad submission.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    strum::Display,
    strum::EnumString,
    strum::VariantNames,
)]
#[serde(rename_all = "kebab-case")]
#[strum(serialize_all = "kebab-case")]
pub enum FloodKind {
    /// Correctly signed by an account without allowance.
    OverAllowance,
    /// A copy of one of a few valid transactions, which change every second.
    Duplicate,
    /// From a busy player, with a well-formed signature over another message.
    BadSignature,
    /// A valid transfer that overflows the recipient's balance and is therefore not charged.
    Overflow,
}

/// The bad traffic of a run.
#[derive(Clone, Debug)]
pub struct FloodConfig {
    /// Submissions per second, over all kinds and nodes.
    pub rate: f64,
    /// The kinds, which get equal shares.
    pub kinds: Vec<FloodKind>,
    /// The ABI of the `arcade` contract.
    pub arcade_abi: Abi,
    /// The holder of an `arcade` balance of `u64::MAX`.
    pub overflow_recipient: Name,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct FloodReport {
    pub offered_count: u64,
    /// For each kind, the counts of the immediate answers: a status, an error code or `no_response`.
    pub responses: BTreeMap<FloodKind, BTreeMap<String, u64>>,
}
merge_fields!(FloodReport {
    offered_count,
    responses
});

fn create_account_action(kind: FloodKind, name: Name, key: &SecretKey) -> SystemAction {
    SystemAction::CreateAccount {
        name,
        keys: vec![AccountKey::full(key.public_key())],
        threshold: 1,
        allowance_us: match kind {
            FloodKind::OverAllowance => 0,
            _ => u32::MAX.into(),
        },
        used_us: 0,
    }
}

struct FloodSender {
    key: SecretKey,
    template: Transaction,
    template_authorizations: Vec<Authorization>,
}

pub(crate) struct FloodGenerator(Vec<(FloodKind, Vec<FloodSender>)>);

impl FloodGenerator {
    /// Creates the senders `flood.*` as the operator, and gives each a coin of the first of `players`.
    pub async fn prepare(
        config: &FloodConfig,
        client: &Client,
        chain_id: &Hash,
        players: &[Name],
    ) -> anyhow::Result<Self> {
        let expiry_slot = client.get_current_slot() + DEFAULT_LIFETIME_SLOTS;
        let create_body = |sender, contract, action, args| Transaction {
            sender,
            contract,
            action,
            args,
            max_cpu_us: DEFAULT_MAX_CPU_US,
            expiry_slot,
            salt: rand::random(),
            options: TransactionOptions {
                incarnation: client.get_transaction_incarnation(),
                ..Default::default()
            },
        };
        let create_transfer = |sender: Name, recipient: Name| -> anyhow::Result<_> {
            let args = config
                .arcade_abi
                .encode_args("transfer", &json!({ "to": recipient, "amount": 1 }))?;
            Ok(create_body(
                sender,
                get_arcade_name(),
                "transfer".parse()?,
                args,
            ))
        };
        let (mut creations, mut transfers, mut kinds) = (Vec::new(), Vec::new(), Vec::new());
        for &kind in &config.kinds {
            let mut senders = Vec::new();
            for index in 0..SENDERS_PER_KIND {
                let name = if kind == FloodKind::BadSignature {
                    players[index % players.len()]
                } else {
                    format!("flood.{kind}.{index}").parse()?
                };
                let key = derive_devnet_key(name.as_str());
                if kind != FloodKind::BadSignature {
                    let action = create_account_action(kind, name, &key);
                    creations.push(create_body(
                        Name::OPERATOR,
                        Name::SYSTEM,
                        action.name(),
                        action.encode_args(),
                    ));
                    transfers.push(create_transfer(players[0], name)?);
                }
                let template = create_transfer(
                    name,
                    if kind == FloodKind::Overflow {
                        config.overflow_recipient
                    } else {
                        name
                    },
                )?;
                let template_authorizations = sign_transaction(chain_id, template.clone(), &[&key])
                    .authorizations()
                    .to_vec();
                senders.push(FloodSender {
                    key,
                    template,
                    template_authorizations,
                });
            }
            kinds.push((kind, senders));
        }
        execute_setup(client, chain_id, creations).await?;
        execute_setup(client, chain_id, transfers).await?;
        Ok(Self(kinds))
    }

    pub fn create_transaction(
        &self,
        run: &RunIdentity,
        index: u64,
        due_time: Duration,
    ) -> (FloodKind, SignedTransaction) {
        let (kind, senders) = &self.0[index as usize % self.0.len()];
        let sender = &senders[index as usize / self.0.len() % senders.len()];
        // Signatures are deterministic, so equal bodies give equal bytes.
        let (salt_offset, due_time) = if *kind == FloodKind::Duplicate {
            (0, Duration::from_secs(due_time.as_secs()))
        } else {
            (index, due_time)
        };
        let (expiry_slot, options) = run.get_terms(due_time);
        // The players' salts ascend from `first_salt`, so no id is shared with them.
        let body = Transaction {
            expiry_slot,
            options,
            salt: run.first_salt.wrapping_sub(salt_offset + 1),
            ..sender.template.clone()
        };
        let transaction = match kind {
            FloodKind::BadSignature => {
                SignedTransaction::new(body, sender.template_authorizations.clone())
            }
            _ => sign_transaction(&run.chain_id, body, &[&sender.key]),
        };
        (*kind, transaction)
    }
}

async fn execute_setup(
    client: &Client,
    chain_id: &Hash,
    bodies: Vec<Transaction>,
) -> anyhow::Result<()> {
    let sign = |body: Transaction| {
        let key = derive_devnet_key(body.sender.as_str());
        sign_transaction(chain_id, body, &[&key])
    };
    let transactions: Vec<_> = bodies.into_iter().map(sign).collect();
    for batch in transactions.chunks(meterchain_client::MAX_BATCH_SIZE) {
        for (transaction, result) in batch
            .iter()
            .zip(client.submit_until_final::<ReceiptSummary>(batch).await?)
        {
            let is_done = result.receipt.as_ref().is_some_and(|receipt| {
                matches!(receipt.error_code.as_deref(), None | Some("account_exists"))
            });
            ensure!(
                is_done,
                "{} by {} did not execute: {result:?}",
                transaction.action,
                transaction.sender
            );
        }
    }
    Ok(())
}

pub(crate) struct FloodSubmitter {
    pub targets: Arc<Targets>,
    pub rotation: Rotation,
    pub report: Mutex<FloodReport>,
}

impl FloodSubmitter {
    /// Sends `batch` once, without waiting for finality.
    pub async fn submit_batch(self: Arc<Self>, batch: Vec<(FloodKind, SignedTransaction)>) {
        let transactions: Vec<_> = batch.iter().map(|(_, transaction)| transaction).collect();
        let response = match self.targets.find_healthy(&self.rotation) {
            Some(target) => tokio::time::timeout(
                RESPONSE_TIMEOUT,
                target
                    .acquire_connection()
                    .submit_batch(&transactions, "receipts=none"),
            )
            .await
            .ok(),
            None => None,
        };
        let mut report = self.report.lock();
        report.offered_count += batch.len() as u64;
        for (index, (kind, _)) in batch.iter().enumerate() {
            let answer = response.as_ref().and_then(|response| {
                response.as_ref().map_or_else(
                    |error| error.code(),
                    |results| Some(describe_result(&results[index])),
                )
            });
            *report
                .responses
                .entry(*kind)
                .or_default()
                .entry(answer.unwrap_or("no_response").to_owned())
                .or_default() += 1;
        }
    }
}

fn describe_result(result: &TransactionResult<IgnoredAny>) -> &str {
    match (&result.error, result.status) {
        (Some(error), _) => &error.code,
        (None, TransactionStatus::Final) => "final",
        (None, TransactionStatus::Expired) => "expired",
        (None, _) => "pending",
    }
}
