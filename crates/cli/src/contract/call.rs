//! `contract call`: sends or simulates one action with JSON arguments.

use anyhow::{Context, Result};
use meterchain_types::{Name, SystemAction};
use serde_json::Value;

use crate::output::{Output, print_json};
use crate::submit::{Call, SubmitOptions};

#[derive(clap::Args)]
pub struct CallOptions {
    /// The contract
    contract: Name,
    /// The action
    action: Name,
    /// The arguments, as a JSON object
    #[arg(default_value = "{}")]
    args: String,
    /// The account that signs and pays
    #[arg(long, value_name = "NAME")]
    sender: Name,
    /// Prints the simulated receipt and sends nothing
    #[arg(long, conflicts_with_all = ["max_cpu_us", "prepare"])]
    simulate: bool,
    #[command(flatten)]
    submit: SubmitOptions,
}

impl CallOptions {
    pub async fn run(self, output: Output) -> Result<()> {
        let Self {
            contract,
            action,
            sender,
            ..
        } = self;
        let args: Value = serde_json::from_str(&self.args)
            .context(r#"the arguments are not JSON, such as '{"amount": 5}'"#)?;
        let network = self.submit.network.connect().await?;
        let args = if contract == Name::SYSTEM {
            SystemAction::from_json(action.as_str(), &args)?.encode_args()
        } else {
            network
                .get_abi(contract)
                .await?
                .encode_args(action.as_str(), &args)?
        };
        let call = Call {
            sender,
            contract,
            action,
            args,
        };
        if self.simulate {
            return print_json(&call.simulate::<Value>(&network.client).await?);
        }
        self.submit.execute_call_on(&network, call, output).await
    }
}
