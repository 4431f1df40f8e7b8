//! Generates a certified chain faster than real time, for tests of catching up and benchmarks.

use std::sync::Arc;

use anyhow::{Context, ensure};
use meterchain_chain::{BlockBuilder, Chain, ChainState};
use meterchain_crypto::{
    ProducerKeys, create_certificate, derive_devnet_key, derive_devnet_producer_keys,
    sign_transaction,
};
use meterchain_platform::{Clocks, CpuClock, WallClock, WorkerPool};
use meterchain_server::{DataDirectory, load_genesis};
use meterchain_state::State;
use meterchain_storage::snapshot::{SnapshotExport, SnapshotImport, SnapshotVerifier, TrustAnchor};
use meterchain_storage::{DiskFileSystem, HistoryConfig, HistoryStore, StateStore};
use meterchain_types::{
    Block, BlockContext, FinalBlock, Genesis, Name, SignedHeader, SignedTransaction, SystemAction,
    Transaction,
};
use rayon::prelude::*;
use tracing::info;

use crate::large_state::generate_large_state;
use crate::{Devnet, NodeEntry, Role};

/// The number of blocks per sync.
const BATCH_LENGTH: u64 = 256;
const PROGRESS_INTERVAL_BLOCKS: u64 = 64 * BATCH_LENGTH;

/// The shape of a generated chain.
#[derive(Clone, Copy, Debug)]
pub struct Backfill {
    /// The number of blocks after genesis.
    pub block_count: u64,
    /// The distance between the slots of consecutive blocks.
    pub slots_per_block: u64,
    /// The number of `arcade` rolls that each block is offered.
    pub transactions_per_block: u64,
    /// The number of `arcade` items that the players own from block 1 on.
    pub item_count: u64,
}

/// The stores of a node that gets the generated chain.
struct NodeStores {
    history: HistoryStore,
    state_store: StateStore,
    _directory: DataDirectory,
}

/// Generated blocks are the same on every machine, so their transactions take no time.
struct StoppedClock;

impl WallClock for StoppedClock {
    fn now_us(&self) -> u64 {
        0
    }
}

impl CpuClock for StoppedClock {
    fn thread_cpu_ns(&self) -> u64 {
        0
    }
}

impl Devnet {
    /// Builds and certifies the blocks of `backfill`, and stores them as final in the empty data
    /// directories of `node_names`, or of all producers if it is empty. Returns the last block.
    pub fn generate_history(
        &self,
        backfill: Backfill,
        node_names: &[String],
    ) -> anyhow::Result<Arc<SignedHeader>> {
        let genesis = load_genesis(&self.get_genesis_path())?;
        let stores = self.open_empty_stores(node_names)?;
        let chain = Chain::new(self.chain_id(), WorkerPool::inline());
        let (block, mut head) = chain.create_genesis(&genesis, State::empty())?;
        let senders = genesis.list_account_names()?;
        let scratch_directory = tempfile::tempdir_in(self.directory())?;
        let mut histories = Vec::from_iter(stores.iter().map(|stores| stores.history.clone()));
        if backfill.item_count > 0 {
            // No replay of block 1 gives these items, so the nodes get a snapshot instead of blocks.
            let mut players = senders.clone();
            players.retain(|name| *name != Name::OPERATOR && name.as_str() != "arcade");
            let path = scratch_directory.path();
            head.state =
                generate_large_state(&head, &players, backfill.item_count, &path.join("state"))?;
            let files = Arc::new(DiskFileSystem::open(path.join("history"))?);
            histories = vec![HistoryStore::open(files, HistoryConfig::default())?];
        }
        let mut generator = Generator {
            producer_keys: head
                .epoch
                .producers
                .iter()
                .map(|producer| derive_devnet_producer_keys(producer.name.as_str()))
                .collect(),
            senders,
            chain,
            head,
            backfill,
        };
        let mut blocks = vec![FinalBlock {
            block,
            certificate: None,
        }];
        while !blocks.is_empty() {
            histories.par_iter().try_for_each(|history| {
                history
                    .append_final(&blocks)
                    .and_then(|()| history.maintain(0))
            })?;
            let height = generator.head.header.height;
            if height > 0 && height.is_multiple_of(PROGRESS_INTERVAL_BLOCKS) {
                info!("generated {height} of {} blocks", backfill.block_count);
            }
            blocks = generator.generate_batch()?;
        }
        if backfill.item_count > 0 {
            install_snapshot(&genesis, &generator.head, &histories[0], &stores)?;
        }
        Ok(generator.head.header)
    }

    fn open_empty_stores(&self, node_names: &[String]) -> anyhow::Result<Vec<NodeStores>> {
        let nodes = match node_names {
            [] => Vec::from_iter(
                self.nodes()
                    .iter()
                    .filter(|node| node.role == Role::Producer),
            ),
            names => names
                .iter()
                .map(|name| self.get_node(name))
                .collect::<anyhow::Result<_>>()?,
        };
        let open_stores = |node: &NodeEntry| {
            let directory = DataDirectory::open(&node.data_directory, &self.chain_id())?;
            let (history, state_store) = directory.open_stores(&meterchain_server::load_config(
                &self.get_config_path(&node.name),
            )?)?;
            ensure!(
                history.get_final_height()?.is_none(),
                "node {} already has blocks",
                node.name
            );
            Ok(NodeStores {
                history,
                state_store,
                _directory: directory,
            })
        };
        nodes.into_iter().map(open_stores).collect()
    }
}

fn install_snapshot(
    genesis: &Genesis,
    head: &ChainState,
    history: &HistoryStore,
    stores: &[NodeStores],
) -> anyhow::Result<()> {
    info!("installing the generated state");
    let anchor = TrustAnchor::from_genesis(genesis);
    let block =
        (history.read_block(head.header.height)?).context("the last block is not stored")?;
    let export =
        SnapshotExport::new(anchor.chain_id, block, head.state.clone())?.add_history(history)?;
    stores.par_iter().try_for_each(|stores| {
        let verifier = SnapshotVerifier::new(export.manifest().clone(), &anchor)?;
        let mut import = SnapshotImport::begin(verifier, &stores.state_store)?;
        for part in export.iter_parts() {
            import.import_part(&part?)?;
        }
        import
            .finish()?
            .install(&stores.history, &stores.state_store)?;
        Ok(())
    })
}

struct Generator {
    chain: Chain,
    head: ChainState,
    backfill: Backfill,
    /// In the order of the epoch's producers.
    producer_keys: Vec<ProducerKeys>,
    senders: Vec<Name>,
}

impl Generator {
    fn generate_batch(&mut self) -> anyhow::Result<Vec<FinalBlock>> {
        let block_count = BATCH_LENGTH.min(self.backfill.block_count - self.head.header.height);
        let blocks = (0..block_count)
            .map(|_| self.build_block())
            .collect::<anyhow::Result<Vec<_>>>()?;
        let certify = |block: Block| FinalBlock {
            certificate: Some(create_certificate(
                &self.chain.id(),
                &block.header,
                &self.producer_keys,
            )),
            block,
        };
        Ok(blocks.into_par_iter().map(certify).collect())
    }

    fn build_block(&mut self) -> anyhow::Result<Block> {
        let parent = &self.head.header;
        let context = BlockContext {
            epoch: 0,
            view: parent.view + 1,
            parent_view: parent.view,
            slot: parent.slot + self.backfill.slots_per_block,
        };
        let mut transactions = Vec::new();
        if parent.height + 1 == self.backfill.block_count {
            transactions.push(self.create_epoch_change(context.slot));
        }
        for index in 0..self.backfill.transactions_per_block {
            transactions.push(self.create_roll(
                context.slot,
                parent.height * self.backfill.transactions_per_block + index,
            )?);
        }
        let leader = self
            .head
            .schedule
            .get_leader(context.view)
            .context("the epoch has no producer")?;
        let keys = self
            .producer_keys
            .iter()
            .find(|keys| keys.signing_key().public_key() == leader.public_key)
            .with_context(|| format!("producer {} has no devnet key", leader.name))?;
        let clocks = Clocks {
            wall: Arc::new(StoppedClock),
            cpu: Arc::new(StoppedClock),
        };
        let mut builder = BlockBuilder::new(&self.chain, &self.head, context, keys, clocks)?;
        builder.execute(&transactions)?;
        let (block, head) = builder.seal()?;
        self.head = head;
        Ok(block)
    }

    /// Senders are log-uniform, so some are charged all the time and others stay idle for hours.
    fn create_roll(&self, slot: u64, number: u64) -> anyhow::Result<SignedTransaction> {
        let exponent = (number as f64 * std::f64::consts::SQRT_2).fract();
        let rank = ((self.senders.len() + 1) as f64).powf(exponent) as usize;
        Ok(self.sign_as_sender(Transaction {
            sender: self.senders[rank.min(self.senders.len()) - 1],
            contract: "arcade".parse()?,
            action: "roll".parse()?,
            args: Vec::new(),
            max_cpu_us: 5_000,
            expiry_slot: slot + number % 121,
            salt: number,
            options: Default::default(),
        }))
    }

    /// No consensus journal covers the generated views, so the chain ends its epoch, and the
    /// producers start the next one from its last block.
    fn create_epoch_change(&self, slot: u64) -> SignedTransaction {
        let epoch = &self.head.epoch;
        let action = SystemAction::ScheduleEpoch {
            activation_height: 0,
            protocol_version: epoch.protocol_version,
            producers: epoch.producers.clone(),
            parameters: epoch.parameters.clone(),
        };
        self.sign_as_sender(Transaction {
            sender: Name::OPERATOR,
            contract: Name::SYSTEM,
            action: action.name(),
            args: action.encode_args(),
            max_cpu_us: epoch.parameters.max_transaction_cpu_us,
            expiry_slot: slot,
            salt: 0,
            options: Default::default(),
        })
    }

    fn sign_as_sender(&self, transaction: Transaction) -> SignedTransaction {
        let key = derive_devnet_key(transaction.sender.as_str());
        sign_transaction(&self.chain.id(), transaction, &[&key])
    }
}
