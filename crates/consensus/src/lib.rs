//! Agreement on block ids among the producers, on Commonware's Simplex engine.
//!
//! This crate never sees a block. The [`Application`] builds, streams, fetches and stores blocks,
//! over the mesh channels that [`start`] returns. `docs/internals/consensus.md` describes the
//! protocol.

mod application;
mod automaton;
mod clock_floor;
mod clock_offset;
mod config;
pub mod control;
mod draw_capacity;
mod driver;
mod duplicate_key;
mod elector;
pub mod gate;
mod journal_store;
mod layered_context;
mod limited_blob;
pub mod mesh;
mod partition;
mod reporter;
mod scheme;
mod status;
mod steady_context;
mod turns;
mod vote_schemes;

use std::sync::Arc;

use commonware_runtime::{Clock, Handle, Metrics, Network, Resolver, Spawner, Storage};
use meterchain_types::{Certificate, EpochConfig, Hash, Name};
use rand::CryptoRng;
use tokio::sync::watch;

pub use application::{Application, Event, ViewContext};
pub use config::ConsensusConfig;
pub use gate::journal::read_journal_certificates;
pub use gate::journal_end::has_journal_end;
pub use gate::record::{RECORD_PARTITION, authorize_voting, read_voting_record};
pub use journal_store::is_journal_partition;
pub use mesh::{Channel, MAX_MESSAGE_BYTES, MeshReceiver, MeshSender};
pub use status::{ConsensusStatus, GateState};
pub use steady_context::SteadyContext;
pub use turns::{ProducerReport, SkipReason};

/// The runtime services that consensus uses.
pub trait RuntimeContext:
    Spawner + Clock + CryptoRng + Network + Resolver + Storage + Metrics
{
}

impl<E: Spawner + Clock + CryptoRng + Network + Resolver + Storage + Metrics> RuntimeContext for E {}

/// The epoch that follows the node's last final block.
#[derive(Clone, Debug)]
pub struct EpochStart {
    /// The epoch's producers.
    pub config: Arc<EpochConfig>,
    /// The last block of the previous epoch, or the genesis block. It is needed only until the
    /// epoch has a final block, so it may be `None` after pruning or a snapshot.
    pub anchor_id: Option<Hash>,
}

/// What the node knows about the chain from outside the producers' mesh.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ChainStatus {
    /// The highest verified certificate in the block log or from any other node, of any epoch.
    pub certificate: Option<Certificate>,
    /// Whether `certificate` includes the answer of every node that was reachable after the start.
    pub is_surveyed: bool,
    /// The same for a survey that allows no extra time for a last block that is old.
    pub is_briefly_surveyed: bool,
    /// Whether the last block, or the genesis, was only seconds old at the start. A chain with an
    /// older genesis may already exist, so its launch waits for the survey.
    pub has_recent_block: bool,
    /// The node's epoch, if the node has caught up with a running chain.
    pub live_epoch: Option<u64>,
    /// The epoch and view of the last block in the block log, unless that block ends its epoch.
    pub applied_round: Option<(u64, u64)>,
}

/// The handles of a running consensus instance.
pub struct Consensus {
    /// Sends the application's messages to other producers.
    pub sender: MeshSender,
    /// Receives [`Channel::Blocks`].
    pub blocks: MeshReceiver,
    /// Receives [`Channel::Transactions`].
    pub transactions: MeshReceiver,
    /// The state of the gate and the peers.
    pub status: ConsensusStatus,
    /// Resolves if consensus stops. The node must then exit.
    pub failure: Handle<ConsensusError>,
}

/// A local fault that stops consensus.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "the messages document the variants")]
pub enum ConsensusError {
    #[error("address {address:?} of producer {name} is invalid, expected host:port")]
    InvalidAddress { name: Name, address: String },
    #[error("public key of producer {0} is not an Ed25519 point")]
    InvalidPublicKey(Name),
    #[error("the block log has neither a certificate of epoch {0} nor the block before that epoch")]
    MissingAnchor(u64),
    #[error("rejoin gate record: {0}")]
    GateRecord(#[from] commonware_storage::metadata::Error),
    #[error("consensus storage: {0}")]
    Storage(#[from] commonware_runtime::Error),
    #[error("the consensus {0} stopped")]
    Stopped(&'static str),
}

/// Joins the producers' mesh and votes in every epoch of `epochs` that lists `config.keys`.
pub fn start<E: RuntimeContext>(
    context: E,
    config: ConsensusConfig,
    application: impl Application,
    epochs: watch::Receiver<EpochStart>,
    chain_status: watch::Receiver<ChainStatus>,
) -> Consensus {
    let mesh::StartedMesh {
        mesh,
        task,
        sender,
        blocks,
        transactions,
    } = mesh::start(context.child("mesh"), &config);
    let status = mesh.status.clone();
    let driver = driver::Driver {
        config,
        application,
        mesh,
        chain_status,
        has_polled: Default::default(),
        is_duplicate: Default::default(),
    };
    let failure = context
        .child("driver")
        .spawn(|context| driver.run(context, task, epochs));
    Consensus {
        sender,
        blocks,
        transactions,
        status,
        failure,
    }
}
