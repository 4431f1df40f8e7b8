//! Writes a configuration as TOML, with each setting's documentation as its comment.

use documented::DocumentedFields;
use serde::Serialize;
use toml::Table;

use crate::config::NodeConfig;

impl NodeConfig {
    /// Returns a file that lists every setting. Those at their default are commented out.
    pub fn render_with_comments(&self) -> anyhow::Result<String> {
        let sections = [
            (
                "producer",
                self.producer
                    .as_ref()
                    .map(|producer| render_settings(producer, &Table::new(), &[]))
                    .transpose()?,
            ),
            (
                "relay",
                Some(render_settings(&self.relay, &Table::new(), &[])?),
            ),
            ("storage", Some(render_with_defaults(&self.storage)?)),
            (
                "archive",
                self.archive
                    .as_ref()
                    .map(render_with_defaults)
                    .transpose()?,
            ),
            ("api", Some(render_with_defaults(&self.api)?)),
            ("mempool", Some(render_with_defaults(&self.mempool)?)),
            ("admission", Some(render_with_defaults(&self.admission)?)),
        ];
        let mut skipped: Vec<_> = (sections.iter().map(|(name, _)| *name))
            .chain(["timeouts"])
            .collect();
        skipped.extend(
            self.fault_controls_file
                .is_none()
                .then_some("fault_controls_file"),
        );
        let mut text = "# A commented-out setting shows its default. Relative paths start at this file's directory.\n\n".to_owned();
        text += &render_settings(self, &Table::new(), &skipped)?;
        for (name, settings) in sections {
            if let Some(settings) = settings {
                text += &format!(
                    "\n{}[{name}]\n{settings}",
                    format_comment(Self::get_field_docs(name)?)
                );
            }
        }
        Ok(text)
    }
}

fn render_with_defaults<T: DocumentedFields + Serialize + Default>(
    section: &T,
) -> anyhow::Result<String> {
    render_settings(section, &Table::try_from(T::default())?, &[])
}

fn render_settings<T: DocumentedFields + Serialize>(
    section: &T,
    defaults: &Table,
    skipped: &[&str],
) -> anyhow::Result<String> {
    let values = Table::try_from(section)?;
    let render_setting = |(&name, documentation): (&&str, &&str)| {
        let value = values.get(name);
        let prefix = if value == defaults.get(name) { "#" } else { "" };
        format!(
            "{}{prefix}{name} ={}\n",
            format_comment(documentation),
            value.map(|value| format!(" {value}")).unwrap_or_default()
        )
    };
    Ok(T::FIELD_NAMES
        .iter()
        .zip(T::FIELD_DOCS)
        .filter(|(name, _)| !skipped.contains(name))
        .map(render_setting)
        .collect())
}

fn format_comment(documentation: &str) -> String {
    documentation
        .lines()
        .map(|line| format!("# {line}\n"))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_rendered_file_loads_as_the_same_configuration() {
        let config: NodeConfig = toml::from_str(
            r#"
            name = "a \"quoted\" name"
            genesis_file = "genesis.json"
            data_directory = "data"
            producer = { key_file = "key", listen_address = "127.0.0.1:3", peers = { "b.c" = "localhost:6" } }
            relay = { listen_address = "127.0.0.1:2", seeds = ["localhost:5"] }
            api = { cors_origins = ["*"] }
            storage = { retention_bytes = 7 }
            timeouts = { leader_ms = 850 }
            "#,
        )
        .unwrap();
        let text = config.render_with_comments().unwrap();
        let reloaded: NodeConfig = toml::from_str(&text).unwrap();
        assert_eq!(
            Table::try_from(reloaded).unwrap(),
            Table::try_from(config).unwrap()
        );
        assert!(text.contains("\n#archive = false\n"), "{text}");
        assert!(
            text.contains("# The genesis file.\ngenesis_file = "),
            "{text}"
        );
    }
}
