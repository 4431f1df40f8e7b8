//! Runs a transaction against the final state without storing anything.
//!
//! A simulation needs no key, so a caller can change its sender, action and connection for free. It
//! cannot hide its cost: each starts with a small time limit and is repeated with larger ones, and
//! the limits share the threads' time. A flood of heavy simulations then queues behind itself.

use std::borrow::Cow;
use std::cell::Cell;
use std::sync::Arc;

use axum::body::Body;
use axum::response::Response;
use meterchain_abi::ExactJson;
use meterchain_chain::ChainState;
use meterchain_models::{Freshness, Simulation, SimulationLog, SimulationWarning, schema};
use meterchain_platform::{Clocks, CpuClock, WallClock};
use meterchain_types::{
    AbiFingerprint, Authorization, BlockEntry, Hash, KeyScheme, LeadingCall, MAX_AUTHORIZATIONS,
    Name, Refusal, SLOT_DURATION_US, SignedTransaction, SystemRequest, Transaction, TransactionId,
    TransactionOptions, decimal,
};
use serde::Deserialize;
use serde_json::json;
use utoipa::ToSchema;

use super::transactions::decode_transaction;
use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::http::request_body::RequestBody;
use crate::http::request_scope::RequestScope;
use crate::payload::Payload;
use crate::queries::final_head::FinalHead;
use crate::queries::receipts::{FinalEntry, ReceiptDecoder};
use crate::services::Services;

/// The CPU time of each attempt. All abandoned attempts together cost little more than the last.
const ATTEMPT_LIMITS_US: [u64; 4] = [500, 4_000, 32_000, u64::MAX];
/// The attempts from this index on have threads of their own, because a run is not preempted.
const FIRST_LONG_ATTEMPT: usize = 2;
/// Parsing cannot be abandoned, so a larger request starts with the long attempts.
const MAX_SHORT_REQUEST_BYTES: usize = 16 << 10;
/// The age of a head omits the network's shortest time to finality, which is below this.
const MAX_FINALITY_DELAY_US: u64 = 2_000_000;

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

/// A line of `tx sign`'s output. Its keys must be the sender's, but its signatures are not checked.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct SignedRequest {
    /// Base64.
    transaction: String,
    #[schema(value_type = Option<schema::Hash>)]
    id: Option<TransactionId>,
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
    #[schema(value_type = Option<std::collections::BTreeMap<String, Value>>)]
    args: Option<ExactJson>,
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
    /// Up to 7 calls that run first, in the same transaction.
    #[serde(default)]
    leading_calls: Vec<LeadingCallRequest>,
    /// How many passkeys will sign. By default none do, unless the sender has no other key for the calls.
    #[serde(default)]
    #[schema(maximum = 16)]
    passkey_count: u8,
}

/// A call that precedes the last one of its transaction.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
struct LeadingCallRequest {
    #[schema(value_type = schema::Name)]
    contract: Name,
    #[schema(value_type = schema::Name)]
    action: Name,
    #[schema(value_type = Option<std::collections::BTreeMap<String, Value>>)]
    args: Option<ExactJson>,
    #[schema(value_type = Option<String>, pattern = "^[0-9a-fA-F]{16}$")]
    abi_fingerprint: Option<AbiFingerprint>,
}

/// A request that has passed the checks that need no state.
enum ParsedRequest {
    Unsigned(Box<UnsignedRequest>),
    Signed(SignedTransaction),
}

impl ParsedRequest {
    /// Returns placeholders for its signatures if one is a passkey's, which costs more than the default.
    fn create_placeholders(&self) -> Vec<Authorization> {
        let schemes = match self {
            Self::Unsigned(request) => vec![KeyScheme::PasskeyEven; request.passkey_count.into()],
            Self::Signed(signed) if signed.count_passkeys() == 0 => Vec::new(),
            Self::Signed(signed) => Vec::from_iter(
                signed
                    .authorizations()
                    .iter()
                    .map(|signer| signer.public_key.scheme),
            ),
        };
        Vec::from_iter(schemes.into_iter().map(Authorization::create_placeholder))
    }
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

/// The time of one simulation.
#[derive(Clone, Copy)]
struct SimulationTime(u64);

impl SimulationTime {
    /// Returns the time at which a leader would run a call now. The block time and the age of the
    /// head bound it, so that a clock that is far ahead matters little.
    fn estimate(services: &Services, head: &FinalHead) -> Self {
        let Freshness { slot, age_ms, .. } = head.get_freshness();
        let latest_us = slot * SLOT_DURATION_US + age_ms * 1_000 + MAX_FINALITY_DELAY_US;
        Self(services.clocks.wall.now_us().min(latest_us))
    }
}

impl WallClock for SimulationTime {
    fn now_us(&self) -> u64 {
        self.0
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
        freshness,
        ..
    }: RequestScope,
    body: Body,
) -> ApiResult<Response> {
    drop(head);
    let body = RequestBody::receive(&context, &connection, body).await?;
    context.source.get_head().check_caught_up()?;
    let summary: RequestSummary = body.parse_json()?;
    let is_signed = summary.transaction.is_some();
    let requester = match summary.transaction {
        Some(text) => decode_transaction(&text, &mut Vec::new())
            .map(|call| [call.contract, call.action, call.sender].map(Some))?,
        None => [summary.contract, summary.action, summary.sender],
    };
    let is_large = body.get_length() > MAX_SHORT_REQUEST_BYTES;
    let (body, mut attempt) = (
        Arc::new(body),
        if is_large { FIRST_LONG_ATTEMPT } else { 0 },
    );
    loop {
        let flow = connection.create_flow(client, attempt, requester);
        let (job_context, connection, body) = (context.clone(), connection.clone(), body.clone());
        let freshness = freshness.clone();
        let simulate = move || {
            connection.block_for_room()?;
            let request = parse_request(&body, is_signed)?;
            let head = job_context.source.get_head();
            freshness.record_head(&head)?;
            let time = SimulationTime::estimate(job_context.get_node_services()?, &head);
            let replica = head.chain_state.get_replica()?;
            let authorizations = request.create_placeholders();
            let simulation = match request {
                ParsedRequest::Signed(signed) => resolve_signed_request(replica, &signed),
                ParsedRequest::Unsigned(request) => {
                    resolve_unsigned_request(&job_context, replica, *request, time)
                }
            }
            .and_then(|transaction| {
                let limit_us = ATTEMPT_LIMITS_US[attempt];
                run_simulation(
                    &job_context,
                    replica,
                    transaction,
                    &authorizations,
                    time,
                    limit_us,
                )
            })
            .map_err(|error| match error.body.code.as_str() {
                "expired" | "internal_error" => error,
                // Later blocks could reverse any other. `malformed` depends on the ABI and the rules.
                _ if head.is_stale() => Refusal::NotReady {}.into(),
                _ => error,
            })?;
            Ok(simulation.map(|result| Payload::from_json(&result).into_response(&connection)))
        };
        let pool = match attempt < FIRST_LONG_ATTEMPT {
            true => &context.simulations,
            false => &context.long_simulations,
        };
        match (pool.run_job(flow, simulate)).await? {
            Some(response) => return Ok(response),
            None => attempt += 1,
        }
    }
}

/// Returns `None` if the run needs more CPU time than `limit_us`.
fn run_simulation(
    context: &Context,
    head: &ChainState,
    transaction: Transaction,
    authorizations: &[Authorization],
    time: SimulationTime,
    limit_us: u64,
) -> ApiResult<Option<Simulation>> {
    let services = context.get_node_services()?;
    let clock = &services.clocks.cpu;
    let end_ns = (clock.thread_cpu_ns()).saturating_add(limit_us.saturating_mul(1_000));
    let was_cancelled = Cell::new(false);
    let is_cancelled = || {
        was_cancelled.set(clock.thread_cpu_ns() > end_ns);
        was_cancelled.get()
    };
    let clocks = Clocks {
        wall: Arc::new(time),
        cpu: Arc::new(RunningTimeClock(clock.clone())),
    };
    let seed = Hash(rand::random());
    let simulation = (services.chain).simulate_until_cancelled(
        head,
        &transaction,
        authorizations,
        clocks,
        seed,
        &is_cancelled,
    )??;
    if was_cancelled.get() {
        return Ok(None);
    }
    let entry = FinalEntry {
        height: head.header.height + 1,
        slot: head.compute_next_slot(time.0),
        entry: &BlockEntry {
            transaction: SignedTransaction::new(transaction, Vec::new()),
            receipt: simulation.receipt.into(),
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
    Ok(Some(Simulation {
        receipt: ReceiptDecoder::new(&context.source.abis, &head.clone().into())
            .decode_receipt(entry),
        suggested_max_cpu_us: simulation.suggested_max_cpu_us,
        warnings: warnings.collect(),
        logs: logs.collect(),
    }))
}

fn parse_request(body: &RequestBody, is_signed: bool) -> ApiResult<ParsedRequest> {
    if !is_signed {
        let request: UnsignedRequest = body.parse_json()?;
        if matches!(request.max_cpu_us, Some(Quantity(0))) {
            return Err(ApiError::malformed(
                "max_cpu_us: expected at least 1, got 0",
            ));
        }
        if usize::from(request.passkey_count) > MAX_AUTHORIZATIONS {
            return Err(ApiError::malformed(format!(
                "passkey_count: expected at most {MAX_AUTHORIZATIONS}, got {}",
                request.passkey_count
            )));
        }
        if request.expiry_slot.is_some() && request.sender.is_none() {
            return Err(ApiError::malformed("`expiry_slot` requires `sender`"));
        }
        return Ok(ParsedRequest::Unsigned(Box::new(request)));
    }
    let request: SignedRequest = body.parse_json()?;
    let signed = decode_transaction(&request.transaction, &mut Vec::new())?;
    if let Some(id) = request.id.filter(|id| *id != signed.id()) {
        let message = format!(
            "id: expected the transaction's id {}, got {id}",
            signed.id()
        );
        return Err(ApiError::malformed(message));
    }
    Ok(ParsedRequest::Signed(signed))
}

/// A transaction without a real key is a draft, in which 0 selects the default limit or expiry.
fn resolve_signed_request(head: &ChainState, signed: &SignedTransaction) -> ApiResult<Transaction> {
    let mut transaction = signed.body().clone();
    if (signed.authorizations().iter()).any(|signer| !signer.is_placeholder()) {
        check_admissible(head, signed)?;
        return Ok(transaction);
    }
    if transaction.expiry_slot == 0 {
        transaction.expiry_slot = head.header.slot + 1;
    }
    // A draft is signed after the answer, which tells its client the incarnation.
    if let Some(incarnation) = &mut transaction.options.incarnation {
        *incarnation = head.header.incarnation.number;
    }
    check_draft(head, &transaction, transaction.max_cpu_us != 0)?;
    Ok(transaction)
}

/// Fails if `transaction` would be refused once its sender has signed it.
fn check_draft(head: &ChainState, transaction: &Transaction, has_limit: bool) -> ApiResult<()> {
    let mut transaction = transaction.clone();
    if !has_limit {
        transaction.max_cpu_us = head.epoch.parameters.max_transaction_cpu_us;
    }
    let sender = head.get_account(&transaction.sender)?;
    let placeholder = Authorization::create_placeholder(KeyScheme::Ed25519);
    let key_count = sender.map_or(1, |sender| sender.threshold.max(1).into());
    let signed = SignedTransaction::new(transaction, vec![placeholder; key_count]);
    match head.check_admission(&signed)? {
        Err(Refusal::Unauthorized { .. }) => Ok(()),
        Err(Refusal::InvalidMaxCpu { .. }) if !has_limit => Ok(()),
        verdict => Ok(verdict.map(drop)?),
    }
}

fn check_admissible(head: &ChainState, transaction: &SignedTransaction) -> ApiResult<()> {
    match head.check_admission(transaction)? {
        // The simulation reports these as a rejection, and can still suggest a limit.
        Ok(_)
        | Err(
            Refusal::AllowanceExceeded { .. }
            | Refusal::ContractPaused { .. }
            | Refusal::AbiMismatch { .. },
        ) => Ok(()),
        Err(refusal) => Err(refusal.into()),
    }
}

fn resolve_unsigned_request(
    context: &Context,
    head: &ChainState,
    request: UnsignedRequest,
    time: SimulationTime,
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
        leading_calls,
        ..
    } = request;
    let slot = head.compute_next_slot(time.0);
    let load_abi = |contract| {
        context
            .source
            .abis
            .load_active_abi(&head.state, contract, slot)
    };
    let has_sender = sender.is_some();
    let sender = match sender {
        Some(sender) => sender,
        // A simulation needs an account, and every contract has one.
        None if leading_calls.is_empty()
            && contract != Name::SYSTEM
            && load_abi(contract)?.get_action(action.as_str())?.is_view =>
        {
            contract
        }
        None => {
            return Err(ApiError::malformed(format!(
                "missing field `sender`: {contract}.{action} is not a view"
            )));
        }
    };
    let encode_args = |contract, action: Name, args: Option<ExactJson>| -> ApiResult<_> {
        let args = args.map_or(json!({}), |json| json.0);
        Ok(match contract {
            Name::SYSTEM => SystemRequest::from_json(action.as_str(), &args)
                .map_err(ApiError::malformed)?
                .encode_args(),
            _ => load_abi(contract)?.encode_args(action.as_str(), &args)?,
        })
    };
    let leading_calls = leading_calls.into_iter().map(|call| {
        Ok(LeadingCall {
            contract: call.contract,
            action: call.action,
            args: encode_args(call.contract, call.action, call.args)?,
            abi_fingerprint: call.abi_fingerprint,
        })
    });
    let args = encode_args(contract, action, args)?;
    let transaction = Transaction {
        sender,
        contract,
        action,
        args,
        // 0 selects the chain's maximum, regardless of the sender's allowance.
        max_cpu_us: max_cpu_us.as_ref().map_or(0, |quantity| quantity.0),
        expiry_slot: expiry_slot.map_or(head.header.slot + 1, |quantity| quantity.0),
        salt: 0,
        options: TransactionOptions {
            draw: None,
            sponsor,
            abi_fingerprint,
            leading_calls: leading_calls.collect::<ApiResult<_>>()?,
            incarnation: (head.epoch.get_rules()?.has_incarnations)
                .then_some(head.header.incarnation.number),
        },
    };
    // A view without a sender is a read, which no ban forbids.
    if has_sender {
        check_draft(head, &transaction, max_cpu_us.is_some())?;
    }
    Ok(transaction)
}
