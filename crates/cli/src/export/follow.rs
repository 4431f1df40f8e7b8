//! `meterchain export follow`: a live mirror in a database.

use std::sync::Arc;

use meterchain_mirror::{DatabaseUrl, MirrorOptions, run_mirror};
use serde_json::json;

use crate::options::NetworkOptions;
use crate::output::Output;
use crate::runtime::run_until_interrupted;

#[derive(clap::Args)]
pub struct FollowOptions {
    /// postgresql://USER@HOST:PORT/DATABASE, with the password in PGPASSWORD, or sqlite:FILE
    #[arg(
        long,
        value_name = "URL",
        env = "METERCHAIN_DATABASE",
        hide_env_values = true
    )]
    database: String,
    /// The first block whose receipts and events a new mirror gets [default: the next one]
    #[arg(long, value_name = "HEIGHT")]
    from_height: Option<u64>,
    /// Exits once all tables are complete at this height or a later one
    #[arg(long, value_name = "HEIGHT")]
    until_height: Option<u64>,
    #[command(flatten)]
    network: NetworkOptions,
}

impl FollowOptions {
    pub async fn run(self, output: Output) -> anyhow::Result<()> {
        let password = std::env::var("PGPASSWORD").ok();
        let options = MirrorOptions {
            database: DatabaseUrl::parse(&self.database, password.as_deref())?,
            from_height: self.from_height,
            until_height: self.until_height,
        };
        let client = Arc::new(self.network.connect().await?.client);
        match run_until_interrupted(run_mirror(client, &options)).await? {
            Some(height) => output.print_result(
                &json!({ "height": height }),
                format!("the mirror is complete at height {height}"),
            ),
            None if self.until_height.is_some() => anyhow::bail!(
                "interrupted before the tables were complete at --until-height; the same command resumes"
            ),
            None => Ok(()),
        }
    }
}
