//! The genesis file and secret key files.

use std::fs::{File, OpenOptions};
use std::io::{Read, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;

use anyhow::{Context, bail, ensure};
use encoding_rs_io::DecodeReaderBytesBuilder;
use hex::FromHex;
use meterchain_types::Genesis;

/// Reads UTF-8, or the Unicode encoding that a byte order mark names.
pub fn read_text_file(path: &Path) -> std::io::Result<String> {
    Ok(encoding_rs::UTF_8
        .decode(&std::fs::read(path)?)
        .0
        .into_owned())
}

/// Reads a genesis JSON file in the encodings of [`read_text_file`]. Its accounts and rows stay in the file.
pub fn load_genesis(path: &Path) -> anyhow::Result<Genesis> {
    let file_path = path.to_owned();
    let open_file = move || -> std::io::Result<Box<dyn Read>> {
        let mut builder = DecodeReaderBytesBuilder::new();
        Ok(Box::new(
            builder.strip_bom(true).build(File::open(&file_path)?),
        ))
    };
    Genesis::from_json(open_file).map_err(|error| {
        let problem = if error.is_io() {
            "cannot read"
        } else {
            "invalid"
        };
        anyhow::Error::new(error).context(format!("{problem} genesis {}", path.display()))
    })
}

/// Replaces each run of hex digits that could be a secret key, or half of one, by its length.
pub fn mask_keys(text: &str) -> String {
    let hex_runs = text.split(|character: char| !character.is_ascii_hexdigit());
    (hex_runs.filter(|run| run.len() >= 32)).fold(text.to_owned(), |text, run| {
        text.replacen(run, &format!("<{} hex digits>", run.len()), 1)
    })
}

/// Reads a 32-byte secret seed, refusing a file that its group can write or that other users can access.
pub fn read_key_file(path: &Path) -> anyhow::Result<[u8; 32]> {
    match read_key_list(path)?[..] {
        [seed] => Ok(seed),
        _ => bail!(
            "key file {} holds several keys, expected one",
            path.display()
        ),
    }
}

/// Like [`read_key_file`], for a file with one or more seeds, each on its own line.
pub(crate) fn read_key_list(path: &Path) -> anyhow::Result<Vec<[u8; 32]>> {
    let file_name = path.display();
    let text = read_text_file(path).with_context(|| {
        let path = mask_keys(&path.to_string_lossy());
        format!("cannot read key file {path}")
    })?;
    let mode = path.metadata()?.permissions().mode() & 0o777;
    ensure!(
        mode & 0o027 == 0,
        "key file {file_name} has mode {mode:o}, but only its owner may write it and only its group may also read it; run `chmod 600` on it, or mount a secret with mode 0440"
    );
    let seeds: Result<Vec<_>, _> = text.split_whitespace().map(FromHex::from_hex).collect();
    (seeds.ok().filter(|seeds| !seeds.is_empty()))
        .with_context(|| format!("key file {file_name} does not hold 64 hex digits on each line"))
}

/// Writes a secret seed to a new file that only its owner can access.
pub fn write_key_file(path: &Path, seed: &[u8; 32]) -> anyhow::Result<()> {
    OpenOptions::new()
        .write(true)
        .create_new(true)
        .mode(0o600)
        .open(path)
        .and_then(|mut file| writeln!(file, "{}", hex::encode(seed)).and_then(|()| file.sync_all()))
        .with_context(|| format!("cannot create key file {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn secret_key_in_a_path_is_not_printed() {
        let secret = "5e".repeat(32);
        for path in [
            format!("0x{secret}"),
            format!("\"{secret}\","),
            secret.repeat(2),
            secret[..63].to_owned(),
        ] {
            let message = format!("{:#}", read_key_file(Path::new(&path)).unwrap_err());
            assert!(!message.contains(&secret[..32]), "{message}");
            assert!(message.contains("hex digits>"), "{message}");
        }
    }
}
