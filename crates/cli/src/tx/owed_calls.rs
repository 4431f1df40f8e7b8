//! Listing, retrying and cancelling the calls after a draw that failed.

use anyhow::ensure;
use meterchain_client::OwedCall;
use meterchain_types::{CallId, Name, SystemAction};
use serde_json::json;

use crate::call::Call;
use crate::options::NetworkOptions;
use crate::output::Output;
use crate::submit::{Checks, SubmitOptions};

#[derive(clap::Args)]
pub struct ListOptions {
    /// Only the calls that this contract owes
    #[arg(long, value_name = "NAME")]
    debtor: Option<Name>,
    /// Only the calls of this account's transactions
    #[arg(long, value_name = "NAME")]
    sender: Option<Name>,
    #[command(flatten)]
    network: NetworkOptions,
}

#[derive(clap::Args)]
pub struct RetryOptions {
    /// The call's id, from `tx list-owed` or a receipt
    id: CallId,
    /// The account that signs and pays for the attempt
    #[arg(long, value_name = "NAME")]
    sender: Name,
    #[command(flatten)]
    submit: SubmitOptions,
}

#[derive(clap::Args)]
pub struct CancelOptions {
    /// The call's id, from `tx list-owed` or a receipt
    id: CallId,
    #[command(flatten)]
    submit: SubmitOptions,
}

fn describe_call(
    OwedCall {
        call,
        height,
        sender,
        debtor,
    }: &OwedCall,
) -> String {
    let args = (call.args.as_ref()).map_or(call.args_hex.as_deref(), |args| Some(args.0.get()));
    format!(
        "{}\n  {debtor} owes {}.{} {} for {sender}; at height {height} it ended with {}",
        call.id,
        call.contract,
        call.action,
        args.unwrap_or_default(),
        call.error_code.as_deref().unwrap_or_default(),
    )
}

impl ListOptions {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let network = self.network.connect().await?;
        let calls = network
            .client
            .list_owed_calls(self.debtor, self.sender)
            .await?;
        // An empty array cannot be marked as stale.
        ensure!(
            !(calls.is_empty() && output.is_json && network.client.has_stale_answer()),
            "no call was owed at the last block of these nodes, but all of them are stale"
        );
        let text = match calls.is_empty() {
            true => "no call is owed".to_owned(),
            false => Vec::from_iter(calls.iter().map(describe_call)).join("\n"),
        };
        let calls = calls.iter().map(|call| network.mark_staleness(json!(call)));
        output.print_result(&Vec::from_iter(calls), text)
    }
}

impl RetryOptions {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let network = self.submit.network.connect().await?;
        // The simulation reports a call that is not owed.
        let info = match network.client.get_call(self.id).await {
            Err(error) if matches!(error.code(), Some("unknown_call" | "history_unavailable")) => {
                None
            }
            info => Some(info?),
        };
        let proof = hex::decode(info.and_then(|info| info.proof).unwrap_or_default())?;
        let call = Call::system(self.sender, &SystemAction::RetryCall { id: self.id, proof });
        (self.submit)
            .execute_call(&network, call, Checks::default(), output)
            .await
    }
}

impl CancelOptions {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let network = self.submit.network.connect().await?;
        let call = Call::system(Name::OPERATOR, &SystemAction::CancelCall { id: self.id });
        (self.submit)
            .execute_call(&network, call, Checks::default(), output)
            .await
    }
}
