//! `contract call`: sends or simulates one action with JSON arguments.

use anyhow::{Context, Result, ensure};
use meterchain_abi::ExactJson;
use meterchain_types::{AbiFingerprint, Name, SystemAction, SystemRequest, TransactionOptions};

use crate::output::{Output, print_json};
use crate::preflight::{Overrides, check_new_points};
use crate::submit::{Call, Checks, SubmitOptions};

#[derive(clap::Args)]
pub struct CallOptions {
    /// The contract
    contract: Name,
    /// The action
    action: Name,
    /// The arguments, as a JSON object
    #[arg(default_value = "{}")]
    args: String,
    /// The account that signs, and pays unless there is a sponsor
    #[arg(long, value_name = "NAME")]
    sender: Name,
    /// The account that pays, which must have run `account sponsor`
    #[arg(long, value_name = "NAME")]
    sponsor: Option<Name>,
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
        let ExactJson(args) = serde_json::from_str(&self.args)
            .context(r#"the arguments are not JSON, such as '{"amount": 5}'"#)?;
        let network = self.submit.network.connect().await?;
        let mut abi_fingerprint = None;
        let args = if contract == Name::SYSTEM {
            let request = SystemRequest::from_json(action.as_str(), &args)?;
            check_new_points(&request.action)?;
            ensure!(
                self.simulate
                    || !matches!(
                        request.action,
                        SystemAction::SetKeys {
                            account: Name::OPERATOR,
                            ..
                        }
                    ),
                "the operator's new keys need proofs of possession; use `meterchain account rotate-keys operator`"
            );
            request.encode_args()
        } else {
            let abi = network.get_abi(contract).await?;
            if network.accepts_fingerprints().await? {
                abi_fingerprint = Some(AbiFingerprint(
                    abi.get_action(action.as_str())?.compute_fingerprint(),
                ));
            }
            abi.encode_args(action.as_str(), &args)?
        };
        let call = Call {
            sender,
            contract,
            action,
            args,
            options: TransactionOptions {
                draw: None,
                sponsor: self.sponsor,
                abi_fingerprint,
                incarnation: None,
                leading_calls: Box::default(),
            },
        };
        if self.simulate {
            return print_json(&network.mark_staleness(call.simulate(&network.client).await?));
        }
        self.submit
            .execute_call(&network, call.clone(), Checks::default(), output)
            .await?;
        match self.submit.prepare {
            Some(_) => Ok(()),
            None => {
                super::finish_deployment(
                    &network,
                    &call,
                    &Overrides::default(),
                    Some(&self.submit.keys),
                )
                .await
            }
        }
    }
}
