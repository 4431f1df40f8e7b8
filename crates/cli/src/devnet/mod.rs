//! `meterchain devnet`: test networks and their faults.

mod backfill;
mod creation;
mod status;
mod up;

use std::path::PathBuf;

use meterchain_devnet::{Devnet, Placement, run_supervisor};

pub use self::creation::CreationOptions;
use self::status::print_nodes;
pub use self::up::{READINESS_TIMEOUT, watch_nodes};
use crate::options::{parse_host, parse_positive};
use crate::output::Output;
use crate::runtime::block_on;

#[derive(clap::Subcommand)]
pub enum DevnetCommand {
    /// Creates or resumes a devnet, with one process per node
    Up(up::UpOptions),
    /// Stops all nodes and keeps their data
    Down(Directory),
    /// Shows each node's process, faults and final block
    Status(Directory),
    /// Sends SIGKILL and waits for the exit
    Kill(Selection),
    /// Restarts stopped nodes, without waiting for readiness
    Start(Selection),
    /// Sends SIGSTOP
    Pause(Selection),
    /// Sends SIGCONT
    Resume(Selection),
    /// Cuts these nodes off from the rest; clients still reach every node
    Partition(Selection),
    /// Ends all partitions
    Heal(Directory),
    /// Caps CPU use, to stand in for slow hardware
    Throttle {
        /// The cores that each node may use, such as 0.25
        #[arg(long, value_parser = parse_positive, required_unless_present = "off")]
        cores: Option<f64>,
        /// Removes the cap
        #[arg(long, conflicts_with = "cores")]
        off: bool,
        #[command(flatten)]
        selection: Selection,
    },
    /// Offsets wall clocks, whether the nodes are running or stopped, and across restarts
    Skew {
        /// The offset from the real time; 0 removes it
        #[arg(long, value_name = "N", allow_negative_numbers = true)]
        offset_ms: i64,
        #[command(flatten)]
        selection: Selection,
    },
    /// Delays everything that nodes send to other nodes, also across restarts
    Delay {
        /// The delay; 0 removes it
        #[arg(long, value_name = "N")]
        ms: u32,
        #[command(flatten)]
        selection: Selection,
    },
    /// Drops packets that nodes send to other nodes, also across restarts
    Loss {
        /// The share of the packets, such as 0.1; 0 removes the loss
        #[arg(long, value_name = "N")]
        percent: f64,
        #[command(flatten)]
        selection: Selection,
    },
    /// Caps the traffic between nodes, also across restarts
    Bandwidth {
        /// Each node's limit in each direction; 0 removes it
        #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(..=1_000))]
        mbit_per_second: u32,
        #[command(flatten)]
        selection: Selection,
    },
    /// Slows the syncs of the block log, the state and the consensus journal, also across restarts
    SlowDisk {
        /// The time of each sync; 0 removes the limit
        #[arg(long, value_name = "N")]
        sync_ms: u32,
        #[command(flatten)]
        selection: Selection,
    },
    /// Writes a devnet for separate machines; the same arguments give the same files on each
    Generate(GenerateOptions),
    /// Creates a stopped devnet whose producers already hold a long certified chain
    Backfill(backfill::BackfillOptions),
    /// Runs the background process of a devnet
    #[command(hide = true)]
    Supervise(Directory),
}

#[derive(clap::Args)]
pub struct Directory {
    /// The devnet's directory
    #[arg(
        long = "dir",
        alias = "devnet",
        value_name = "DIRECTORY",
        env = "METERCHAIN_DEVNET"
    )]
    path: PathBuf,
}

#[derive(clap::Args)]
pub struct Selection {
    #[command(flatten)]
    directory: Directory,
    /// Nodes, regions or roles, such as p0 east followers east.producers
    #[arg(value_name = "NODE", required = true)]
    names: Vec<String>,
}

#[derive(clap::Args)]
pub struct GenerateOptions {
    #[command(flatten)]
    directory: Directory,
    /// Host names or IP addresses; nodes are assigned round-robin, producers first
    #[arg(long, value_name = "HOST", required = true, num_args = 1.., value_delimiter = ',', requires = "genesis_slot", value_parser = parse_host)]
    hosts: Vec<String>,
    /// The API port of a host's first node; each node takes three consecutive ports
    #[arg(long, value_name = "PORT", default_value_t = crate::config::DEFAULT_BASE_PORT)]
    base_port: u16,
    /// Each node keeps its data in a subdirectory with its name [default: DIRECTORY/data]
    #[arg(long, value_name = "PATH")]
    data_directory: Option<PathBuf>,
    #[command(flatten)]
    creation: CreationOptions,
}

impl DevnetCommand {
    pub fn run(self, output: Output) -> anyhow::Result<()> {
        match self {
            Self::Up(options) => block_on(options.run(output)),
            Self::Down(directory) => directory.apply_change(output, |devnet| devnet.stop_all()),
            Self::Status(directory) => {
                let devnet = Devnet::open(&directory.path)?;
                print_nodes(output, &devnet, &block_on(devnet.query_nodes())?)
            }
            Self::Kill(selection) => {
                selection.apply_change(output, |devnet, names| devnet.kill_nodes(names))
            }
            Self::Start(selection) => {
                selection.apply_change(output, |devnet, names| devnet.start_nodes(names).map(drop))
            }
            Self::Pause(selection) => {
                selection.apply_change(output, |devnet, names| devnet.set_paused(names, true))
            }
            Self::Resume(selection) => {
                selection.apply_change(output, |devnet, names| devnet.set_paused(names, false))
            }
            Self::Partition(selection) => {
                selection.apply_change(output, |devnet, names| devnet.partition_nodes(names))
            }
            Self::Heal(directory) => {
                directory.apply_change(output, |devnet| devnet.heal_partitions())
            }
            Self::Throttle {
                cores, selection, ..
            } => selection.apply_change(output, |devnet, names| devnet.set_cpu_limit(names, cores)),
            Self::Skew {
                offset_ms,
                selection,
            } => selection.apply_change(output, |devnet, names| {
                devnet.set_clock_offset(names, offset_ms)
            }),
            Self::Delay { ms, selection } => selection.apply_change(output, |devnet, names| {
                devnet.change_limits(names, |limits| limits.delay_ms = ms)
            }),
            Self::Loss { percent, selection } => selection.apply_change(output, |devnet, names| {
                anyhow::ensure!(
                    (0.0..=100.0).contains(&percent),
                    "--percent is {percent}, expected 0 to 100"
                );
                devnet.change_limits(names, |limits| {
                    limits.loss_ppm = (percent * 1e4).round() as u32
                })
            }),
            Self::Bandwidth {
                mbit_per_second,
                selection,
            } => selection.apply_change(output, |devnet, names| {
                devnet.change_limits(names, |limits| {
                    limits.link_mbit_per_second = mbit_per_second
                })
            }),
            Self::SlowDisk { sync_ms, selection } => selection
                .apply_change(output, |devnet, names| {
                    devnet.change_limits(names, |limits| limits.sync_ms = sync_ms)
                }),
            Self::Backfill(options) => options.run(output),
            Self::Generate(options) => options.run(output),
            Self::Supervise(directory) => run_supervisor(&directory.path),
        }
    }
}

impl Directory {
    /// Runs `change`, then prints the state of the processes if JSON is requested.
    fn apply_change(
        &self,
        output: Output,
        change: impl FnOnce(&mut Devnet) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let mut devnet = Devnet::open(&self.path)?;
        change(&mut devnet)?;
        if output.is_json {
            print_nodes(output, &devnet, &devnet.inspect_processes()?)?;
        }
        Ok(())
    }
}

impl Selection {
    fn apply_change(
        &self,
        output: Output,
        change: impl FnOnce(&mut Devnet, &[String]) -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        self.directory.apply_change(output, |devnet| {
            let mut names = Vec::new();
            for selector in &self.names {
                let nodes = devnet.select_nodes(selector)?;
                names.extend(nodes.into_iter().map(|node| node.name.clone()));
            }
            change(devnet, &names)
        })
    }
}

impl GenerateOptions {
    fn run(self, output: Output) -> anyhow::Result<()> {
        let data_directory = std::path::absolute(
            self.data_directory
                .unwrap_or_else(|| self.directory.path.join("data")),
        )?;
        let devnet = self.creation.create_devnet(
            &self.directory.path,
            Some(Placement {
                hosts: self.hosts,
                base_port: self.base_port,
                data_directory,
            }),
        )?;
        print_nodes(output, &devnet, &devnet.inspect_processes()?)
    }
}
