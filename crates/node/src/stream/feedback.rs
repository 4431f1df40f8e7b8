//! The state that a producer's outgoing stream shares with the task that receives the voters' replies.

use std::sync::Arc;

use bytes::Bytes;
use meterchain_consensus::Channel;
use meterchain_platform::{NodeEvent, emit_event};
use meterchain_types::Name;
use parking_lot::Mutex;
use tracing::debug;

use super::flow_control::FlowControl;
use crate::peers::Mesh;
use crate::storage_budget::StorageBudget;
use crate::timer::TimerSource;
use crate::wire::{BlockMessage, FlowMessage, Round};

/// A relayed chunk is relayed again by each voter that gets it, so two repairs reach everyone.
const MAX_REPAIR_COUNT: u8 = 2;

/// Clones share the state.
#[derive(Clone)]
pub(crate) struct StreamFeedback {
    pub timers: TimerSource,
    /// This node's own budget, which the committer maintains.
    pub storage: Arc<Mutex<StorageBudget>>,
    pub(super) flow: Arc<Mutex<FlowControl>>,
    sent: Arc<Mutex<SentChunks>>,
}

/// The encoded chunks of this node's latest stream, each with its number of repairs.
#[derive(Default)]
struct SentChunks {
    round: Round,
    chunks: Vec<(Bytes, u8)>,
}

impl StreamFeedback {
    pub fn new(timers: TimerSource) -> Self {
        Self {
            timers,
            storage: Arc::default(),
            flow: Arc::default(),
            sent: Arc::default(),
        }
    }

    /// Returns what the disks of this node and of a quorum can take from one block.
    pub fn get_storage_budget(&self) -> StorageBudget {
        let quorum_budget = self.flow.lock().get_storage_budget();
        self.storage.lock().intersect(quorum_budget)
    }

    pub(super) fn retain_chunk(&self, round: Round, message: Bytes) {
        let mut sent = self.sent.lock();
        if std::mem::replace(&mut sent.round, round) != round {
            sent.chunks.clear();
        }
        sent.chunks.push((message, 0));
    }

    pub(super) fn handle_message(
        &self,
        mesh: &Mesh,
        peer: Name,
        round: Round,
        message: FlowMessage,
    ) {
        let now = self.timers.get_uptime();
        match message {
            FlowMessage::Probe => {
                let reply = FlowMessage::ProbeReply(*self.storage.lock());
                mesh.send_message(Channel::Blocks, &[peer], &BlockMessage::Flow(round, reply));
            }
            FlowMessage::ProbeReply(storage) => {
                (self.flow.lock()).record_probe_reply(peer, round, storage, now);
            }
            FlowMessage::Replayed { chunk_count } => {
                (self.flow.lock()).record_acknowledgment(peer, round, chunk_count, now);
            }
            FlowMessage::Repair { indexes } => {
                let mut sent = self.sent.lock();
                for index in indexes {
                    if sent.round == round
                        && let Some((message, repair_count)) = sent.chunks.get_mut(index as usize)
                        && *repair_count < MAX_REPAIR_COUNT
                    {
                        debug!(view = round.view, index, %peer, "repaired a chunk");
                        emit_event(NodeEvent::ChunkRepaired);
                        *repair_count += 1;
                        mesh.sender.send(Channel::Blocks, &[peer], message.clone());
                    }
                }
            }
        }
    }
}
