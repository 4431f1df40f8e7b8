//! Well-formed messages whose values no honest producer sends.

use std::time::Duration;

use commonware_p2p::Recipients;
use commonware_runtime::Clock;
use meterchain_consensus::control::{Body, ControlSender};
use meterchain_consensus::{Channel, MAX_MESSAGE_BYTES, MeshSender};
use meterchain_node::wire::{
    BlockMessage, ChunkSigner, FlowMessage, ForwardMessage, Fragment, Round, StreamPosition,
    encode_message,
};
use meterchain_testkit::generate_extreme_value;
use meterchain_types::{Name, Signature, encode};
use rand::RngExt;

use super::ByzantineProducer;
use crate::runtime::ProcessContext;

const SEND_INTERVAL: Duration = Duration::from_millis(10);
const GENERATED_FRAGMENT_COUNT: usize = 20;

/// The messages in which a Byzantine producer sends extreme values.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExtremeMessages {
    /// Every kind of the control channel, at any time.
    Control,
    /// Every kind of the application's channels, at any time.
    Application,
    /// Signed chunks and fragments in its own turns.
    Stream,
}

impl ByzantineProducer {
    /// Sends the kinds of [`Self::extreme_messages`] that need no turn.
    pub(super) async fn send_extreme_messages(
        &self,
        context: &ProcessContext,
        control: &ControlSender,
        sender: &MeshSender,
    ) -> ! {
        while !self.extreme_messages.is_empty() {
            context.sleep(SEND_INTERVAL).await;
            let head = self.checker.lock().get_head().clone();
            let names = Vec::from_iter(head.epoch.producers.iter().map(|producer| producer.name));
            let (epoch, view) = (head.epoch.epoch, head.get_next_parent_view() + 1);
            let numbers = [epoch, view, view + 1, view + 2];
            let rng = &mut *self.machine.rng.lock();
            if self.extreme_messages.contains(&ExtremeMessages::Control) {
                let body: Body = generate_extreme_value(rng, &numbers);
                control.send(&Recipients::All, body);
            }
            if (self.extreme_messages).contains(&ExtremeMessages::Application) {
                let round = Round {
                    epoch,
                    view: generate_extreme_value(rng, &numbers[1..]),
                };
                let flow = BlockMessage::Flow(round, generate_extreme_value(rng, &numbers));
                for message in [flow, generate_extreme_value(rng, &numbers)] {
                    sender.send(Channel::Blocks, &names, encode_message(&message));
                }
                let message: ForwardMessage = generate_extreme_value(rng, &numbers);
                sender.send(Channel::Transactions, &names, encode_message(&message));
            }
        }
        std::future::pending().await
    }

    /// Sends `names` chunks that they cannot pass on in one message, and asks for them again.
    pub(super) async fn send_extreme_stream(
        &self,
        context: &ProcessContext,
        sender: &MeshSender,
        names: &[Name],
        position: StreamPosition,
    ) {
        let (chain_id, key) = (self.config.chain_id, self.config.keys.signing_key());
        let send_message =
            |message: &BlockMessage| sender.send(Channel::Blocks, names, encode_message(message));
        let send_fragment = |mut fragment: Fragment| {
            fragment.position = position;
            fragment.signature = key.sign(&fragment.compute_digest(&chain_id));
            send_message(&BlockMessage::Fragment(fragment));
        };
        let mut signer = ChunkSigner::new(chain_id, position);
        if self.machine.rng.lock().random() {
            let encoded = encode(&signer.sign_encoded(vec![0; MAX_MESSAGE_BYTES + 2], key));
            for (index, bytes) in (0..).zip(encoded.chunks(encoded.len().div_ceil(2))) {
                send_fragment(Fragment {
                    position,
                    chunk_index: 0,
                    index,
                    count: 2,
                    bytes: bytes.to_vec(),
                    signature: Signature::ZERO,
                });
            }
        } else {
            let empty_chunk = ChunkSigner::new(chain_id, position).sign_encoded(Vec::new(), key);
            let header_bytes = encode_message(&BlockMessage::RelayChunk(empty_chunk)).len();
            let chunk = signer.sign_encoded(vec![0; MAX_MESSAGE_BYTES - header_bytes], key);
            send_message(&BlockMessage::RelayChunk(chunk));
        }
        for _ in 0..GENERATED_FRAGMENT_COUNT {
            let fragment = generate_extreme_value(&mut *self.machine.rng.lock(), &[]);
            send_fragment(fragment);
        }
        context.sleep(SEND_INTERVAL).await;
        let repair = FlowMessage::Repair {
            indexes: vec![0, 1, u32::MAX],
        };
        send_message(&BlockMessage::Flow(position.round(), repair));
    }
}
