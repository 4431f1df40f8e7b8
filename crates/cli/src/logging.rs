//! Logs and progress on stderr.

use std::io::{IsTerminal, stderr};

use tracing_subscriber::EnvFilter;

/// Libraries log only their errors.
const DEFAULT_FILTER: &str = "error,meterchain=info";

#[derive(Clone, Copy, Default, clap::ValueEnum)]
pub enum LogFormat {
    #[default]
    Text,
    Json,
}

/// A node's lines carry the time and the module; a tool's lines carry only the message.
pub fn install_subscriber(format: LogFormat, is_node: bool) {
    let filter = EnvFilter::new(
        std::env::var("METERCHAIN_LOG")
            .as_deref()
            .unwrap_or(DEFAULT_FILTER),
    );
    let builder = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_writer(stderr)
        .with_ansi(stderr().is_terminal())
        .log_internal_errors(false);
    match format {
        LogFormat::Json => builder.json().flatten_event(true).init(),
        LogFormat::Text if is_node => builder.init(),
        LogFormat::Text => builder.without_time().with_target(false).init(),
    }
}

pub fn report_failure(format: LogFormat, error: &anyhow::Error) {
    let message = mask_passwords(&format!("{error:#}"));
    match format {
        LogFormat::Json => tracing::error!("{message}"),
        LogFormat::Text => eprintln!("error: {message}"),
    }
}

/// Replaces each `USER:PASSWORD@` in `message`, which can quote an argument or a setting.
pub fn mask_passwords(message: &str) -> String {
    let mask_word = |word: &str| {
        let (prefix, address) = word.rsplit_once('@')?;
        let credentials = match prefix.split_once("://") {
            Some((_, credentials)) => credentials,
            None => prefix.trim_start_matches(['\'', '"', '`']),
        };
        let scheme = prefix.strip_suffix(credentials)?;
        (credentials.contains(':')).then(|| format!("{scheme}***@{address}"))
    };
    (message.split_inclusive(char::is_whitespace))
        .map(|word| mask_word(word).unwrap_or_else(|| word.to_owned()))
        .collect()
}
