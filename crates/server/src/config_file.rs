//! Reads a node's configuration file.

use std::path::Path;

use anyhow::Context;
use meterchain_archive::ArchiveConfig;
use meterchain_node::NodeConfig;

use crate::GatewayNodeConfig;

/// The settings of a process that `meterchain node` starts.
pub enum RoleConfig {
    /// A producer or a follower.
    Node(Box<NodeConfig>),
    /// The file has a `[gateway]` section.
    Gateway(Box<GatewayNodeConfig>),
}

/// Reads a TOML file. Relative paths in it are relative to the file's directory.
pub fn load_role_config(path: &Path) -> anyhow::Result<RoleConfig> {
    let directory = path.parent().unwrap_or(Path::new(""));
    if !parse_file::<toml::Table>(path)?.contains_key("gateway") {
        let config = resolve_paths(parse_file(path)?, directory);
        return Ok(RoleConfig::Node(Box::new(config)));
    }
    let mut config: GatewayNodeConfig = parse_file(path)?;
    for file in [&mut config.genesis_file, &mut config.data_directory]
        .into_iter()
        .chain(&mut config.api.tls_certificate_file)
        .chain(&mut config.api.tls_key_file)
        .chain(&mut config.fault_controls_file)
    {
        *file = directory.join(&file);
    }
    Ok(RoleConfig::Gateway(Box::new(config)))
}

/// Like [`load_role_config`], for a command that needs a node with blocks.
pub fn load_config(path: &Path) -> anyhow::Result<NodeConfig> {
    match load_role_config(path)? {
        RoleConfig::Node(config) => Ok(*config),
        RoleConfig::Gateway(_) => anyhow::bail!(
            "{} configures a gateway, which stores no chain; expected a producer or a follower",
            path.display()
        ),
    }
}

fn parse_file<T: serde::de::DeserializeOwned>(path: &Path) -> anyhow::Result<T> {
    let text = crate::files::read_text_file(path)
        .with_context(|| format!("cannot read configuration {}", path.display()))?;
    toml::from_str(&text).map_err(|error| {
        // The error's own text quotes the line, which can hold a password or a secret key.
        let offset = error.span().map_or(0, |span| span.start);
        let line = text
            .bytes()
            .take(offset)
            .filter(|byte| *byte == b'\n')
            .count()
            + 1;
        anyhow::anyhow!(
            "invalid configuration {}: line {line}: {}",
            path.display(),
            error.message()
        )
    })
}

fn resolve_paths(mut config: NodeConfig, directory: &Path) -> NodeConfig {
    let key_file = config
        .producer
        .as_mut()
        .map(|producer| &mut producer.key_file);
    for file in [&mut config.genesis_file, &mut config.data_directory]
        .into_iter()
        .chain(key_file)
        .chain(&mut config.record_directory)
        .chain(
            config
                .archive
                .iter_mut()
                .flat_map(ArchiveConfig::list_paths),
        )
        .chain([&mut config.relay.network_key_file])
        .chain(&mut config.api.tls_certificate_file)
        .chain(&mut config.api.tls_key_file)
        .chain(&mut config.fault_controls_file)
    {
        *file = directory.join(&file);
    }
    config
}
