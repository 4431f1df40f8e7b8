//! Runs a transaction against the final state without storing anything.

use meterchain_chain::ChainState;
use meterchain_types::{
    BlockEntry, Hash, Name, Refusal, SignedTransaction, SystemAction, Transaction, decimal,
};
use serde::Deserialize;
use serde_json::{Value, json};

use super::transactions::{decode_transaction, mask_stale_refusal};
use crate::context::Context;
use crate::error::{ApiError, ApiResult};
use crate::extract::RequestBody;
use crate::json::{JsonObject, JsonText, ReceiptDetail, ReceiptWriter};
use crate::request_scope::RequestScope;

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

pub async fn simulate_transaction(scope: RequestScope, body: RequestBody) -> ApiResult<JsonText> {
    scope.head.check_caught_up()?;
    let (context, is_stale) = (scope.context.clone(), scope.head.get_freshness().stale);
    let simulate = move || run_simulation(&scope.context, &scope.head.chain_state, &body, is_stale);
    let result = context.simulations.run_job(simulate).await;
    result.map_err(|error| match error.is_not_found() && is_stale {
        true => Refusal::NotReady {}.into(),
        false => error,
    })
}

fn run_simulation(
    context: &Context,
    head: &ChainState,
    body: &RequestBody,
    is_stale: bool,
) -> ApiResult<JsonText> {
    let transaction = parse_request(context, head, body)?;
    let services = &context.services;
    let simulation = services
        .chain
        .simulate(
            head,
            &transaction,
            services.clocks.clone(),
            Hash(rand::random()),
        )?
        .map_err(|refusal| mask_stale_refusal(refusal, is_stale))?;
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
    );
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
        sender,
        contract,
        action,
        args,
        // 0 selects the chain's maximum, regardless of the sender's allowance.
        max_cpu_us: max_cpu_us.map_or(0, |quantity| quantity.0),
        expiry_slot: expiry_slot.map_or(slot, |quantity| quantity.0),
        salt: 0,
        options: Default::default(),
    })
}
