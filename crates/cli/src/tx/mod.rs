//! `meterchain tx`: signing, sending and inspecting transactions.

mod json_lines;
mod owed_calls;
mod pending_ids;
mod replay;
mod send;
mod sign;

use std::path::PathBuf;

use meterchain_crypto::SecretKey;
use meterchain_server::read_key_file;
use meterchain_types::{CallId, TransactionId};

pub use self::pending_ids::log_pending_ids_on_signal;
use crate::options::NetworkOptions;
use crate::output::{Output, print_json};
use crate::preflight::Overrides;
use crate::prepared_transaction::PreparedTransaction;

#[derive(clap::Subcommand)]
pub enum TxCommand {
    /// Signs JSON lines {sender, contract, action, args, max_cpu_us, expiry_slot?} from stdin,
    /// and writes JSON lines {id, transaction}
    Sign(sign::SignOptions),
    /// Sends the output of `tx sign` from stdin, and writes each result once it is final
    Send {
        #[command(flatten)]
        overrides: Overrides,
        #[command(flatten)]
        network: NetworkOptions,
    },
    /// Prints a transaction's status and receipt
    Get {
        /// The id of a transaction, or of a call after a draw
        #[arg(value_name = "ID", value_parser = parse_lookup_path)]
        path: String,
        #[command(flatten)]
        network: NetworkOptions,
    },
    /// Lists the calls after a draw that failed and are still owed
    ListOwed(owed_calls::ListOptions),
    /// Runs an owed call again; any account can sign
    Retry(owed_calls::RetryOptions),
    /// Removes an owed call for good, which frees its debtor's storage; the operator signs
    CancelOwed(owed_calls::CancelOptions),
    /// Shows a transaction file that `--prepare` wrote; needs no network
    Show {
        /// The transaction file
        #[arg(value_name = "FILE")]
        path: PathBuf,
    },
    /// Adds a signature to a transaction file; needs no network
    Cosign {
        /// The transaction file
        #[arg(value_name = "FILE")]
        path: PathBuf,
        /// The secret key that signs
        #[arg(long, value_name = "FILE")]
        key_file: PathBuf,
    },
    /// Sends a signed transaction file and waits until it is final
    Submit {
        /// The transaction file, or several copies with different signatures
        #[arg(value_name = "FILE", required = true)]
        paths: Vec<PathBuf>,
        /// Has the effect of --force in `epoch schedule`; a stale file is still refused
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        overrides: Overrides,
        #[command(flatten)]
        network: NetworkOptions,
    },
    /// Reruns a final transaction from its recorded inputs and shows its host calls, fuel and writes
    Replay(replay::ReplayOptions),
}

/// Returns the API path of the transaction or the call whose id is `text`.
fn parse_lookup_path(text: &str) -> Result<String, &'static str> {
    match (text.parse::<TransactionId>(), text.parse::<CallId>()) {
        (Ok(id), _) => Ok(format!("/v1/transactions/{id}")),
        (_, Ok(id)) => Ok(format!("/v1/calls/{id}")),
        _ => Err("expected the 64 hex digits of a transaction id, or the 66 of a call id"),
    }
}

impl TxCommand {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        match self {
            Self::Sign(options) => options.run(output).await,
            Self::Replay(options) => options.run(output).await,
            Self::Send { overrides, network } => {
                send::send_transactions(&network.connect().await?, &overrides, output).await
            }
            Self::ListOwed(options) => options.run(output).await,
            Self::Retry(options) => options.run(output).await,
            Self::CancelOwed(options) => options.run(output).await,
            Self::Get { path, network } => {
                let network = network.connect().await?;
                print_json(&network.mark_staleness(network.client.get_json(&path).await?))
            }
            Self::Show { path } => PreparedTransaction::load(&path)?.print_summary(output),
            Self::Cosign { path, key_file } => {
                let mut prepared = PreparedTransaction::load(&path)?;
                prepared.add_signature(&SecretKey::from_seed(read_key_file(&key_file)?));
                prepared.replace_file(&path)?;
                prepared.print_summary(output)
            }
            Self::Submit {
                paths,
                force,
                mut overrides,
                network,
            } => {
                overrides.is_epoch_forced = force;
                PreparedTransaction::load_copies(&paths)?
                    .submit(&network.connect().await?, overrides, output)
                    .await
            }
        }
    }
}
