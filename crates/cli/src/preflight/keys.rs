//! Keeps mistyped and secret keys off the chain.

use anyhow::ensure;
use meterchain_client::AccountInfo;
use meterchain_types::{Name, PlayerKey, SystemAction};

use crate::options::Network;
use crate::public_key::{check_not_secret, check_point};

fn list_new_keys(action: &SystemAction) -> Vec<PlayerKey> {
    match action {
        SystemAction::CreateAccount { keys, .. } | SystemAction::SetKeys { keys, .. } => {
            keys.iter().map(|key| key.public_key).collect()
        }
        SystemAction::AddKey { key } => vec![key.public_key],
        SystemAction::ScheduleEpoch { producers, .. }
        | SystemAction::ChangeEpoch { producers, .. } => producers
            .iter()
            .map(|producer| PlayerKey::from(producer.public_key))
            .collect(),
        _ => Vec::new(),
    }
}

/// Checks the keys that `action` installs, without a node.
pub fn check_new_points(action: &SystemAction) -> anyhow::Result<()> {
    list_new_keys(action).iter().try_for_each(check_point)
}

pub async fn check_keys(
    network: &Network,
    sender: Name,
    action: &SystemAction,
) -> anyhow::Result<()> {
    // Even a failed action publishes its arguments.
    if let SystemAction::RemoveKey { public_key } = action {
        ensure!(
            list_account_keys(network, sender)
                .await?
                .iter()
                .any(|key| key.id == *public_key),
            "the given value is not a public key of {sender}; `meterchain account show {sender}` lists them"
        );
    }
    let mut new_keys = list_new_keys(action);
    if new_keys.is_empty() {
        return Ok(());
    }
    let producers = network.client.get_chain().await?.producers;
    let mut known_keys = Vec::from_iter(
        producers
            .iter()
            .map(|producer| PlayerKey::from(producer.public_key)),
    );
    // A producer that the chain has already must not block a change of the others.
    if matches!(
        action,
        SystemAction::ScheduleEpoch { .. } | SystemAction::ChangeEpoch { .. }
    ) {
        new_keys.retain(|key| !known_keys.contains(key));
    }
    let owner = match action {
        SystemAction::SetKeys { account, .. } => *account,
        _ => sender,
    };
    known_keys.extend(list_account_keys(network, owner).await?);
    known_keys.extend(list_account_keys(network, Name::OPERATOR).await?);
    known_keys.extend(&new_keys);
    (new_keys.iter()).try_for_each(|key| check_not_secret(key, &known_keys).and(check_point(key)))
}

async fn list_account_keys(network: &Network, name: Name) -> anyhow::Result<Vec<PlayerKey>> {
    let account: Option<AccountInfo> = network.client.find_account(name).await?;
    let keys = account.into_iter().flat_map(|account| account.keys);
    Ok(keys.map(|key| key.public_key).collect())
}
