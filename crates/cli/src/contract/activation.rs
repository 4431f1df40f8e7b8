//! What follows a final deployment: its activation, a second check and the build of its indexes.

use std::time::Duration;

use anyhow::{Context, Result};
use meterchain_client::{ChainInfo, Client, ContractInfo};
use meterchain_types::{Hash, Name, SLOT_DURATION_US, SystemAction};

use super::build_indexes::build_indexes;
use crate::call::Call;
use crate::options::{KeyOptions, Network};
use crate::preflight::{Overrides, check_activated_upgrade};

pub(super) const POLL_INTERVAL: Duration = Duration::from_millis(100);
const ACTIVATION_MARGIN: Duration = Duration::from_secs(60);

/// Half of the ten minutes for which a node keeps the state before an activation.
const MAX_CHECKED_AGE_SLOTS: u64 = 600;

/// If `call` is a deployment, which must be final, waits for its activation and checks it again,
/// because the previous code has run until then. Then it builds the indexes, if it has the `keys`.
pub async fn finish_deployment(
    network: &Network,
    call: &Call,
    overrides: &Overrides,
    keys: Option<&KeyOptions>,
) -> Result<()> {
    finish_deployment_unless_replaced(network, call, overrides, keys, None).await
}

/// Like [`finish_deployment`], but with the `receipt_height` of `call`, it also succeeds once a later
/// deployment has replaced the module.
pub async fn finish_deployment_unless_replaced(
    network: &Network,
    call: &Call,
    overrides: &Overrides,
    keys: Option<&KeyOptions>,
    receipt_height: Option<u64>,
) -> Result<()> {
    if let Some(SystemAction::Deploy { code }) = call.decode_system_action() {
        let code_hash = Hash::of_bytes(&code);
        let deployed =
            wait_until_active(&network.client, call.sender, code_hash, receipt_height).await?;
        if deployed.code_hash == Some(code_hash) {
            // The check comes first, because a node keeps the state before the activation only briefly.
            let verdict =
                check_activated_upgrade(&network.client, &deployed, &code, overrides).await;
            let build = build_indexes(network, &deployed, &code, call.sender, keys).await;
            if let (Err(_), Err(error)) = (&verdict, &build) {
                tracing::error!("{error:#}");
            }
            verdict.context("the deployment is active, but checking it again failed")?;
            build.context("the deployment is active")?;
        }
    }
    Ok(())
}

/// Returns whether `call` deploys its contract's latest module, and [`finish_deployment`] can still check that.
pub async fn is_recent_deployment(client: &Client, call: &Call) -> Result<bool> {
    let Some(SystemAction::Deploy { code }) = call.decode_system_action() else {
        return Ok(false);
    };
    Ok(
        (client.find_contract(call.sender).await?).is_some_and(|deployed| {
            deployed.versions.last().is_some_and(|latest| {
                latest.code_hash == Hash::of_bytes(&code)
                    && deployed.slot.saturating_sub(latest.activation_slot) <= MAX_CHECKED_AGE_SLOTS
            })
        }),
    )
}

/// With `receipt_height`, also returns once the latest deployment is of other code.
async fn wait_until_active(
    client: &Client,
    contract: Name,
    code_hash: Hash,
    receipt_height: Option<u64>,
) -> Result<ContractInfo> {
    let is_replaced = |deployed: &ContractInfo| {
        receipt_height.is_some_and(|height| deployed.height >= height)
            && (deployed.versions.last()).is_some_and(|latest| latest.code_hash != code_hash)
    };
    let chain: ChainInfo = (client.request_with_retries(|node| node.get_json("/v1/chain"))).await?;
    let delay_slots = chain.parameters.deployment_delay_slots;
    let delay = Duration::from_micros(delay_slots.saturating_mul(SLOT_DURATION_US));
    tracing::info!("waiting {delay:?} until the code of {contract} is active");
    let poll_contract = async {
        loop {
            match client.find_contract(contract).await? {
                Some(deployed) if deployed.code_hash == Some(code_hash) => return Ok(deployed),
                Some(deployed) if is_replaced(&deployed) => return Ok(deployed),
                _ => tokio::time::sleep(POLL_INTERVAL).await,
            }
        }
    };
    tokio::time::timeout(delay + ACTIVATION_MARGIN, poll_contract)
        .await
        .with_context(|| {
            format!("the deployment is final, but code {code_hash} is not active yet")
        })?
}
