//! Runs a transaction against the final state without storing anything.

use std::borrow::Cow;
use std::sync::Arc;

use axum::body::Body;
use axum::response::Response;
use meterchain_chain::ChainState;
use meterchain_models::{Simulation, SimulationLog, SimulationWarning, schema};
use meterchain_platform::{Clocks, CpuClock};
use meterchain_types::{
    AbiFingerprint, BlockEntry, Hash, Name, Refusal, SignedTransaction, SystemAction, Transaction,
    TransactionOptions, decimal,
};
use serde::Deserialize;
use serde_json::Value;
use utoipa::ToSchema;

use super::transactions::decode_transaction;
use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::limits::{Flow, Resource};
use crate::payload::Payload;
use crate::receipts::{FinalEntry, ReceiptDecoder};
use crate::request_body::RequestBody;
use crate::request_scope::RequestScope;

/// The body of `POST /v1/simulate`.
#[derive(ToSchema)]
#[serde(untagged)]
#[expect(
    dead_code,
    reason = "each variant is parsed by itself, which gives exact errors"
)]
enum SimulationRequest {
    Unsigned(UnsignedRequest),
    Signed(SignedRequest),
}

/// A line of `tx sign`'s output. The signatures are not checked.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct SignedRequest {
    /// Base64.
    transaction: String,
    #[serde(default, rename = "id")]
    #[schema(value_type = Option<schema::Hash>)]
    _id: Option<Hash>,
}

/// A line of `tx sign`'s input.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct UnsignedRequest {
    /// Only a view can be called without it.
    #[schema(value_type = Option<schema::Name>)]
    sender: Option<Name>,
    #[schema(value_type = schema::Name)]
    contract: Name,
    #[schema(value_type = schema::Name)]
    action: Name,
    #[serde(default)]
    #[schema(value_type = std::collections::BTreeMap<String, Value>)]
    args: serde_json::Map<String, Value>,
    /// The default is `max_transaction_cpu_us`.
    #[schema(value_type = Option<schema::Quantity>)]
    max_cpu_us: Option<Quantity>,
    #[schema(value_type = Option<schema::Quantity>)]
    expiry_slot: Option<Quantity>,
    /// The account that pays in place of the sender.
    #[schema(value_type = Option<schema::Name>)]
    sponsor: Option<Name>,
    /// The fingerprint of the action that the client was built for.
    #[schema(value_type = Option<String>, pattern = "^[0-9a-fA-F]{16}$")]
    abi_fingerprint: Option<AbiFingerprint>,
}

#[derive(Deserialize)]
struct Quantity(#[serde(with = "decimal")] u64);

/// The fields that say whose simulation it is, without the cost of parsing the arguments.
#[derive(Deserialize)]
struct RequestSummary<'a> {
    #[serde(borrow)]
    transaction: Option<Cow<'a, str>>,
    sender: Option<Name>,
    contract: Option<Name>,
    action: Option<Name>,
}

/// Counts only the time in which the thread runs. A simulation has a low priority, so on a busy node
/// real time would end an ordinary action as `time_exceeded`.
struct RunningTimeClock(Arc<dyn CpuClock>);

impl CpuClock for RunningTimeClock {
    fn thread_cpu_ns(&self) -> u64 {
        self.0.thread_cpu_ns()
    }

    fn monotonic_ns(&self) -> u64 {
        self.0.thread_cpu_ns()
    }
}

/// Run an action on the final state without storing anything
#[utoipa::path(
    post,
    path = "/v1/simulate",
    operation_id = "simulateTransaction",
    request_body(content = SimulationRequest, example = json!({ "sender": "player0", "contract": "arcade", "action": "roll" })),
    responses((status = OK, body = Simulation))
)]
pub async fn simulate_transaction(
    RequestScope {
        context,
        connection,
        head,
        client,
        ..
    }: RequestScope,
    body: Body,
) -> ApiResult<Response> {
    drop(head);
    let body = RequestBody::receive(&context, &connection, body).await?;
    let head = context.get_head();
    head.check_caught_up()?;
    let summary: RequestSummary = body.parse_json()?;
    let signed = summary
        .transaction
        .map(|text| decode_transaction(&text, &mut Vec::new()));
    let signed = signed
        .transpose()?
        .map(|signed| (signed.contract, signed.action, signed.sender));
    let (contract, action, sender) = match signed {
        Some((contract, action, sender)) => (Some(contract), Some(action), Some(sender)),
        None => (summary.contract, summary.action, summary.sender),
    };
    let flow = Flow::new(client, (contract, action), sender);

    let (job_context, is_stale) = (context.clone(), head.is_stale());
    let simulate = move || {
        job_context.connections.block_for_room(Resource::Bytes);
        let transaction = match signed {
            Some(_) => parse_signed_request(&body),
            None => parse_unsigned_request(&job_context, &head.chain_state, &body),
        };
        let transaction = transaction.map_err(|error| match error.is_not_found() && is_stale {
            true => Refusal::NotReady {}.into(),
            false => error,
        })?;
        let simulation = run_simulation(&job_context, &head.chain_state, transaction, is_stale)?;
        Ok(Payload::from_json(&simulation).into_response(&connection))
    };
    context.simulations.run_job(flow, simulate).await
}

fn run_simulation(
    context: &Context,
    head: &ChainState,
    transaction: Transaction,
    is_stale: bool,
) -> ApiResult<Simulation> {
    let services = &context.services;
    let simulation = (services.chain)
        .simulate(
            head,
            &transaction,
            Clocks {
                wall: services.clocks.wall.clone(),
                cpu: Arc::new(RunningTimeClock(services.clocks.cpu.clone())),
            },
            Hash(rand::random()),
        )?
        .map_err(|refusal| match refusal {
            Refusal::Malformed { .. } => refusal,
            // Later blocks could reverse any other.
            _ if is_stale => Refusal::NotReady {},
            _ => refusal,
        })?;
    let entry = FinalEntry {
        height: head.header.height + 1,
        slot: head.header.slot + 1,
        entry: &BlockEntry {
            transaction: SignedTransaction::new(transaction, Vec::new()),
            receipt: simulation.receipt,
        },
    };
    let warnings = simulation.warnings.iter().map(|warning| SimulationWarning {
        code: warning.code().to_owned(),
        message: warning.to_string(),
    });
    let logs = simulation.logs.into_iter().map(|entry| SimulationLog {
        contract: entry.contract.to_string(),
        message: entry.message,
        is_panic: entry.is_panic,
    });
    Ok(Simulation {
        receipt: ReceiptDecoder::new(&context.abis, head).decode_receipt(entry),
        suggested_max_cpu_us: simulation.suggested_max_cpu_us,
        warnings: warnings.collect(),
        logs: logs.collect(),
    })
}

fn parse_signed_request(body: &RequestBody) -> ApiResult<Transaction> {
    let request: SignedRequest = body.parse_json()?;
    Ok(decode_transaction(&request.transaction, &mut Vec::new())?
        .body()
        .clone())
}

fn parse_unsigned_request(
    context: &Context,
    head: &ChainState,
    body: &RequestBody,
) -> ApiResult<Transaction> {
    let UnsignedRequest {
        sender,
        contract,
        action,
        args,
        max_cpu_us,
        expiry_slot,
        sponsor,
        abi_fingerprint,
    } = body.parse_json()?;
    let slot = head.header.slot + 1;
    let load_abi = || context.abis.load_active_abi(&head.state, contract, slot);
    let sender = match sender {
        Some(sender) => sender,
        // A simulation needs an account, and every contract has one.
        None if contract != Name::SYSTEM && load_abi()?.get_action(action.as_str())?.is_view => {
            contract
        }
        None => {
            return Err(ApiError::malformed(format!(
                "missing field `sender`: {contract}.{action} is not a view"
            )));
        }
    };
    let args = if contract == Name::SYSTEM {
        SystemAction::from_json(action.as_str(), &args.into())
            .map_err(ApiError::malformed)?
            .encode_args()
    } else {
        load_abi()?.encode_args(action.as_str(), &args.into())?
    };
    Ok(Transaction {
        sender,
        contract,
        action,
        args,
        // 0 selects the chain's maximum, regardless of the sender's allowance.
        max_cpu_us: max_cpu_us.map_or(0, |quantity| quantity.0),
        expiry_slot: expiry_slot.map_or(slot, |quantity| quantity.0),
        salt: 0,
        options: TransactionOptions {
            sponsor,
            abi_fingerprint,
        },
    })
}
