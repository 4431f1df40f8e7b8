//! `meterchain export`: receipts, events or a table as one CSV or Parquet file, or all in a database.

mod blocks;
mod follow;
mod formats;
mod spool;
mod table;

use std::path::PathBuf;

use meterchain_export::Subject;
use serde_json::json;

use self::blocks::BlockSelection;
use self::follow::FollowOptions;
use self::formats::Format;
use self::spool::Spool;
use self::table::TableSelection;
use crate::backup::OutputFile;
use crate::options::NetworkOptions;
use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum ExportCommand {
    #[command(flatten)]
    File(Box<FileCommand>),
    /// Keeps rows, events and receipts in PostgreSQL or SQLite, block by block
    Follow(FollowOptions),
}

#[derive(clap::Subcommand)]
pub enum FileCommand {
    /// Saves one row for each final transaction
    Receipts(ExportOptions<BlockSelection>),
    /// Saves one row for each event
    Events(ExportOptions<BlockSelection>),
    /// Saves the rows of a contract's table, all at one height
    Table(ExportOptions<TableSelection>),
}

#[derive(clap::Args)]
pub struct ExportOptions<Selection: clap::Args> {
    #[command(flatten)]
    selection: Selection,
    /// The .csv or .parquet file to create. After an interruption, the same command resumes
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
    #[command(flatten)]
    network: NetworkOptions,
}

impl ExportCommand {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        match self {
            Self::File(command) => command.run(output).await,
            Self::Follow(options) => options.run(output).await,
        }
    }
}

impl FileCommand {
    async fn run(self, output: Output) -> anyhow::Result<()> {
        let (path, network, query) = match &self {
            Self::Receipts(options) => options.describe_query("receipts"),
            Self::Events(options) => options.describe_query("events"),
            Self::Table(options) => options.describe_query("table"),
        };
        let format = Format::from_path(path)?;
        OutputFile::check_absent(path)?;
        let network = network.connect().await?;
        let query = json!({ "chain_id": network.get_chain_id().await?, "query": query });
        let mut spool = Spool::open(path, query)?;
        match &self {
            Self::Receipts(options) => {
                (options
                    .selection
                    .download_rows(&network, Subject::Receipts, &mut spool))
                .await
            }
            Self::Events(options) => {
                (options
                    .selection
                    .download_rows(&network, Subject::Events, &mut spool))
                .await
            }
            Self::Table(options) => options.selection.download_rows(&network, &mut spool).await,
        }?;
        let file = OutputFile::create(path)?;
        let row_count = format.write_rows(&spool, &*file.open_handle()?)?;
        file.commit()?;
        spool.remove()?;
        output.print_result(
            &json!({ "row_count": row_count }),
            format!("exported {row_count} rows to {}", path.display()),
        )
    }
}

impl<Selection: clap::Args + serde::Serialize> ExportOptions<Selection> {
    fn describe_query(&self, subject: &str) -> (&PathBuf, &NetworkOptions, serde_json::Value) {
        (
            &self.output,
            &self.network,
            json!({ subject: self.selection }),
        )
    }
}
