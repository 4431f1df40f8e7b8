//! `meterchain devnet backfill`.

use anyhow::Context;
use clap::value_parser;
use meterchain_devnet::{Backfill, Placement};
use meterchain_platform::{SystemClock, WallClock};
use meterchain_types::{MAX_LIFETIME_SLOTS, WINDOW_SLOTS, get_slot};
use serde_json::json;

use super::{CreationOptions, Directory};
use crate::options::parse_host;
use crate::output::Output;

#[derive(clap::Args)]
pub struct BackfillOptions {
    #[command(flatten)]
    directory: Directory,
    /// The number of blocks; by default the last one is in the current slot
    #[arg(long, value_name = "N", default_value_t = WINDOW_SLOTS, value_parser = value_parser!(u64).range(1..))]
    blocks: u64,
    /// The distance between blocks; above 1, slots are missed
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u64).range(1..))]
    slots_per_block: u64,
    /// The number of arcade rolls in each block
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u64).range(..=10_000))]
    transactions_per_block: u64,
    /// Gives the players this many arcade items; the nodes then start from a snapshot of the last block
    #[arg(long, value_name = "N", default_value_t = 0)]
    items: u64,
    /// The nodes that get the chain [default: all producers]
    #[arg(long, value_name = "NODE", num_args = 1.., value_delimiter = ',')]
    nodes: Vec<String>,
    /// Places the nodes on separate machines, as `devnet generate` does; run the command on each, with its own --nodes
    #[arg(long, value_name = "HOST", num_args = 1.., value_delimiter = ',', requires = "genesis_slot", value_parser = parse_host)]
    hosts: Vec<String>,
    #[command(flatten)]
    creation: CreationOptions,
}

impl BackfillOptions {
    pub fn run(mut self, output: Output) -> anyhow::Result<()> {
        anyhow::ensure!(
            self.creation.from_snapshot.is_none(),
            "a generated history starts at genesis; use --from-snapshot with `meterchain devnet up`"
        );
        // A node serves snapshots only once its own is older than any transaction can be.
        let idle_slot_count = if self.items > 0 {
            MAX_LIFETIME_SLOTS + 1
        } else {
            0
        };
        let latest_genesis_slot = self
            .blocks
            .checked_mul(self.slots_per_block)
            .and_then(|slot_count| slot_count.checked_add(idle_slot_count))
            .and_then(|slot_count| get_slot(SystemClock.now_us()).checked_sub(slot_count))
            .filter(|latest| {
                self.creation
                    .genesis_slot
                    .is_none_or(|slot| slot <= *latest)
            })
            .with_context(|| {
                format!(
                    "{} blocks that are {} slots apart would end in the future",
                    self.blocks, self.slots_per_block
                )
            })?;
        self.creation
            .genesis_slot
            .get_or_insert(latest_genesis_slot);
        let placement = Placement {
            hosts: self.hosts,
            base_port: crate::config::DEFAULT_BASE_PORT,
            data_directory: std::path::absolute(self.directory.path.join("data"))?,
        };
        let placement = Some(placement).filter(|placement| !placement.hosts.is_empty());
        let devnet = self
            .creation
            .create_devnet(&self.directory.path, placement)?;
        let header = devnet.generate_history(
            Backfill {
                block_count: self.blocks,
                slots_per_block: self.slots_per_block,
                transactions_per_block: self.transactions_per_block,
                item_count: self.items,
            },
            &self.nodes,
        )?;
        let summary = json!({ "final_height": header.height, "final_slot": header.slot, "final_block_id": header.id(), "state_root": header.state_root });
        output.print_result(&summary, format_args!("Generated {} blocks with state root {}.\nStart the nodes with `meterchain devnet up --dir {}`.", header.height, header.state_root, self.directory.path.display()))
    }
}
