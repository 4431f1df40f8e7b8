//! Runs a transaction against the final state without storing anything.

use axum::extract::State;
use meterchain_chain::ChainState;
use meterchain_types::{
    BlockEntry, Hash, Name, SignedTransaction, SystemAction, Transaction, Version, decimal,
};
use serde::Deserialize;
use serde_json::{Value, json};

use super::transactions::decode_transaction;
use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::extract::{ApiState, RequestBody};
use crate::json::{JsonObject, JsonText, ReceiptDetail, ReceiptWriter};

/// A line of `tx sign`'s output. The signatures are not checked.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SignedRequest {
    transaction: String,
    #[serde(default, rename = "id")]
    _id: Option<Hash>,
}

/// A line of `tx sign`'s input.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct UnsignedRequest {
    sender: Name,
    contract: Name,
    action: Name,
    #[serde(default)]
    args: serde_json::Map<String, Value>,
    max_cpu_us: Option<Quantity>,
    expiry_slot: Option<Quantity>,
}

#[derive(Deserialize)]
struct Quantity(#[serde(with = "decimal")] u64);

pub async fn simulate_transaction(
    State(context): ApiState,
    body: RequestBody,
) -> ApiResult<JsonText> {
    let job_context = context.clone();
    context
        .simulations
        .run_job(move || run_simulation(&job_context, &body))
        .await
}

fn run_simulation(context: &Context, body: &RequestBody) -> ApiResult<JsonText> {
    let head = &context.get_ready_head()?.chain_state;
    let transaction = parse_request(context, head, body)?;
    let services = &context.services;
    let simulation = services.chain.simulate(
        head,
        &transaction,
        services.clocks.clone(),
        Hash(rand::random()),
    )??;
    let entry = BlockEntry {
        transaction: SignedTransaction::new(transaction, Vec::new()),
        receipt: simulation.receipt,
    };

    let warnings: Value = simulation
        .warnings
        .iter()
        .map(|warning| json!({ "code": warning.code(), "message": warning.to_string() }))
        .collect();
    let mut output = Vec::new();
    let mut object = JsonObject::open(&mut output);
    object
        .write_value("suggested_max_cpu_us", &simulation.suggested_max_cpu_us)
        .write_value("warnings", &warnings);
    let mut receipts = ReceiptWriter::new(&context.abis, &head.state, ReceiptDetail::Full);
    receipts.write_receipt(
        &mut object,
        head.header.height + 1,
        head.header.slot + 1,
        &entry,
    )?;
    drop(object);
    Ok(JsonText(output))
}

fn parse_request(
    context: &Context,
    head: &ChainState,
    body: &RequestBody,
) -> ApiResult<Transaction> {
    #[derive(Deserialize)]
    struct RequestKind {
        transaction: Option<serde::de::IgnoredAny>,
    }
    if body.parse_json::<RequestKind>()?.transaction.is_some() {
        let request: SignedRequest = body.parse_json()?;
        return Ok(decode_transaction(&request.transaction, &mut Vec::new())?
            .body()
            .clone());
    }
    let UnsignedRequest {
        sender,
        contract,
        action,
        args,
        max_cpu_us,
        expiry_slot,
    } = body.parse_json()?;
    let slot = head.header.slot + 1;
    let args = if contract == Name::SYSTEM {
        SystemAction::from_json(action.as_str(), &args.into())
            .map_err(ApiError::malformed)?
            .encode_args()
    } else {
        context
            .abis
            .load_active_abi(&head.state, contract, slot)?
            .encode_args(action.as_str(), &args.into())?
    };
    Ok(Transaction {
        version: Version,
        sender,
        contract,
        action,
        args,
        // 0 selects the chain's maximum, regardless of the sender's allowance.
        max_cpu_us: max_cpu_us.map_or(0, |quantity| quantity.0),
        expiry_slot: expiry_slot.map_or(slot, |quantity| quantity.0),
        salt: 0,
    })
}
