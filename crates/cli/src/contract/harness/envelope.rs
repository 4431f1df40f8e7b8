//! Gives a test transaction its leading calls, its key and its sponsor.

use anyhow::{Result, anyhow};
use meterchain_sdk::testing::{SigningKey, protocol};
use meterchain_types::{
    Authorization, CallScope, KeyScheme, LeadingCall, Refusal, SignedTransaction, Transaction,
};

/// Returns `transaction` with a signature of the right size and price, or the refusal of a node.
pub fn apply_envelope(
    envelope: protocol::Envelope,
    mut transaction: Transaction,
) -> Result<Result<SignedTransaction, Refusal>> {
    let convert_call = |call: protocol::LeadingCall| {
        Ok(LeadingCall {
            contract: call.contract.as_str().parse()?,
            action: call.action.parse()?,
            args: call.args,
            abi_fingerprint: None,
        })
    };
    if !envelope.leading_calls.is_empty() {
        transaction.options.incarnation = Some(0);
        transaction.options.leading_calls =
            (envelope.leading_calls.into_iter().map(convert_call)).collect::<Result<_>>()?;
    }
    transaction
        .check_calls()
        .map_err(|reason| anyhow!(reason))?;
    let find_excluded_call = |entries: &[String]| {
        let entries = entries.iter().map(|entry| entry.parse());
        let call =
            CallScope::new(entries.collect::<Result<_, _>>()?)?.find_excluded_call(&transaction);
        anyhow::Ok(call.and_then(|call| Some((call.contract, call.action?))))
    };
    if let SigningKey::Session(entries) = &envelope.key
        && let Some((contract, action)) = find_excluded_call(entries)?
    {
        return Ok(Err(Refusal::Unauthorized {
            account: transaction.sender,
            contract,
            action,
        }));
    }
    if let Some(entries) = &envelope.sponsored_calls
        && let Some((contract, action)) = find_excluded_call(entries)?
    {
        return Ok(Err(Refusal::NotSponsored {
            sponsor: "sponsor".parse()?,
            contract,
            action,
        }));
    }
    let placeholder = Authorization::create_placeholder(match envelope.key {
        SigningKey::Passkey => KeyScheme::PasskeyEven,
        _ => KeyScheme::Ed25519,
    });
    Ok(Ok(SignedTransaction::new(transaction, vec![placeholder])))
}
