//! Completes a block log that ends below the state checkpoint, as in a copy of a running node.

use anyhow::{Context, anyhow, bail, ensure};
use meterchain_node::NodeConfig;
use meterchain_storage::HistoryStore;
use meterchain_storage::snapshot::TrustAnchor;
use meterchain_types::{FinalBlock, SignedHeader};
use tracing::warn;

use super::is_signed;
use crate::DataDirectory;
use crate::data_directory::run_with_storage;
use crate::files::load_genesis;

/// Appends the blocks up to `checkpoint` from the seeds, or else from the archive. It cannot run on a
/// thread of an async runtime.
pub(crate) fn fetch_missing_blocks(
    config: &NodeConfig,
    directory: &DataDirectory,
    history: &HistoryStore,
    checkpoint: &SignedHeader,
) -> anyhow::Result<()> {
    let genesis = load_genesis(&config.genesis_file)?;
    let anchor = &TrustAnchor::from_genesis(&genesis);
    let create_appender = || BlockAppender::new(history, anchor, checkpoint);
    let fetch_from_seed = |address: &str| {
        let mut appender = create_appender()?;
        let network = directory.create_query_config(config, genesis.is_devnet)?;
        // The node's own runtime can be using the consensus directory.
        let storage = tempfile::tempdir_in(directory.get_path())?;
        run_with_storage(storage.path(), async |context| {
            while !appender.is_complete() {
                let height = appender.parent.height + 1;
                let heights = height..=checkpoint.height.max(height);
                let blocks = network
                    .fetch_seed_blocks(&context, address, history, heights)
                    .await;
                let blocks = blocks.map_err(|error| anyhow!(error))?;
                ensure!(
                    blocks.last().is_some_and(|last| last.certificate.is_some()),
                    "its response ends without a certificate"
                );
                (blocks.into_iter()).try_for_each(|block| appender.append_block(block))?;
            }
            Ok(())
        })
    };
    for address in &config.relay.seeds {
        match fetch_from_seed(address) {
            Ok(()) => return Ok(()),
            Err(error) => warn!(address, "a seed did not supply the blocks: {error:#}"),
        }
    }
    let mut appender = create_appender()?;
    while !appender.is_complete() {
        let height = appender.parent.height + 1;
        if history.find_archived_id(height)?.is_none() {
            bail!("no seed or archive has supplied block {height}");
        }
        history.visit_archived_blocks(height, checkpoint.height.max(height), |block| {
            appender.append_block(block)
        })?;
    }
    Ok(())
}

/// Verifies blocks without executing them, and stores each once a certificate covers it.
struct BlockAppender<'a> {
    history: &'a HistoryStore,
    anchor: &'a TrustAnchor,
    checkpoint: &'a SignedHeader,
    parent: SignedHeader,
    uncertified_blocks: Vec<FinalBlock>,
}

impl<'a> BlockAppender<'a> {
    fn new(
        history: &'a HistoryStore,
        anchor: &'a TrustAnchor,
        checkpoint: &'a SignedHeader,
    ) -> anyhow::Result<Self> {
        let parent = history.read_header(history.get_final_height()?.unwrap_or(0))?;
        Ok(Self {
            history,
            anchor,
            checkpoint,
            parent: parent.context("the final block is not stored")?,
            uncertified_blocks: Vec::new(),
        })
    }

    fn is_complete(&self) -> bool {
        self.parent.height >= self.checkpoint.height && self.uncertified_blocks.is_empty()
    }

    fn append_block(&mut self, final_block: FinalBlock) -> anyhow::Result<()> {
        if self.is_complete() {
            return Ok(());
        }
        let FinalBlock { block, certificate } = &final_block;
        let (header, height) = (&block.header, self.parent.height + 1);
        ensure!(
            header.parent_id == self.parent.id()
                && (height != self.checkpoint.height || header.id() == self.checkpoint.id()),
            "block {height} is not of this node's branch"
        );
        ensure!(
            (certificate.is_some() || header.next_epoch.is_none())
                && is_signed(self.history, self.anchor, header, certificate.as_ref())
                && block.has_matching_body(),
            "block {height} does not verify"
        );
        let is_certified = certificate.is_some();
        self.parent = SignedHeader::clone(header);
        self.uncertified_blocks.push(final_block);
        if is_certified {
            (self.history).append_final(&std::mem::take(&mut self.uncertified_blocks))?;
        }
        Ok(())
    }
}
