//! The room that a block must have for a transaction.
//!
//! Leaving a transaction out cancels its draws. Everything after the first draw therefore counts at
//! its limit, so that a nearly full block defers wins and losses alike.

use meterchain_types::{
    Input, Receipt, ResourceCost, Rules, SignedTransaction, get_encoded_length,
};
use meterchain_vm::Execution;
use meterchain_vm::limits::{
    MAX_DATA_BYTES, MAX_DEFERRED_ARGUMENT_BYTES, MAX_DRAW_BYTES, MAX_INPUTS, MAX_TOTAL_EVENT_BYTES,
};

/// An upper bound on the names, tags and numbers of an encoded event or call.
const RECORD_OVERHEAD_BYTES: usize = 120;

/// What a run had used and reserved at its first draw.
pub(super) struct FirstDraw {
    /// Of the events and of the leading calls' results.
    output_bytes: usize,
    reserved_fuel: u64,
    /// What growing the memory added to the reservation afterwards.
    extension_fuel: u64,
}

/// Returns `None` if `execution` has not drawn.
pub(super) fn describe_draw(execution: &Execution, renewed_fuel: u64) -> Option<FirstDraw> {
    let events = (execution.events.iter()).take(execution.event_count_before_draw);
    execution.has_drawn.then(|| FirstDraw {
        output_bytes: (events.map(get_encoded_length))
            .chain(execution.leading_results.iter().map(get_encoded_length))
            .fold(0, usize::saturating_add),
        reserved_fuel: execution.reserved_fuel.unwrap_or(0).max(renewed_fuel),
        extension_fuel: execution.extension_fuel,
    })
}

/// Returns an upper bound on a receipt without what precedes the first draw, under rules that
/// limit that separately.
fn compute_max_receipt_bytes(rules: &Rules) -> usize {
    const DATA_BYTES: usize =
        MAX_TOTAL_EVENT_BYTES + MAX_DEFERRED_ARGUMENT_BYTES + MAX_DATA_BYTES + 128;
    let record_count = (rules.engine.max_events).saturating_add(rules.max_deferred_calls);
    (record_count.saturating_mul(RECORD_OVERHEAD_BYTES))
        .saturating_add(DATA_BYTES + MAX_INPUTS * (MAX_DRAW_BYTES + 5))
}

pub(super) fn compute_required_cost(
    rules: &Rules,
    transaction: &SignedTransaction,
    receipt: &Receipt,
    draw: Option<FirstDraw>,
) -> ResourceCost {
    let (fuel, receipt_bytes) = match draw {
        None => (receipt.fuel, get_encoded_length(receipt)),
        Some(draw) => {
            let inputs =
                (receipt.inputs.iter()).take_while(|input| !matches!(input, Input::Random(_)));
            let bytes = (inputs.map(get_encoded_length))
                .chain([draw.output_bytes, compute_max_receipt_bytes(rules)])
                .fold(0, usize::saturating_add);
            let fuel = (receipt.fuel.saturating_sub(draw.extension_fuel)).max(draw.reserved_fuel);
            (
                fuel.saturating_add(compute_max_extension_fuel(rules)),
                bytes,
            )
        }
    };
    let bytes = transaction.as_bytes().len().saturating_add(receipt_bytes);
    ResourceCost {
        fuel,
        bytes: bytes.try_into().unwrap_or(u64::MAX),
        cold_keys: 0,
    }
}

fn compute_max_extension_fuel(rules: &Rules) -> u64 {
    match rules.has_isolated_draws {
        true => rules.engine.fuel.grow_memory.compute_fuel(1),
        false => 0,
    }
}
