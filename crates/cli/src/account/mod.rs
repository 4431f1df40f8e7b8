//! `meterchain account`: players and their keys, allowances and history.

mod changes;
mod history;
mod import;
mod queries;
mod sign_up;

use meterchain_types::Name;

use crate::delegation::AccountRightsCommand;
use crate::options::NetworkOptions;
use crate::output::Output;
use crate::public_key::KeyText;

#[derive(clap::Subcommand)]
pub enum AccountCommand {
    /// Shows an account's allowance, usage and keys
    Show {
        /// The account
        name: Name,
        /// Also shows when a transaction with this max_cpu_us can be sent
        #[arg(long, value_name = "N")]
        required_us: Option<u64>,
        #[command(flatten)]
        network: NetworkOptions,
    },
    /// Lists the accounts that have a full key or a passkey
    Find {
        /// The key
        public_key: KeyText,
        #[command(flatten)]
        network: NetworkOptions,
    },
    /// Lists an account's transactions, newest first, with each charge and the usage after it
    History(history::HistoryOptions),
    #[command(flatten)]
    Change(Box<changes::ChangeCommand>),
    #[command(flatten)]
    Rights(Box<AccountRightsCommand>),
    /// Creates the accounts of a CSV file on a running chain; run it again to resume. The operator signs
    Import(import::ImportOptions),
    /// Serves the game with one-click sign-up; an account with only the right to create accounts signs
    ServeSignUp(sign_up::SignUpOptions),
}

impl AccountCommand {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        match self {
            Self::Show {
                name,
                required_us,
                network,
            } => queries::show_account(&network.connect().await?, name, required_us, output).await,
            Self::Find {
                public_key,
                network,
            } => queries::find_accounts(&network.connect().await?, public_key, output).await,
            Self::History(options) => options.run(output).await,
            Self::Change(command) => command.run(output).await,
            Self::Rights(command) => command.run(output).await,
            Self::Import(options) => options.run(output).await,
            Self::ServeSignUp(options) => options.run(output).await,
        }
    }
}
