//! `contract call`: sends or simulates one transaction whose calls have JSON arguments.

use anyhow::{Context, Result, ensure};
use meterchain_abi::ExactJson;
use meterchain_types::{AbiFingerprint, LeadingCall, Name, SystemAction, SystemRequest};
use serde_json::Value;

use crate::call::Call;
use crate::options::Network;
use crate::output::{Output, print_json};
use crate::preflight::{Overrides, check_new_points};
use crate::submit::{Checks, SubmitOptions};

#[derive(clap::Args)]
pub struct CallOptions {
    /// The contract
    contract: Name,
    /// The action
    action: Name,
    /// The arguments, as a JSON object
    #[arg(default_value = "{}")]
    args: String,
    /// A further call of the same transaction; repeat it for up to 8 calls, of which only the last may draw
    #[arg(long, num_args = 3, value_names = ["CONTRACT", "ACTION", "ARGS"])]
    then: Vec<String>,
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

fn parse_args(text: &str) -> Result<Value> {
    let ExactJson(args) = serde_json::from_str(text)
        .context(r#"the arguments are not JSON, such as '{"amount": 5}'"#)?;
    Ok(args)
}

impl CallOptions {
    async fn encode_call(
        &self,
        network: &Network,
        contract: Name,
        action: Name,
        args: &Value,
    ) -> Result<LeadingCall> {
        let mut abi_fingerprint = None;
        let args = if contract == Name::SYSTEM {
            let request = SystemRequest::from_json(action.as_str(), args)?;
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
            abi.encode_args(action.as_str(), args)?
        };
        Ok(LeadingCall {
            contract,
            action,
            args,
            abi_fingerprint,
        })
    }

    pub async fn run(self, output: Output) -> Result<()> {
        let mut requests = vec![(self.contract, self.action, parse_args(&self.args)?)];
        for [contract, action, args] in self.then.as_chunks().0 {
            requests.push((contract.parse()?, action.parse()?, parse_args(args)?));
        }
        let network = self.submit.network.connect().await?;
        let mut calls = Vec::new();
        for (contract, action, args) in requests {
            calls.push(self.encode_call(&network, contract, action, &args).await?);
        }
        let call = Call::from_calls(self.sender, self.sponsor, calls, &network.client)?;
        if self.simulate {
            return print_json(&network.mark_staleness(call.simulate(&network.client).await?));
        }
        self.submit
            .execute_call(&network, call.clone(), Checks::default(), output)
            .await?;
        match self.submit.prepare {
            Some(_) => Ok(()),
            None => {
                super::activation::finish_deployment(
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
