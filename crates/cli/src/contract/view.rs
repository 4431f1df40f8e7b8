//! `contract view`: runs a read-only function without a sender.

use anyhow::{Context, Result, bail};
use meterchain_abi::ExactJson;
use meterchain_types::Name;
use serde_json::{Value, json};

use crate::options::NetworkOptions;
use crate::output::Output;
use crate::receipt::describe_error;

#[derive(clap::Args)]
pub struct ViewOptions {
    /// The contract
    contract: Name,
    /// The view
    view: Name,
    /// The arguments, as a JSON object
    #[arg(default_value = "{}")]
    args: String,
    #[command(flatten)]
    network: NetworkOptions,
}

impl ViewOptions {
    pub async fn run(self, output: Output) -> Result<()> {
        let Self { contract, view, .. } = self;
        let ExactJson(args) = serde_json::from_str(&self.args)
            .context(r#"the arguments are not JSON, such as '{"amount": 5}'"#)?;
        let network = self.network.connect().await?;
        network.get_abi(contract).await?.get_view(view.as_str())?;
        let request = json!({ "contract": contract, "action": view, "args": args });
        let simulation: Value = network.client.simulate_transaction(&request).await?;
        if let Some(error) = describe_error(&simulation) {
            bail!("{contract}.{view} fails with {error}");
        }
        if let Some(bytes) = simulation.get("return_value_hex") {
            bail!("{contract}.{view} returned {bytes}, which does not match its ABI");
        }
        let value = &simulation["return_value"];
        output.print_result(
            &network.mark_staleness(json!({ "value": value })),
            format!("{value:#}"),
        )
    }
}
