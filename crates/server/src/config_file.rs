//! Reads a node's configuration file.

use std::path::Path;

use anyhow::Context;
use meterchain_archive::ArchiveConfig;
use meterchain_node::NodeConfig;

/// Reads a TOML file. Relative paths in it are relative to the file's directory.
pub fn load_config(path: &Path) -> anyhow::Result<NodeConfig> {
    let text = crate::files::read_text_file(path)
        .with_context(|| format!("cannot read configuration {}", path.display()))?;
    let mut config: NodeConfig = toml::from_str(&text).map_err(|error| {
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
    })?;
    let directory = path.parent().unwrap_or(Path::new(""));
    let key_file = config
        .producer
        .as_mut()
        .map(|producer| &mut producer.key_file);
    for file in [&mut config.genesis_file, &mut config.data_directory]
        .into_iter()
        .chain(key_file)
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
    Ok(config)
}
