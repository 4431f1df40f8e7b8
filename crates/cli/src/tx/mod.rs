//! `meterchain tx`: signing, sending and inspecting transactions.

mod json_lines;
mod replay;
mod send;
mod sign;

use std::path::PathBuf;

use meterchain_crypto::SecretKey;
use meterchain_node::read_key_file;
use meterchain_types::TransactionId;

use crate::options::NetworkOptions;
use crate::output::{Output, print_json};
use crate::prepared_transaction::PreparedTransaction;

#[derive(clap::Subcommand)]
pub enum TxCommand {
    /// Signs JSON lines {sender, contract, action, args, max_cpu_us, expiry_slot?} from stdin,
    /// and writes JSON lines {id, transaction}
    Sign(sign::SignOptions),
    /// Sends the output of `tx sign` from stdin, and writes each result once it is final
    Send(NetworkOptions),
    /// Prints a transaction's status and receipt
    Get {
        /// The transaction id
        id: TransactionId,
        #[command(flatten)]
        network: NetworkOptions,
    },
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
        /// Has the effect of --force in the command that prepared it; a stale file is still refused
        #[arg(long)]
        force: bool,
        #[command(flatten)]
        network: NetworkOptions,
    },
    /// Reruns a final transaction from its recorded inputs and shows its host calls, fuel and writes
    Replay(replay::ReplayOptions),
}

impl TxCommand {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        match self {
            Self::Sign(options) => options.run(output).await,
            Self::Replay(options) => options.run(output).await,
            Self::Send(network) => {
                send::send_transactions(&network.connect().await?.client, output).await
            }
            Self::Get { id, network } => {
                let network = network.connect().await?;
                let path = format!("/v1/transactions/{id}");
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
                network,
            } => {
                PreparedTransaction::load_copies(&paths)?
                    .submit(&network.connect().await?, force, output)
                    .await
            }
        }
    }
}
