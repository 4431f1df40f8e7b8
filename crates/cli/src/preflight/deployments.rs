//! The modules under which a contract's rows, events and arguments were written.

use anyhow::Result;
use bytes::Bytes;
use meterchain_abi::Abi;
use meterchain_client::{Client, ContractInfo};

/// One deployment of a contract.
pub(super) struct Deployment {
    pub code: Bytes,
    /// `None` if the module has none.
    pub abi: Option<Abi>,
    pub activation_slot: u64,
    pub is_pending: bool,
}

/// Returns the deployments, newest first.
pub(super) async fn load_history(
    client: &Client,
    deployed: &ContractInfo,
) -> Result<Vec<Deployment>> {
    let mut history = Vec::new();
    for version in deployed.versions.iter().rev() {
        let activation_slot = version.activation_slot;
        let path = format!(
            "/v1/contracts/{}/code?slot={activation_slot}",
            deployed.name
        );
        let code = (client.request_with_retries(|node| node.get_bytes(&path))).await?;
        history.push(Deployment {
            abi: Abi::from_wasm(&code).ok(),
            code,
            activation_slot,
            is_pending: activation_slot > deployed.slot,
        });
    }
    Ok(history)
}

/// Returns the deployments that an item is compared with, each with what `find_item` finds in it.
///
/// Data outlives its declaration, so that is the latest active version that declared it. A version
/// that is not active yet can still become so, and counts as well.
pub(super) fn list_predecessors<'a, T>(
    history: &'a [Deployment],
    find_item: impl Fn(&'a Abi) -> Option<T>,
) -> Vec<(&'a Deployment, T)> {
    let mut predecessors = Vec::new();
    for deployment in history {
        if let Some(item) = deployment.abi.as_ref().and_then(&find_item) {
            predecessors.push((deployment, item));
            if !deployment.is_pending {
                break;
            }
        }
    }
    predecessors
}
