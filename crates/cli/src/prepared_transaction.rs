//! A transaction file that several key holders sign one by one, offline.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use meterchain_crypto::{SecretKey, verify_signature};
use meterchain_types::{
    AbiFingerprint, AccountKey, Authorization, Hash, LeadingCall, MAX_LIFETIME_SLOTS, Name,
    PublicKey, SLOT_DURATION_US, Signature, SignedTransaction, SystemAction, SystemRequest,
    Transaction, TransactionOptions, Version,
};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::call::Call;
use crate::contract::activation::{finish_deployment, is_recent_deployment};
use crate::files::{create_new_file, read_json_file};
use crate::options::Network;
use crate::output::Output;
use crate::preflight::replaced_state::{ReplacedState, check_unchanged};
use crate::preflight::{Change, Overrides, check_call};
use crate::receipt::submit_transaction;
use crate::time::format_slot_time;

/// The longest lifetime, less a margin for the nodes' final slot lagging behind the clock.
const VALIDITY_SLOTS: u64 = MAX_LIFETIME_SLOTS - 10;

/// The JSON form. A system action is stored only in readable form, so what is read is what is signed.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Document {
    version: Version<1>,
    chain_id: Hash,
    sender: Name,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    leading_calls: Vec<CallDocument>,
    contract: Name,
    action: Name,
    #[serde(skip_serializing_if = "Option::is_none")]
    args: Option<Value>,
    #[serde(skip_serializing_if = "Option::is_none")]
    args_hex: Option<String>,
    max_cpu_us: u64,
    expiry_slot: u64,
    #[serde(with = "meterchain_types::decimal")]
    salt: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    sponsor: Option<Name>,
    #[serde(skip_serializing_if = "Option::is_none")]
    abi_fingerprint: Option<AbiFingerprint>,
    #[serde(skip_serializing_if = "Option::is_none")]
    incarnation: Option<u32>,
    #[serde(default)]
    replaced_state: ReplacedState,
    /// Applies only to an epoch.
    #[serde(default)]
    is_forced: bool,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    allowed_changes: Vec<Change>,
    signatures: BTreeMap<PublicKey, Signature>,
}

#[derive(Serialize, Deserialize)]
struct CallDocument(#[serde(with = "CallFields")] LeadingCall);

#[derive(Serialize, Deserialize)]
#[serde(remote = "LeadingCall", deny_unknown_fields)]
struct CallFields {
    contract: Name,
    action: Name,
    #[serde(rename = "args_hex", with = "hex")]
    args: Vec<u8>,
    abi_fingerprint: Option<AbiFingerprint>,
}

/// A transaction with the valid signatures collected so far.
pub struct PreparedTransaction {
    chain_id: Hash,
    body: Transaction,
    /// What the transaction overwrites, as it was at the preparation.
    replaced_state: ReplacedState,
    /// Those of the command that prepared it.
    overrides: Overrides,
    signatures: BTreeMap<PublicKey, Signature>,
}

impl PreparedTransaction {
    pub fn new(
        chain_id: Hash,
        body: Transaction,
        replaced_state: ReplacedState,
        overrides: Overrides,
    ) -> Self {
        Self {
            chain_id,
            body,
            replaced_state,
            overrides,
            signatures: BTreeMap::new(),
        }
    }

    pub fn compute_expiry_slot(first_valid_slot: u64) -> u64 {
        first_valid_slot + VALIDITY_SLOTS
    }

    fn get_first_valid_slot(&self) -> u64 {
        self.body.expiry_slot.saturating_sub(VALIDITY_SLOTS)
    }

    pub fn load(path: &Path) -> anyhow::Result<Self> {
        Self::from_document(read_json_file(path, "transaction file")?)
            .with_context(|| format!("invalid transaction file {}", path.display()))
    }

    /// Loads copies of one transaction and joins their signatures.
    pub fn load_copies(paths: &[PathBuf]) -> anyhow::Result<Self> {
        let (first_path, other_paths) =
            paths.split_first().context("expected a transaction file")?;
        let mut merged = Self::load(first_path)?;
        for path in other_paths {
            let copy = Self::load(path)?;
            ensure!(
                (copy.chain_id, &copy.body, &copy.replaced_state)
                    == (merged.chain_id, &merged.body, &merged.replaced_state),
                "{} and {} hold different transactions",
                first_path.display(),
                path.display()
            );
            merged.signatures.extend(copy.signatures);
        }
        Ok(merged)
    }

    pub fn create_file(&self, path: &Path) -> anyhow::Result<()> {
        create_new_file(path, &serde_json::to_string_pretty(&self.to_document())?)
    }

    /// Replaces `path` atomically, so that a failure loses no signature.
    pub fn replace_file(&self, path: &Path) -> anyhow::Result<()> {
        let temporary_path = path.with_added_extension(format!("{}.tmp", std::process::id()));
        self.create_file(&temporary_path)?;
        std::fs::rename(temporary_path, path)
            .with_context(|| format!("cannot replace {}", path.display()))
    }

    pub fn add_signature(&mut self, key: &SecretKey) {
        self.signatures.insert(
            key.public_key(),
            key.sign(&self.body.compute_signing_message(&self.chain_id)),
        );
    }

    pub fn print_summary(&self, output: Output) -> anyhow::Result<()> {
        let (document, id) = (self.to_document(), self.body.compute_id());
        let [valid_from, valid_until] =
            [self.get_first_valid_slot(), self.body.expiry_slot].map(format_slot_time);
        let Document {
            chain_id,
            sender,
            contract,
            action,
            ..
        } = document;
        let args = document.args.clone().unwrap_or(json!(document.args_hex));
        let leading_calls: String = (self.body.options.leading_calls.iter())
            .map(|call| {
                format!(
                    "{}.{} with \"{}\", then ",
                    call.contract,
                    call.action,
                    hex::encode(&call.args)
                )
            })
            .collect();
        let signers: String = self
            .signatures
            .keys()
            .map(|public_key| format!("\n  {public_key}"))
            .collect();
        let expected_state: String = (self.replaced_state.iter())
            .map(|(name, value)| format!("\nprovided that {name} is still {value}"))
            .collect();
        output.print_result(
            &json!({ "id": id, "valid_from": valid_from, "valid_until": valid_until, "transaction": document }),
            format_args!("transaction {id}\non chain {chain_id}\nvalid from {valid_from} until {valid_until}\n{sender} calls {leading_calls}{contract}.{action} with {args:#}{expected_state}\nsignatures: {}{signers}", self.signatures.len()),
        )
    }

    /// Waits until the transaction is valid, checks it against the chain's state then, and sends it.
    pub async fn submit(
        mut self,
        network: &Network,
        overrides: Overrides,
        output: Output,
    ) -> anyhow::Result<()> {
        self.overrides.is_epoch_forced |= overrides.is_epoch_forced;
        (self.overrides.allowed_changes).extend(overrides.allowed_changes);
        let client = &network.client;
        let chain_id = network.get_chain_id().await?;
        ensure!(
            chain_id == self.chain_id,
            "the transaction is for chain {}, but the nodes run chain {chain_id}",
            self.chain_id
        );
        let first_valid_slot = self.get_first_valid_slot();
        if client.get_current_slot() < first_valid_slot {
            self.check_against_chain(network).await?;
            tracing::info!(
                "waiting until the transaction becomes valid at {}",
                format_slot_time(first_valid_slot)
            );
        }
        while client.get_current_slot() < first_valid_slot {
            tokio::time::sleep(Duration::from_micros(SLOT_DURATION_US)).await;
        }
        let verdict = self.check_against_chain(network).await;
        // Its own execution changes what is checked. Sending it again then only reports its receipt.
        // A deployment that was rolled back passes the checks, but is never active again.
        let call = Call::from_transaction(&self.body);
        let is_deployment = matches!(
            call.decode_system_action(),
            Some(SystemAction::Deploy { .. })
        );
        let path = format!("/v1/transactions/{}", self.body.compute_id());
        // If the lookup fails, every check applies.
        let is_repeated = (verdict.is_err() || is_deployment)
            && (client.get_json::<Value>(&path).await)
                .is_ok_and(|result| result["status"] == "final");
        if !is_repeated {
            verdict?;
        }
        let authorizations = self
            .signatures
            .into_iter()
            .map(|(public_key, signature)| Authorization::from_ed25519(public_key, signature));
        submit_transaction(
            client,
            SignedTransaction::new(self.body, authorizations.collect()),
            output,
        )
        .await?;
        if is_repeated && !is_recent_deployment(client, &call).await? {
            return Ok(());
        }
        finish_deployment(network, &call, &self.overrides, None).await
    }

    /// Drops the signatures of keys that the sender does not have, if enough remain.
    async fn check_against_chain(&mut self, network: &Network) -> anyhow::Result<()> {
        let call = Call::from_transaction(&self.body);
        // The comparison is repeated, because `check_call` can take many seconds.
        check_unchanged(network, &call, &self.replaced_state).await?;
        let (sender, account) = (call.sender, network.get_account(call.sender).await?);
        let mut signatures = self.signatures.clone();
        signatures.retain(|public_key, _| {
            let is_listed = account.keys.contains(&AccountKey::full(*public_key));
            if !is_listed {
                tracing::warn!(
                    "omitting the signature of {public_key}, which is not a full key of {sender}"
                );
            }
            is_listed
        });
        ensure!(
            signatures.len() >= account.threshold.into(),
            "the transaction has {} of the {} signatures that {sender} requires",
            signatures.len(),
            account.threshold
        );
        check_call(network, &call, &self.overrides).await?;
        check_unchanged(network, &call, &self.replaced_state).await?;
        // The simulated `max_cpu_us` covers the bytes of only this many.
        self.signatures = signatures
            .into_iter()
            .take(account.threshold.into())
            .collect();
        Ok(())
    }

    fn to_document(&self) -> Document {
        let Transaction {
            sender,
            contract,
            action,
            max_cpu_us,
            expiry_slot,
            salt,
            ..
        } = self.body;
        let args = SystemRequest::decode(&action, &self.body.args)
            .ok()
            .filter(|_| contract == Name::SYSTEM)
            .map(|action| action.to_json());
        let args_hex = args.is_none().then(|| hex::encode(&self.body.args));
        Document {
            version: Version,
            chain_id: self.chain_id,
            sender,
            leading_calls: self
                .body
                .options
                .leading_calls
                .iter()
                .cloned()
                .map(CallDocument)
                .collect(),
            contract,
            action,
            args,
            args_hex,
            max_cpu_us,
            expiry_slot,
            salt,
            sponsor: self.body.options.sponsor,
            abi_fingerprint: self.body.options.abi_fingerprint,
            incarnation: self.body.options.incarnation,
            replaced_state: self.replaced_state.clone(),
            is_forced: self.overrides.is_epoch_forced,
            allowed_changes: self.overrides.allowed_changes.clone(),
            signatures: self.signatures.clone(),
        }
    }

    fn from_document(document: Document) -> anyhow::Result<Self> {
        let Document {
            chain_id,
            sender,
            contract,
            action,
            args,
            args_hex,
            max_cpu_us,
            expiry_slot,
            salt,
            sponsor,
            abi_fingerprint,
            incarnation,
            leading_calls,
            replaced_state,
            is_forced,
            allowed_changes,
            signatures,
            ..
        } = document;
        let args = match (args, args_hex) {
            (Some(args), None) if contract == Name::SYSTEM => {
                SystemRequest::from_json(action.as_str(), &args)?.encode_args()
            }
            (None, Some(text)) if contract != Name::SYSTEM => hex::decode(text)?,
            _ => bail!("expected args for a system action, and args_hex for any other"),
        };
        let body = Transaction {
            sender,
            contract,
            action,
            args,
            max_cpu_us,
            expiry_slot,
            salt,
            options: TransactionOptions {
                draw: None,
                sponsor,
                abi_fingerprint,
                incarnation,
                leading_calls: leading_calls.into_iter().map(|call| call.0).collect(),
            },
        };
        body.check_calls().map_err(anyhow::Error::msg)?;
        for (public_key, signature) in &signatures {
            ensure!(
                verify_signature(
                    public_key,
                    &body.compute_signing_message(&chain_id),
                    signature
                ),
                "the signature of {public_key} does not verify; the file was changed after signing"
            );
        }
        Ok(Self {
            chain_id,
            body,
            replaced_state,
            overrides: Overrides {
                allowed_changes,
                is_epoch_forced: is_forced,
            },
            signatures,
        })
    }
}
