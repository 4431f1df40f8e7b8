//! The options that describe a new devnet.

use std::path::{Path, PathBuf};

use anyhow::ensure;
use clap::value_parser;
use meterchain_devnet::{
    CopySettings, DEFAULT_ALLOWANCE_US, DEFAULT_CAPACITY, Devnet, GenesisSettings, Placement,
    Player, Players, RegionLayout, Role, Topology,
};
use meterchain_platform::{SystemClock, WallClock};
use meterchain_types::{Name, PROTOCOL_VERSION, get_slot};

use crate::account_file::{AccountFile, Column};

const MAX_ACCOUNT_COUNT: i64 = 20_000_000;

/// The fields are optional so that resuming can tell a default from an explicit value.
#[derive(Clone, Default, clap::Args)]
pub struct CreationOptions {
    /// The number of producers, p0... [default: 21]
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    pub producers: Option<u16>,
    /// All producers in the order in which they lead, those of one region together [default: p0,p1,...]
    #[arg(long, value_name = "NAME,...", value_delimiter = ',')]
    pub leader_order: Vec<Name>,
    /// The number of followers, f0... [default: 0]
    #[arg(long, value_name = "N")]
    pub followers: Option<u16>,
    /// The number of gateways, g0..., which hold players' connections in front of the followers [default: 0]
    #[arg(long, value_name = "N")]
    pub gateways: Option<u16>,
    /// The number of nodes, s0..., that have producer keys but are not yet in the producer set [default: 0]
    #[arg(long, value_name = "N")]
    pub standbys: Option<u16>,
    /// Divides the nodes among regions with delays and packet loss between them: `four`, or a TOML file
    #[arg(long, value_name = "LAYOUT")]
    pub regions: Option<String>,
    /// The number of accounts, player0... [default: 60000]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(..=MAX_ACCOUNT_COUNT))]
    pub accounts: Option<u32>,
    /// Each generated account's CPU allowance per 24 hours [default: 1000000000000]
    #[arg(long, value_name = "N")]
    pub allowance_us: Option<u64>,
    /// Takes the accounts from the columns name,allowance_us,balance[,used_us] instead of generating them
    #[arg(long, value_name = "CSV")]
    pub accounts_file: Option<PathBuf>,
    /// Starts a new chain with the accounts, code and rows in this file of `snapshot export`, and with devnet keys
    #[arg(long, value_name = "FILE", conflicts_with_all = ["accounts", "allowance_us", "accounts_file"])]
    pub from_snapshot: Option<PathBuf>,
    /// Caps blocks at this many arcade transactions per second; leaders adapt below it [default: 400000, or as in the snapshot]
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(1..))]
    pub capacity: Option<u64>,
    /// The protocol version that the chain starts on [default: the newest, or the snapshot's]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=i64::from(PROTOCOL_VERSION)))]
    pub protocol_version: Option<u32>,
    /// The size of each node's worker pool [default: its share of the cores]
    #[arg(long, value_name = "N")]
    pub worker_threads: Option<usize>,
    /// The slot of the genesis block, which is Unix milliseconds / 500 [default: now]
    #[arg(long, value_name = "SLOT")]
    pub genesis_slot: Option<u64>,
}

impl CreationOptions {
    pub fn create_devnet(
        &self,
        directory: &Path,
        placement: Option<Placement>,
    ) -> anyhow::Result<Devnet> {
        let topology = Topology {
            producer_count: self.producers.unwrap_or(21),
            standby_count: self.standbys.unwrap_or(0),
            follower_count: self.followers.unwrap_or(0),
            gateway_count: self.gateways.unwrap_or(0),
            worker_threads: self.worker_threads,
            placement,
            regions: (self.regions.as_deref().map(RegionLayout::load)).transpose()?,
        };
        let slot = self
            .genesis_slot
            .unwrap_or_else(|| get_slot(SystemClock.now_us()));
        if let Some(snapshot_path) = self.from_snapshot.clone() {
            let settings = CopySettings {
                snapshot_path,
                salt: slot,
                protocol_version: self.protocol_version,
                leader_order: self.leader_order.clone(),
                capacity: self.capacity,
            };
            return Devnet::create_copy(directory, &topology, &settings);
        }
        Devnet::create(
            directory,
            &topology,
            &GenesisSettings {
                slot,
                protocol_version: self.protocol_version.unwrap_or(PROTOCOL_VERSION),
                leader_order: self.leader_order.clone(),
                capacity: self.capacity.unwrap_or(DEFAULT_CAPACITY),
                players: self.list_players()?,
            },
        )
    }

    /// Opens the devnet in `directory`, or creates one if there is none.
    pub fn open_or_create_devnet(&self, directory: &Path) -> anyhow::Result<Devnet> {
        if !Devnet::exists(directory) {
            return self.create_devnet(directory, None);
        }
        let devnet = Devnet::open(directory)?;
        for (role, requested) in [
            (Role::Producer, self.producers),
            (Role::Standby, self.standbys),
            (Role::Follower, self.followers),
            (Role::Gateway, self.gateways),
        ] {
            let count = devnet
                .nodes()
                .iter()
                .filter(|node| node.role == role)
                .count();
            ensure!(
                requested.is_none_or(|requested| usize::from(requested) == count),
                "{} already holds a devnet with {count} {role}s; omit --{role}s to resume it, or choose another --dir",
                directory.display()
            );
        }
        if let Some(path) = &self.from_snapshot {
            ensure!(
                devnet.is_copy_of(path)?,
                "{} already holds a devnet that is not a copy of {}; omit --from-snapshot to resume it, or choose another --dir",
                directory.display(),
                path.display()
            );
        }
        tracing::info!(
            "resuming the devnet in {}; its genesis and configurations stay as they are",
            directory.display()
        );
        Ok(devnet)
    }

    fn list_players(&self) -> anyhow::Result<Players> {
        let Some(path) = &self.accounts_file else {
            return Ok(Players::Generated {
                count: self.accounts.unwrap_or(60_000),
                allowance_us: self.allowance_us.unwrap_or(DEFAULT_ALLOWANCE_US),
            });
        };
        if self.accounts.is_some() || self.allowance_us.is_some() {
            tracing::warn!("--accounts and --allowance-us have no effect with --accounts-file");
        }
        let rows = AccountFile::read_valid_rows(path, &[Column::Balance])?;
        Ok(Players::Listed(
            rows.into_iter()
                .map(|row| Player {
                    name: row.name,
                    allowance_us: row.allowance_us,
                    used_us: row.used_us,
                    balance: row.balance,
                })
                .collect(),
        ))
    }
}
