//! The checks of a configuration that need neither the data directory nor the network.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use anyhow::{Context, bail, ensure};
use meterchain_crypto::{SecretKey, derive_devnet_key};
use meterchain_node::NodeConfig;
use meterchain_types::{Genesis, Name, PlayerKey, PublicKey};

use crate::files::read_key_file;
use crate::network_keys::read_network_keys;

/// The keys that someone is likely to copy from a devnet under another name.
static COMMON_DEVNET_KEYS: LazyLock<BTreeMap<PlayerKey, String>> = LazyLock::new(|| {
    let numbered = ["p", "s", "player"]
        .into_iter()
        .flat_map(|prefix| (0..128).map(move |index| format!("{prefix}{index}")));
    numbered
        .chain(["operator", "arcade"].map(str::to_owned))
        .map(|name| (derive_devnet_key(&name).public_key().into(), name))
        .collect()
});

/// Fails if `public_key` is the devnet key of `owner` or of a common devnet name.
pub fn check_key_is_private(owner: Name, public_key: &PlayerKey) -> anyhow::Result<()> {
    let own_name = (PlayerKey::from(derive_devnet_key(owner.as_str()).public_key()) == *public_key)
        .then_some(owner.as_str());
    match own_name.or(COMMON_DEVNET_KEYS.get(public_key).map(String::as_str)) {
        Some(name) => bail!(
            "a key of {owner} is the devnet key of {name}, which anyone can derive; create one with `meterchain key generate`"
        ),
        None => Ok(()),
    }
}

/// Checks that a node may start with `config` and `genesis`, and returns its producer key, if any.
pub fn check_config(config: &NodeConfig, genesis: &Genesis) -> anyhow::Result<Option<PublicKey>> {
    check_addresses(config)?;
    meterchain_api::check_tls_files(&config.api)?;
    meterchain_api::check_cors_origins(&config.api.cors_origins)?;
    ensure!(
        !(config.storage.archive && config.storage.retention_bytes.is_some()),
        "storage.archive keeps every block, so it excludes storage.retention_bytes"
    );
    if let Some(archive) = &config.archive {
        archive.open_archive(genesis.compute_chain_id())?;
    }
    genesis
        .create_epoch_config()
        .validate()
        .context("invalid genesis")?;
    let seed = config
        .producer
        .as_ref()
        .map(|producer| read_key_file(&producer.key_file))
        .transpose()?;
    let public_key = seed.map(|seed| SecretKey::from_seed(seed).public_key());
    read_network_keys(&config.relay.network_key_file, genesis.is_devnet)?;
    if !genesis.is_devnet {
        ensure!(
            config.fault_controls_file.is_none(),
            "fault_controls_file is allowed only with a devnet genesis"
        );
        let producer_keys = genesis
            .producers
            .iter()
            .map(|producer| (producer.name, producer.public_key.into()));
        let operator_keys = genesis
            .accounts
            .iter()
            .filter(|account| account.name == Name::OPERATOR)
            .flat_map(|account| &account.keys)
            .map(|key| (Name::OPERATOR, key.public_key));
        let own_key = public_key
            .map(|key| config.name.parse().map(|name| (name, key.into())))
            .transpose()
            .context("a producer's name is invalid")?;
        producer_keys
            .chain(operator_keys)
            .chain(own_key)
            .try_for_each(|(owner, key)| check_key_is_private(owner, &key))?;
    }
    Ok(public_key)
}

pub(crate) fn check_host_and_port(setting: &str, address: &str) -> anyhow::Result<()> {
    let is_valid = address.rsplit_once(':').is_some_and(|(host, port)| {
        !host.is_empty() && !host.contains(['/', ' ']) && port.parse::<u16>().is_ok()
    });
    ensure!(is_valid, "{setting}: expected host:port, got {address:?}");
    Ok(())
}

fn check_addresses(config: &NodeConfig) -> anyhow::Result<()> {
    let peers = config
        .producer
        .iter()
        .flat_map(|producer| producer.peers.values())
        .map(|address| ("producer.peers", address));
    let seeds = config
        .relay
        .seeds
        .iter()
        .map(|address| ("relay.seeds", address));
    let advertised = config
        .relay
        .advertised_address
        .iter()
        .map(|address| ("relay.advertised_address", address));
    for (setting, address) in peers.chain(seeds).chain(advertised) {
        check_host_and_port(setting, address)?;
    }
    let mut listeners = vec![
        ("api_address", config.api_address),
        ("relay.listen_address", config.relay.listen_address),
    ];
    listeners.extend(
        config
            .producer
            .iter()
            .map(|producer| ("producer.listen_address", producer.listen_address)),
    );
    listeners.extend((config.api.admin_address).map(|address| ("api.admin_address", address)));
    while let Some((setting, address)) = listeners.pop() {
        for (other_setting, other) in &listeners {
            let shares_interface = address.ip() == other.ip()
                || address.ip().is_unspecified()
                || other.ip().is_unspecified();
            ensure!(
                address.port() == 0 || address.port() != other.port() || !shares_interface,
                "{other_setting} and {setting} both use port {}",
                address.port()
            );
        }
    }
    Ok(())
}
