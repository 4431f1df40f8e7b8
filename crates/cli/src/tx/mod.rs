//! `meterchain tx`: signing, sending and inspecting transactions.

mod json_lines;
mod sign;

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum TxCommand {
    /// Signs JSON lines {sender, contract, action, args, max_cpu_us, expiry_slot?} from stdin,
    /// and writes JSON lines {id, transaction}
    Sign(sign::SignOptions),
}

impl TxCommand {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        match self {
            Self::Sign(options) => options.run(output).await,
        }
    }
}
