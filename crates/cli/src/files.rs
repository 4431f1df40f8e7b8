//! Reading and creating the files that operators exchange.

use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::Context;
use serde::de::DeserializeOwned;

pub fn read_json_file<T: DeserializeOwned>(path: &Path, description: &str) -> anyhow::Result<T> {
    let text = meterchain_server::read_text_file(path)
        .with_context(|| format!("cannot read {description} {}", path.display()))?;
    serde_json::from_str(&text).with_context(|| format!("invalid {description} {}", path.display()))
}

/// Never replaces an existing file.
pub fn create_new_file(path: &Path, text: &str) -> anyhow::Result<()> {
    File::create_new(path)
        .and_then(|mut file| writeln!(file, "{}", text.trim_end()).and_then(|()| file.sync_all()))
        .with_context(|| format!("cannot create {}", path.display()))
}
