//! The operator as the dealer of the keys of deferred draws.

use std::time::Duration;

use anyhow::{Context, ensure};
use meterchain_client::{ChainInfo, DEFAULT_LIFETIME_SLOTS};
use meterchain_crypto::deal_draw_keys;
use meterchain_types::{DrawKeys, Name, Producer, Rules, SystemAction, compute_producers_hash};
use tokio::time::{sleep, timeout};

use crate::call::Call;
use crate::options::Network;
use crate::submit::SubmitOptions;

/// How long `epoch schedule` waits for an epoch that starts at once.
const ACTIVATION_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

pub fn has_deferred_draws(protocol_version: u32) -> bool {
    Rules::find(protocol_version).is_some_and(|rules| rules.has_deferred_draws)
}

/// The secret exists only within this call.
fn deal_keys(producers: &[Producer]) -> anyhow::Result<DrawKeys> {
    deal_draw_keys(producers, rand::random()).context("a producer's seed_key is invalid")
}

/// Returns the keys that a change to `producers` carries, if they need any and `chain` can take them.
pub fn deal_to_next_producers(
    chain: &ChainInfo,
    producers: &[Producer],
) -> anyhow::Result<Option<DrawKeys>> {
    let keeps_keys = chain.has_draw_keys
        && compute_producers_hash(producers) == compute_producers_hash(&chain.producers);
    (has_deferred_draws(chain.protocol_version) && !keeps_keys)
        .then(|| deal_keys(producers))
        .transpose()
}

/// Returns the call of `epoch deal`.
pub fn create_dealing_call(chain: &ChainInfo, replaces_keys: bool) -> anyhow::Result<Call> {
    ensure!(
        has_deferred_draws(chain.protocol_version),
        "draw keys need protocol version 5, and the chain has version {}",
        chain.protocol_version
    );
    ensure!(
        replaces_keys || !chain.has_draw_keys,
        "the producers already have draw keys; --replace deals new ones, and draws the pending tickets again"
    );
    let keys = deal_keys(&chain.producers)?;
    Ok(Call::system(
        Name::OPERATOR,
        &SystemAction::SetDrawKeys { keys },
    ))
}

/// The rules before deferred draws cannot store keys, so this sends them once the new epoch has begun.
pub async fn deal_after_upgrade(network: &Network, submit: &SubmitOptions) -> anyhow::Result<()> {
    let client = &network.client;
    let wait_for_upgrade = async {
        loop {
            match client.get_chain().await {
                Ok(chain) if has_deferred_draws(chain.protocol_version) => return chain,
                _ => sleep(POLL_INTERVAL).await,
            }
        }
    };
    let chain = (timeout(ACTIVATION_TIMEOUT, wait_for_upgrade).await)
        .context("the new epoch has not started")?;
    let call = create_dealing_call(&chain, false)?;
    let max_cpu_us = chain.parameters.max_transaction_cpu_us;
    let expiry_slot = client.get_current_slot() + DEFAULT_LIFETIME_SLOTS;
    let mut keys = submit.keys.load_keys(network).await?;
    keys.remove_surplus(network, Name::OPERATOR).await?;
    let transaction = call.to_transaction(client, max_cpu_us, expiry_slot);
    let transaction = keys.sign_transaction(&chain.chain_id, transaction);
    let result: meterchain_client::TransactionResult =
        client.submit_until_final(&[transaction]).await?.remove(0);
    let is_executed = (result.receipt).is_some_and(|receipt| receipt["outcome"] == "executed");
    ensure!(
        is_executed,
        "set_draw_keys did not execute; its status is {}",
        result.status
    );
    Ok(())
}
