//! The tickets of deferred draws that are not settled.

use axum::response::Response;
use meterchain_chain::records::read_contract;
use meterchain_chain::{PendingTicket, list_contract_tickets};
use meterchain_models::{self as models, ScheduledCallFailure, TicketPage, schema};
use meterchain_types::Name;
use serde::Deserialize;
use utoipa::IntoParams;

use crate::error::{ApiError, ApiResult};
use crate::http::extract::{Path, Query};
use crate::http::request_scope::RequestScope;
use crate::queries::receipts::ReceiptDecoder;

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct TicketFilter {
    /// The `next_cursor` of the previous page.
    #[param(value_type = Option<schema::Hex>)]
    cursor: Option<String>,
}

/// A contract's tickets whose settlements have not executed yet
#[utoipa::path(
    get,
    path = "/v1/contracts/{name}/tickets",
    operation_id = "listTickets",
    params(("name" = schema::Name, Path, example = "arcade"), TicketFilter),
    responses((status = OK, body = TicketPage))
)]
pub async fn list_tickets(
    scope: RequestScope,
    Path(contract): Path<Name>,
    Query(filter): Query<TicketFilter>,
) -> ApiResult<Response> {
    let cursor =
        (filter.cursor.map(hex::decode).transpose()).map_err(|_| ApiError::invalid_cursor())?;
    let scope = scope.wait_for_state(None).await?;
    scope
        .read_json(move |scope| read_page(scope, contract, cursor.as_deref()))
        .await
}

fn read_page(scope: &RequestScope, contract: Name, cursor: Option<&[u8]>) -> ApiResult<TicketPage> {
    let head = &scope.head.chain_state;
    read_contract(&head.state, &contract)?.ok_or_else(|| ApiError::unknown_contract(contract))?;
    let (tickets, next_cursor) = list_contract_tickets(&head.state, &contract, cursor)?;
    let mut decoder = ReceiptDecoder::new(&scope.context.source.abis, head);
    let describe = |ticket| describe_ticket(&mut decoder, ticket, head.header.slot);
    Ok(TicketPage {
        height: head.header.height,
        tickets: tickets.into_iter().map(describe).collect(),
        next_cursor: next_cursor.map(hex::encode),
    })
}

/// The settlement will run the active code, so the ABI at `slot` gives the arguments their meaning.
fn describe_ticket(
    decoder: &mut ReceiptDecoder<'_>,
    pending: PendingTicket,
    slot: u64,
) -> models::PendingTicket {
    let (due_slot, failure, ticket) = match pending {
        PendingTicket::Queued(ticket) => (ticket.get_commit_slot(), None, ticket),
        PendingTicket::Failed(failed) => {
            let failure = ScheduledCallFailure {
                attempt_count: failed.attempt_count,
                transaction_id: failed.transaction_id,
                error_code: failed.error_code.as_str().into(),
                error_details: decoder.describe_error(failed.error_code, slot),
            };
            (failed.due_slot, Some(failure), failed.ticket)
        }
    };
    let (args, args_hex) = decoder.decode_args(ticket.contract, ticket.action, &ticket.args, slot);
    models::PendingTicket {
        id: ticket.id,
        sender: ticket.sender,
        action: ticket.action,
        args,
        args_hex,
        max_fuel: ticket.max_fuel.to_string(),
        due_slot: due_slot.to_string(),
        failure,
    }
}
