//! `meterchain key`: secret key files.

use std::path::PathBuf;

use meterchain_crypto::ProducerKeys;
use meterchain_server::{read_key_file, write_key_file};
use meterchain_types::Name;
use serde_json::json;

use crate::output::{Output, print_json};
use crate::public_key::{KeyText, ProducerRecord, generate_seed};

#[derive(clap::Subcommand)]
pub enum KeyCommand {
    /// Writes a new secret key that only its owner can read, and prints the public key
    Generate(KeyFile),
    /// Prints the public key of a key file
    Show(KeyFile),
}

#[derive(clap::Args)]
pub struct KeyFile {
    /// The secret key file
    #[arg(value_name = "FILE")]
    path: PathBuf,
    /// Prints the public record of a producer with this name, for `genesis create` and `epoch schedule`
    #[arg(long, value_name = "NAME")]
    producer: Option<Name>,
    /// Prints the key in hex, with a proof of possession
    #[arg(long, conflicts_with = "producer")]
    proof: bool,
}

impl KeyCommand {
    pub fn run(self, output: Output) -> anyhow::Result<()> {
        if let Self::Generate(file) = &self {
            // The thread's generator is ChaCha12, seeded by the operating system.
            write_key_file(&file.path, &generate_seed(&mut rand::rng()))?;
        }
        let (Self::Generate(file) | Self::Show(file)) = self;
        let keys = ProducerKeys::from_seed(read_key_file(&file.path)?);
        let text = match file.producer {
            Some(name) => return print_json(&ProducerRecord::new(name, &keys)),
            None if file.proof => KeyText::with_proof(keys.signing_key()).to_string(),
            None => KeyText::new(keys.signing_key().public_key()).to_string(),
        };
        output.print_result(&json!({ "public_key": text }), &text)
    }
}
