//! `meterchain tx sign`.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use futures::{StreamExt, stream};
use meterchain_abi::{Abi, ExactJson};
use meterchain_client::{DEFAULT_LIFETIME_SLOTS, encode_transaction};
use meterchain_types::{
    AbiFingerprint, LeadingCall, Name, SignedTransaction, SystemAction, SystemRequest, Transaction,
    TransactionId, decimal,
};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::json_lines::{LineReader, LineWriter};
use crate::call::Call;
use crate::options::{KeyOptions, Network, NetworkOptions};
use crate::output::Output;
use crate::preflight::replaced_state::{BaseReader, attach_account_base, decode_account_change};
use crate::preflight::{Overrides, check_call, check_new_points};

const BATCH_LINE_COUNT: usize = 4_096;
/// A pipe can stay open across an upgrade of the contract, and across a recovery.
const CACHE_LIFETIME: Duration = Duration::from_secs(2);
/// Reading the accounts of a batch must not use up the lifetime of the earlier batches in a file.
const MAX_CONCURRENT_READS: usize = 64;
const MIN_SIGNATURES_PER_TASK: usize = 64;

#[derive(clap::Args)]
pub struct SignOptions {
    #[command(flatten)]
    network: NetworkOptions,
    #[command(flatten)]
    keys: KeyOptions,
    #[command(flatten)]
    overrides: Overrides,
}

#[derive(Deserialize)]
struct Quantity(#[serde(with = "decimal")] u64);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SignRequest {
    sender: Name,
    contract: Name,
    action: Name,
    args: Option<ExactJson>,
    /// Encoded arguments, which are not checked against the ABI.
    args_hex: Option<String>,
    max_cpu_us: Quantity,
    expiry_slot: Option<Quantity>,
    sponsor: Option<Name>,
    /// The salt, which lines share so that at most one of them runs.
    idempotency_key: Option<Quantity>,
    #[serde(default)]
    leading_calls: Vec<CallRequest>,
}

/// The fields of [`SignRequest`] that each call has.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct CallRequest {
    contract: Name,
    action: Name,
    args: Option<ExactJson>,
    args_hex: Option<String>,
}

#[derive(Serialize)]
struct SignedLine {
    id: TransactionId,
    transaction: String,
}

impl SignOptions {
    /// Writes the results of all lines before an invalid one, so that output line N answers request N.
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let network = self.network.open()?;
        // A stopped devnet can still be signed for.
        network.select_node_if_reachable().await?;
        let keys = self.keys.load_keys(&network).await?;
        let chain_id = network.get_chain_id().await?;
        let mut encoder = RequestEncoder {
            accepts_fingerprints: None,
            network,
            abis: BTreeMap::new(),
            overrides: self.overrides,
        };
        let (mut reader, mut writer) = (LineReader::from_stdin(), LineWriter::new(output));
        let mut selection_time = Instant::now();
        while let Some(lines) = reader.read_batch(BATCH_LINE_COUNT) {
            if selection_time.elapsed() >= CACHE_LIFETIME {
                encoder.network.select_node_if_reachable().await?;
                selection_time = Instant::now();
            }
            let (bodies, result) = encoder.create_bodies(lines).await;
            let signed = bodies
                .into_par_iter()
                .with_min_len(MIN_SIGNATURES_PER_TASK)
                .map(|body| keys.sign_transaction(&chain_id, body));
            let create_line = |transaction: SignedTransaction| SignedLine {
                id: transaction.id(),
                transaction: encode_transaction(&transaction),
            };
            writer.write_batch(signed.map(create_line).collect())?;
            if result.is_err() {
                return writer.finish().and(result);
            }
        }
        writer.finish()
    }
}

/// A batch often sets the limits of an account that an earlier line creates, which would make a
/// digest of that account stale.
fn is_limit_change(call: &Call) -> bool {
    matches!(
        call.decode_system_action(),
        Some(SystemAction::SetAllowance { .. } | SystemAction::SetQuota { .. })
    )
}

/// A line whose account base can still be missing.
struct EncodedRequest {
    call: Call,
    needs_base: bool,
    max_cpu_us: u64,
    expiry_slot: Option<u64>,
    idempotency_key: Option<u64>,
}

struct RequestEncoder {
    overrides: Overrides,
    network: Network,
    /// Asked again with each ABI while it is false, because the chain can leave protocol version 1.
    accepts_fingerprints: Option<bool>,
    abis: BTreeMap<Name, (Abi, Instant)>,
}

impl RequestEncoder {
    /// Returns the bodies of the lines before the first that fails, and its error.
    async fn create_bodies(
        &mut self,
        lines: Vec<(u64, anyhow::Result<SignRequest>)>,
    ) -> (Vec<Transaction>, anyhow::Result<()>) {
        let mut requests = Vec::new();
        for (line_number, request) in lines {
            let request = self.encode_request(request).await;
            let has_failed = request.is_err();
            requests.push((line_number, request));
            if has_failed {
                break;
            }
        }
        let (network, bases) = (&self.network, &BaseReader::new(&self.network));
        let attach_base = async |request: anyhow::Result<EncodedRequest>| {
            let mut request = request?;
            if request.needs_base {
                let allows_digest = !is_limit_change(&request.call);
                request.call = bases.attach_base(request.call, allows_digest).await?;
            }
            anyhow::Ok(request)
        };
        let mut results = stream::iter(requests)
            .map(async |(line_number, request)| {
                (attach_base(request).await).with_context(|| format!("line {line_number}"))
            })
            .buffered(MAX_CONCURRENT_READS);
        let (mut requests, mut result) = (Vec::new(), Ok(()));
        while result.is_ok()
            && let Some(request) = results.next().await
        {
            result = request.map(|request| requests.push(request));
        }
        // The lifetime starts after the reads, however long they took.
        let default_slot = network.client.get_current_slot() + DEFAULT_LIFETIME_SLOTS;
        let bodies = requests.into_iter().map(|request| {
            let expiry_slot = request.expiry_slot.unwrap_or(default_slot);
            let mut body =
                (request.call).to_transaction(&network.client, request.max_cpu_us, expiry_slot);
            body.salt = request.idempotency_key.unwrap_or(body.salt);
            body
        });
        (bodies.collect(), result)
    }

    async fn encode_request(
        &mut self,
        request: anyhow::Result<SignRequest>,
    ) -> anyhow::Result<EncodedRequest> {
        let SignRequest {
            sender,
            contract,
            action,
            args,
            args_hex,
            max_cpu_us,
            expiry_slot,
            sponsor,
            idempotency_key,
            leading_calls,
        } = request?;
        let is_checked = args_hex.is_none();
        let last = CallRequest {
            contract,
            action,
            args,
            args_hex,
        };
        let mut calls = Vec::new();
        for request in leading_calls.into_iter().chain([last]) {
            calls.push(self.encode_call(request).await?);
        }
        let mut call = Call::from_calls(sender, sponsor, calls, &self.network.client)?;
        if idempotency_key.is_some() {
            let expiry_slot = (expiry_slot.as_ref()).context(
                "idempotency_key needs an expiry_slot, which all copies of the call share",
            )?;
            let body = call.to_transaction(&self.network.client, max_cpu_us.0, expiry_slot.0);
            ensure!(
                body.options.incarnation.is_some(),
                "idempotency_key needs a node of a chain at protocol version 5 or later"
            );
            ensure!(
                !(is_checked && decode_account_change(&call).is_some()),
                "idempotency_key needs an observed_slot in args, which all copies of the change share"
            );
        }
        let needs_base = match call.decode_system_action().filter(|_| is_checked) {
            Some(SystemAction::Deploy { .. }) => {
                call = attach_account_base(&self.network, call).await?;
                check_call(&self.network, &call, &self.overrides).await?;
                false
            }
            None => false,
            Some(_) => true,
        };
        Ok(EncodedRequest {
            call,
            needs_base,
            max_cpu_us: max_cpu_us.0,
            expiry_slot: expiry_slot.map(|slot| slot.0),
            idempotency_key: idempotency_key.map(|key| key.0),
        })
    }

    async fn encode_call(&mut self, request: CallRequest) -> anyhow::Result<LeadingCall> {
        let (contract, action) = (request.contract, request.action);
        let (args, abi_fingerprint) = match (request.args, request.args_hex) {
            (Some(_), Some(_)) => bail!("expected either args or args_hex"),
            (None, Some(text)) => (hex::decode(text).context("invalid args_hex")?, None),
            (args, None) => {
                self.encode_args(contract, action, &args.map_or(json!({}), |json| json.0))
                    .await?
            }
        };
        Ok(LeadingCall {
            contract,
            action,
            args,
            abi_fingerprint,
        })
    }

    async fn update_fingerprint_support(&mut self) -> anyhow::Result<()> {
        if self.accepts_fingerprints != Some(true) {
            match self.network.accepts_fingerprints().await {
                // A devnet that stops meanwhile can still be signed for.
                Err(_) if self.accepts_fingerprints.is_some() && self.network.devnet.is_some() => {}
                answer => self.accepts_fingerprints = Some(answer?),
            }
        }
        Ok(())
    }

    async fn encode_args(
        &mut self,
        contract: Name,
        action: Name,
        args: &Value,
    ) -> anyhow::Result<(Vec<u8>, Option<AbiFingerprint>)> {
        if contract == Name::SYSTEM {
            let request = SystemRequest::from_json(action.as_str(), args)?;
            check_new_points(&request.action)?;
            return Ok((request.encode_args(), None));
        }
        (self.abis).retain(|_, (_, loaded_at)| loaded_at.elapsed() < CACHE_LIFETIME);
        if !self.abis.contains_key(&contract) {
            self.update_fingerprint_support().await?;
        }
        let (abi, _) = match self.abis.entry(contract) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let abi = self.network.get_abi(contract).await?;
                entry.insert((abi, Instant::now()))
            }
        };
        let fingerprint = if self.accepts_fingerprints == Some(true) {
            Some(AbiFingerprint(
                abi.get_action(action.as_str())?.compute_fingerprint(),
            ))
        } else {
            None
        };
        Ok((abi.encode_args(action.as_str(), args)?, fingerprint))
    }
}
