//! `meterchain chain`: the two occasions on which a producer votes on the operator's word alone.

mod lost_transactions;
mod resume;

use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use meterchain_crypto::SecretKey;
use meterchain_node::NodeConfig;
use meterchain_server::{
    DataDirectory, SeedAnswer, load_genesis, read_key_file, run_on_worker_stack,
};
use meterchain_storage::{HistoryStore, StateStore, TrustAnchor};
use meterchain_types::Genesis;
use serde_json::json;

use self::resume::{ResumeOptions, sign_recovery};
use crate::options::KeyOptions;
use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum ChainCommand {
    /// Prepares a producer for the first start of a new chain
    ///
    /// Run it once on each producer of the genesis. Never run it after a disk loss, and never from a
    /// startup script: a producer with an empty disk catches up from the others by itself. The files
    /// `KEY_FILE.chains` and `GENESIS_FILE.chains` record the chain, so that the command refuses to
    /// create it again. If the key is read-only, set `record_directory` in the configuration.
    Create {
        /// The stopped node's TOML configuration
        #[arg(long, value_name = "FILE")]
        config: PathBuf,
    },
    /// Lets a producer continue from its last block, after so many disks were lost that the chain halted
    ///
    /// First give every producer the newest blocks that any node or backup has. Final blocks above
    /// --height are lost, and their heights are used again. The first run creates a new incarnation,
    /// which the operator's keys at that height must sign. With an archive, run it first on a node that
    /// writes there, even a follower.
    Resume(ResumeOptions),
    /// Adds the signature of an operator's key to the file that `chain resume` has created
    Sign {
        /// The recovery file
        file: PathBuf,
        #[command(flatten)]
        keys: KeyOptions,
    },
}

impl ChainCommand {
    pub fn run(self, output: Output) -> anyhow::Result<()> {
        match self {
            Self::Create { config } => create_chain(&config, output),
            Self::Resume(options) => run_on_worker_stack(|| options.resume_chain(output)),
            Self::Sign { file, keys } => sign_recovery(&file, &keys, output),
        }
    }
}

/// A node that can continue the chain from its final block.
struct StoppedNode {
    config: NodeConfig,
    genesis: Genesis,
    anchor: TrustAnchor,
    history: HistoryStore,
    state_store: StateStore,
    directory: DataDirectory,
    seed_answers: Vec<SeedAnswer>,
}

impl StoppedNode {
    /// Fails unless the final block is at `height`, and no seed knows a later one that is not abandoned.
    fn open(config: NodeConfig, height: u64) -> anyhow::Result<Self> {
        let genesis = load_genesis(&config.genesis_file)?;
        let anchor = TrustAnchor::from_genesis(&genesis);
        let directory = DataDirectory::open(&config.data_directory, &anchor.chain_id)?;
        let (history, state_store) = directory.open_stores(&config)?;
        directory.finalize_certified_candidates(&history)?;
        let final_height = history.get_final_height()?.unwrap_or(0);
        ensure!(
            final_height == height,
            "{} ends at block {final_height}, expected block {height}",
            config.data_directory.display()
        );
        let seed_answers = directory.query_seeds(&config, &anchor, genesis.is_devnet)?;
        for answer in &seed_answers {
            ensure!(
                answer.final_height <= height
                    || answer.get_incarnation().number < history.get_highest_incarnation_number(),
                "a seed knows the final block {}, which a chain from block {height} would replace; start this node without the command, and it catches up. To abandon that block, first stop every node",
                answer.final_height
            );
        }
        Ok(Self {
            config,
            genesis,
            anchor,
            history,
            state_store,
            directory,
            seed_answers,
        })
    }
}

fn create_chain(config_path: &Path, output: Output) -> anyhow::Result<()> {
    let config = meterchain_server::load_config(config_path)?;
    let Some(producer) = config.producer.clone() else {
        bail!(
            "{} has no [producer] section; a follower needs no such step",
            config_path.display()
        );
    };
    // Beside any other path, the absence of `KEY_FILE.chains` does not show that the chain is new.
    let public_key = SecretKey::from_seed(read_key_file(&producer.key_file)?).public_key();
    ensure!(
        (load_genesis(&config.genesis_file)?.producers.iter())
            .any(|listed| listed.public_key == public_key),
        "{} is not the key of a producer of the genesis; correct producer.key_file, or start a later producer without this command",
        producer.key_file.display()
    );
    let node = StoppedNode::open(config, 0)?;
    let message = "cannot check whether the archive has blocks of this chain";
    if let Some(archived_height) = node
        .history
        .find_last_restorable_height()
        .context(message)?
    {
        bail!(
            "the archive has the final block {archived_height}, which a second chain would replace; start this node without the command, and it catches up"
        );
    }
    ensure!(
        node.history.get_highest_lineage().is_none()
            && (node
                .history
                .list_archived_lineages(&node.anchor)
                .context(message)?)
            .is_empty()
            && (node.seed_answers.iter()).all(|answer| answer.signed_lineage.is_none()),
        "the chain exists and has been resumed; start this node without the command, and it catches up"
    );
    (node.directory).create_chain(&node.config)?;
    let chain_id = node.anchor.chain_id;
    output.print_result(
        &json!({ "chain_id": chain_id, "final_height": 0, "epoch": 0, "abandoned_block_count": 0 }),
        format!(
            "{} will vote on chain {chain_id} after block 0",
            node.config.name
        ),
    )
}
