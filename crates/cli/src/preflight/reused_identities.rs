//! Keeps an index from trusting the progress row of an earlier deployment.
//!
//! A module that declares an index restarts the progress of any other identity before it writes. A
//! module without the index leaves the progress as it is, so after it the index needs an identity
//! that no earlier deployment had.

use anyhow::{Result, bail};
use meterchain_abi::{Abi, Index};
use meterchain_types::{Hash, Name};

use super::deployments::{Deployment, load_history};
use crate::contract::index_identity::replace_identity;
use crate::options::Network;

/// Gives each index of `code` whose stored progress could be wrong an identity of its own. It is the
/// same for each deployment of that index, until another module omits the index.
pub async fn replace_reused_identities(
    network: &Network,
    contract: Name,
    code: &mut [u8],
) -> Result<()> {
    if Abi::from_wasm(code)?.indexes().is_empty() {
        return Ok(());
    }
    network.wait_for_fresh_node().await?;
    let Some(deployed) = network.client.find_contract(contract).await? else {
        return Ok(());
    };
    let history = load_history(&network.client, &deployed).await?;
    while let Some((index, slot)) = find_reused_identity(&history, &Abi::from_wasm(code)?) {
        let digest = Hash::of_value("meterchain/index-identity/v1", &(&index.identity, slot));
        replace_identity(code, index.identity.as_bytes(), digest)?;
        tracing::info!(
            "index {} gets another identity, which changes the code hash, because the version of slot {slot} did not keep it current",
            index.name
        );
    }
    Ok(())
}

pub(super) fn check_identities(history: &[Deployment], next: &Abi) -> Result<()> {
    if let Some((index, slot)) = find_reused_identity(history, next) {
        bail!(
            "index {} would count as complete, although the version of slot {slot} did not keep it current; use `contract deploy`, with --prepare if needed, which gives it another identity",
            index.name
        );
    }
    Ok(())
}

/// Returns an index whose identity was deployed up to the latest version that did not keep it
/// current, with that version's activation slot.
fn find_reused_identity<'a>(history: &[Deployment], next: &'a Abi) -> Option<(&'a Index, u64)> {
    next.indexes().iter().find_map(|index| {
        let table = next.get_table(&index.table).ok()?;
        let find_identity = |deployment: &Deployment| {
            let previous = deployment.abi.as_ref()?.find_index(&index.name)?;
            (previous.table == index.table).then(|| previous.identity == index.identity)
        };
        // The same text selects other bytes from rows that are reinterpreted.
        let has_same_rows = |deployment: &Deployment| {
            let previous =
                (deployment.abi.as_ref()).and_then(|abi| abi.get_table(&index.table).ok());
            previous.is_some_and(|previous| previous.list_incompatibilities(table).is_empty())
        };
        let gap_position = (history.iter()).position(|deployment| {
            find_identity(deployment).is_none() || !has_same_rows(deployment)
        })?;
        (history[gap_position..].iter())
            .any(|deployment| find_identity(deployment) == Some(true))
            .then_some((index, history[gap_position].activation_slot))
    })
}
