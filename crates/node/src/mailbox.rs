//! The ledger's input from the consensus engine, the committer and peers.

use std::sync::Arc;

use meterchain_consensus::{Application, Event, ViewContext};
use meterchain_network::{BranchConflict, Network};
use meterchain_platform::DiskOperations;
use meterchain_storage::snapshot::StagedSnapshot;
use meterchain_types::{Certificate, Hash, LocalFault, Name, SignedHeader};
use tokio::sync::{mpsc, oneshot};

use crate::cancellation::ViewTracker;
use crate::seed_shares::ShareInbox;
use crate::wire::{BlockMessage, BlockPart, Round, encode_message};

/// Holds every part of one block of the maximum size, twice.
const PEER_QUEUE_LENGTH: usize = 128;

pub(crate) enum QueryKind {
    /// Is the block built for this view and parent, and valid or still being replayed?
    Verify(ViewContext),
    /// Is the block valid and on this node's disk?
    Certify(Round),
    IsEpochBoundary,
}

/// A question that stays open while data is missing or the block is early. `false` is permanent.
pub(crate) struct Query {
    pub block_id: Hash,
    pub question: QueryKind,
    pub reply: oneshot::Sender<bool>,
}

impl Query {
    pub fn round(&self) -> Option<Round> {
        match &self.question {
            QueryKind::Verify(view) => Some(Round::of_view(view)),
            QueryKind::Certify(round) => Some(*round),
            QueryKind::IsEpochBoundary => None,
        }
    }
}

pub(crate) enum LedgerMessage {
    Propose {
        view: ViewContext,
        reply: oneshot::Sender<Hash>,
    },
    Query(Query),
    Consensus(Event),
    /// The whole stream of a block has arrived. This overtakes its signature checks.
    StreamCompleted(Arc<SignedHeader>),
    CandidateStored(Hash),
    CertificateRelayed(Certificate),
    /// A peer has proven a block of another branch.
    ConflictFound(Box<BranchConflict>),
    SnapshotStaged {
        snapshot: StagedSnapshot,
        reply: oneshot::Sender<()>,
    },
    ImportFailed(LocalFault),
    BlockRequested {
        peer: Name,
        block_id: Hash,
    },
    CompilationRequested {
        peer: Name,
        round: Round,
        code_hashes: Vec<Hash>,
    },
    PartReceived {
        peer: Name,
        part: BlockPart,
    },
}

/// Sends to the ledger without waiting.
#[derive(Clone)]
pub(crate) struct LedgerMailbox {
    local: mpsc::UnboundedSender<LedgerMessage>,
    peer: mpsc::Sender<LedgerMessage>,
    views: ViewTracker,
    disk_operations: DiskOperations,
    /// Bypasses the queues, so that a leader finds all shares at its next step.
    pub shares: ShareInbox,
    /// See [`Self::with_relay`].
    relay: Option<Network>,
}

pub(crate) struct LedgerMessages {
    local: mpsc::UnboundedReceiver<LedgerMessage>,
    peer: mpsc::Receiver<LedgerMessage>,
    pub views: ViewTracker,
}

impl LedgerMessages {
    pub fn try_recv_local(&mut self) -> Option<LedgerMessage> {
        self.local.try_recv().ok()
    }

    pub async fn recv(&mut self) -> Option<LedgerMessage> {
        tokio::select! {
            biased;
            message = self.local.recv() => message,
            message = self.peer.recv() => message,
        }
    }
}

impl LedgerMailbox {
    pub fn new(disk_operations: DiskOperations) -> (Self, LedgerMessages) {
        let (local, local_receiver) = mpsc::unbounded_channel();
        let (peer, peer_receiver) = mpsc::channel(PEER_QUEUE_LENGTH);
        let views = ViewTracker::default();
        (
            Self {
                local,
                peer,
                views: views.clone(),
                disk_operations,
                shares: ShareInbox::default(),
                relay: None,
            },
            LedgerMessages {
                local: local_receiver,
                peer: peer_receiver,
                views,
            },
        )
    }

    /// Also sends each certificate that consensus reports to the node's followers, which then do not
    /// wait for the ledger's current step.
    pub fn with_relay(mut self, network: Network) -> Self {
        self.relay = Some(network);
        self
    }

    /// Queues a message of this node's own, of which there are a few per view.
    pub fn send(&self, message: LedgerMessage) {
        let _ = self.local.send(message);
    }

    /// Queues a message that a peer caused, or drops it if the queue is full.
    pub fn try_send(&self, message: LedgerMessage) {
        if let LedgerMessage::CertificateRelayed(certificate) = &message {
            self.views.record_certificate(certificate);
        }
        let _ = self.peer.try_send(message);
    }

    fn send_query(&self, block_id: Hash, question: QueryKind) -> oneshot::Receiver<bool> {
        let (reply, receiver) = oneshot::channel();
        self.send(LedgerMessage::Query(Query {
            block_id,
            question,
            reply,
        }));
        receiver
    }
}

impl Application for LedgerMailbox {
    fn propose(&self, view: ViewContext) -> oneshot::Receiver<Hash> {
        let (reply, receiver) = oneshot::channel();
        self.send(LedgerMessage::Propose { view, reply });
        receiver
    }

    fn verify(&self, view: ViewContext, block_id: Hash) -> oneshot::Receiver<bool> {
        self.send_query(block_id, QueryKind::Verify(view))
    }

    fn certify(&self, epoch: u64, view: u64, block_id: Hash) -> oneshot::Receiver<bool> {
        self.send_query(block_id, QueryKind::Certify(Round { epoch, view }))
    }

    fn is_epoch_boundary(&self, block_id: Hash) -> oneshot::Receiver<bool> {
        self.send_query(block_id, QueryKind::IsEpochBoundary)
    }

    fn get_disk_operation(&self) -> Option<u64> {
        self.disk_operations.get_progress()
    }

    fn get_build_step(&self) -> Option<u64> {
        Some(self.views.count_build_steps())
    }

    fn report(&self, event: Event) {
        // The message goes first, so that the ledger finds the reason for a cancellation.
        self.send(LedgerMessage::Consensus(event.clone()));
        match event {
            Event::ViewEntered { epoch, view } => self.views.record_entry(Round { epoch, view }),
            Event::Notarized { epoch, view, .. } => {
                self.views.record_notarization(Round { epoch, view })
            }
            Event::Nullified { epoch, view } => {
                self.views.record_nullification(Round { epoch, view })
            }
            Event::Finalized(certificate) => {
                self.views.record_certificate(&certificate);
                if let Some(network) = &self.relay {
                    network.publish_stream(
                        encode_message(&BlockMessage::Certificate(certificate)),
                        None,
                    );
                }
            }
            _ => {}
        }
    }
}
