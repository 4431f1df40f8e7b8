//! Listing and cancelling the calls that a contract has scheduled and that have not taken effect.

use std::num::NonZeroUsize;

use anyhow::Result;
use meterchain_client::ScheduledCall;
use meterchain_types::{Name, SystemAction};
use serde_json::json;

use crate::call::Call;
use crate::options::NetworkOptions;
use crate::output::Output;
use crate::receipt::describe_error;
use crate::submit::{Checks, SubmitOptions};

#[derive(clap::Args)]
pub struct ListScheduledOptions {
    /// The contract
    contract: Name,
    /// Only the call of this action under KEY
    #[arg(requires = "key")]
    action: Option<Name>,
    /// The number under which the contract scheduled that action
    key: Option<u64>,
    /// The most calls to print
    #[arg(long, value_name = "N", default_value = "100")]
    limit: NonZeroUsize,
    #[command(flatten)]
    network: NetworkOptions,
}

#[derive(clap::Args)]
pub struct CancelScheduledOptions {
    /// The contract
    contract: Name,
    /// The call's action
    action: Name,
    /// The number under which the contract scheduled that action
    key: u64,
    /// The account that signs: the operator or the contract's own
    #[arg(long, value_name = "NAME", default_value = "operator")]
    sender: Name,
    #[command(flatten)]
    submit: SubmitOptions,
}

fn describe_call(call: &ScheduledCall, slot: u64) -> String {
    let args = (call.args.as_ref()).map_or(call.args_hex.as_deref(), |args| Some(args.0.get()));
    let delay_slots = (call.due_slot.parse().unwrap_or(u64::MAX)).saturating_sub(slot);
    let mut text = format!(
        "{} under key {} with {} is due at slot {}",
        call.action,
        call.key,
        args.unwrap_or_default(),
        call.due_slot
    );
    if delay_slots > 0 {
        text += &format!(", in {} s", delay_slots.div_ceil(2));
    }
    if let Some(failure) = &call.failure {
        text += &format!(
            "\n  attempt {} failed with {}: {}",
            failure.attempt_count,
            describe_error(&json!(failure)).unwrap_or_default(),
            failure.transaction_id
        );
    }
    text
}

impl ListScheduledOptions {
    pub async fn run(self, output: Output) -> Result<()> {
        let (network, contract) = (self.network.connect().await?, self.contract);
        let client = &network.client;
        let page = match self.action.zip(self.key) {
            Some((action, key)) => client.find_scheduled_call(contract, action, key).await?,
            None => (client.list_scheduled_calls(contract, self.limit.get())).await?,
        };
        let mut lines =
            Vec::from_iter((page.calls.iter()).map(|call| describe_call(call, page.slot)));
        if lines.is_empty() {
            lines.push("no such call is pending".into());
        } else if let Some(reason) = &page.wait_reason {
            lines.push(format!("the calls of {contract} wait because of {reason}"));
        }
        if page.next_cursor.is_some() {
            lines.push("more calls are pending; raise --limit to print them".into());
        }
        output.print_result(&network.mark_staleness(json!(page)), lines.join("\n"))
    }
}

impl CancelScheduledOptions {
    pub async fn run(self, output: Output) -> Result<()> {
        let network = self.submit.network.connect().await?;
        let action = SystemAction::CancelScheduledCall {
            contract: self.contract,
            action: self.action,
            key: self.key,
        };
        network.check_action_exists(&action).await?;
        let call = Call::system(self.sender, &action);
        (self.submit)
            .execute_call(&network, call, Checks::default(), output)
            .await
    }
}
