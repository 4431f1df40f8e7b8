//! `contract deploy`: deploys or upgrades a contract.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use meterchain_client::{
    ChainInfo, Client, ContractInfo, DEFAULT_LIFETIME_SLOTS, TransactionResult,
};
use meterchain_crypto::{derive_devnet_key, sign_transaction};
use meterchain_types::{AccountKey, Name, Rules, SLOT_DURATION_US, SystemAction, decimal};
use meterchain_vm::validate_module;
use serde::Deserialize;
use serde_json::json;

use super::activation::finish_deployment;
use super::module::{check_deployed_module, read_module};
use super::project::Project;
use crate::call::Call;
use crate::options::Network;
use crate::output::Output;
use crate::preflight::{Overrides, replace_reused_identities};
use crate::submit::{Checks, SubmitOptions};

const DEVNET_QUOTA_BYTES: u64 = 1 << 30;
const SETUP_MAX_CPU_US: u64 = 5_000;

#[derive(clap::Args)]
pub struct DeployOptions {
    /// Deploys this module instead of building the project in the working directory
    #[arg(long, value_name = "FILE")]
    module: Option<PathBuf>,
    /// The contract's account; on a devnet it is created if missing [default: the module's name]
    #[arg(long, value_name = "NAME")]
    account: Option<Name>,
    #[command(flatten)]
    overrides: Overrides,
    #[command(flatten)]
    submit: SubmitOptions,
}

#[derive(Default, Deserialize)]
struct Permissions {
    can_deploy: bool,
    #[serde(with = "decimal")]
    storage_quota_bytes: u64,
}

impl DeployOptions {
    pub async fn run(self, output: Output) -> Result<()> {
        let network = self.submit.network.connect().await?;
        let chain = network.client.get_chain().await?;
        let path = self.module.map_or_else(
            || Project::find_current()?.build_module(chain.protocol_version),
            Ok,
        )?;
        let file_name = path
            .file_stem()
            .and_then(|stem| stem.to_str()?.parse().ok());
        let account = self
            .account
            .or(file_name)
            .context("the module's name is not an account name; pass --account NAME")?;
        let mut code = read_module(&path)?;
        let is_sent = self.submit.prepare.is_none();
        // `execute_call` repeats this, but only after the account is set up.
        check_deployed_module(chain.protocol_version, &code)?;
        if is_sent && chain.is_devnet {
            set_up_devnet_account(&network, account).await?;
        }
        replace_reused_identities(&network, account, &mut code).await?;
        wait_for_deployment_interval(&network.client, &chain, account, &code).await?;
        let action = SystemAction::Deploy { code };
        self.submit
            .execute_call(
                &network,
                Call::system(account, &action),
                Checks {
                    overrides: self.overrides.clone(),
                    ..Checks::default()
                },
                output,
            )
            .await?;
        if is_sent {
            let call = Call::system(account, &action);
            finish_deployment(&network, &call, &self.overrides, Some(&self.submit.keys)).await?;
        }
        Ok(())
    }
}

/// Waits until `code` no longer follows the previous deployment of `contract` too soon.
async fn wait_for_deployment_interval(
    client: &Client,
    chain: &ChainInfo,
    contract: Name,
    code: &[u8],
) -> Result<()> {
    let rules = Rules::find(chain.protocol_version).unwrap_or(Rules::LATEST);
    let interval_slots = validate_module(rules, code)?.deployment_interval_slots;
    let is_too_soon = |deployed: ContractInfo| {
        deployed.versions.last().is_some_and(|latest| {
            let slot =
                (latest.activation_slot).saturating_sub(chain.parameters.deployment_delay_slots);
            deployed.slot + 1 < slot + interval_slots
        })
    };
    // The count also bounds the wait if the delay has changed since that deployment.
    for _ in 0..=interval_slots {
        if !client
            .find_contract(contract)
            .await?
            .is_some_and(is_too_soon)
        {
            break;
        }
        tokio::time::sleep(Duration::from_micros(SLOT_DURATION_US)).await;
    }
    Ok(())
}

/// Does what the operator of a real network does before an account's first deployment.
async fn set_up_devnet_account(network: &Network, account: Name) -> Result<()> {
    let permissions: Option<Permissions> = network.client.find_account(account).await?;
    if permissions.is_none() {
        tracing::info!("creating the devnet account {account}");
        let action = SystemAction::CreateAccount {
            name: account,
            keys: vec![AccountKey::full(
                derive_devnet_key(account.as_str()).public_key(),
            )],
            threshold: 1,
            allowance_us: meterchain_devnet::DEFAULT_ALLOWANCE_US,
            used_us: 0,
        };
        run_operator_actions(network, &[action]).await?;
    }
    let Permissions {
        can_deploy,
        storage_quota_bytes,
    } = permissions.unwrap_or_default();
    if can_deploy {
        return Ok(());
    }
    let actions = [
        SystemAction::SetQuota {
            account,
            storage_quota_bytes: storage_quota_bytes.max(DEVNET_QUOTA_BYTES),
        },
        SystemAction::SetDeployPermission {
            account,
            can_deploy: true,
        },
    ];
    run_operator_actions(network, &actions).await
}

async fn run_operator_actions(network: &Network, actions: &[SystemAction]) -> Result<()> {
    let (chain_id, key) = (
        network.get_chain_id().await?,
        derive_devnet_key(Name::OPERATOR.as_str()),
    );
    let expiry_slot = network.client.get_current_slot() + DEFAULT_LIFETIME_SLOTS;
    let sign_action = |action| {
        sign_transaction(
            &chain_id,
            Call::system(Name::OPERATOR, action).to_transaction(
                &network.client,
                SETUP_MAX_CPU_US,
                expiry_slot,
            ),
            &[&key],
        )
    };
    let transactions: Vec<_> = actions.iter().map(sign_action).collect();
    let results: Vec<TransactionResult> = network.client.submit_until_final(&transactions).await?;
    for (action, result) in actions.iter().zip(results) {
        let is_executed = result
            .receipt
            .as_ref()
            .is_some_and(|receipt| receipt["error_code"].is_null());
        ensure!(
            is_executed,
            "the operator's {} did not execute: {}",
            action.name(),
            json!(result)
        );
    }
    Ok(())
}
