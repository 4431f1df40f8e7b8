//! What a Byzantine producer sends when it leads.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use commonware_consensus::simplex::scheme::ed25519::Scheme;
use commonware_consensus::simplex::types::Proposal;
use commonware_consensus::types::{Epoch, Round, View};
use commonware_cryptography::certificate::Scheme as _;
use commonware_cryptography::sha256::Digest;
use commonware_p2p::{Recipients, Sender};
use commonware_runtime::Clock;
use meterchain_chain::{BlockBuilder, BlockError, ChainState};
use meterchain_consensus::mesh::EpochSender;
use meterchain_consensus::{Channel, MeshSender};
use meterchain_node::wire::{
    self, BlockMessage, BlockPart, ChunkSigner, FlowMessage, ForwardMessage, StreamPosition,
    decode_message, encode_message,
};
use meterchain_testkit::{Forgery, forge_block, sign_block};
use meterchain_types::{
    Block, BlockContext, BlockHeader, Name, encode, get_block_time_us, get_slot,
};
use rand::{Rng, RngExt};

use super::voting::sign_approval;
use super::{ByzantineProducer, ExtremeMessages};
use crate::client::TransactionGenerator;
use crate::runtime::ProcessContext;

const PARENT_POLL_INTERVAL: Duration = Duration::from_millis(10);
const MAX_REPLACEMENT_COUNT: usize = 8;
const PARENT_POLL_COUNT: usize = 30;

/// One turn of a Byzantine leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attack {
    /// A signed block that breaks a rule.
    Forged(Forgery),
    /// A valid block that is dated a day ahead, which would refill every allowance.
    DatedAhead,
    /// Two valid blocks, each sent to some of the peers.
    TwoBlocks,
    /// A valid block whose chunks hold the entries of another block. Requests get the real block.
    MismatchedChunks,
    /// A valid block that only some peers receive. Requests get its header with another body.
    WithheldBlock,
    /// A signed header with an extreme or inconsistent field.
    MalformedHeader,
    /// A proposal of the last final block itself, under the new view.
    RepeatedBlock,
    /// A valid block, with damaged copies of its messages on every channel.
    DamagedMessages,
}

impl Attack {
    /// Returns every attack.
    pub fn list_all() -> Vec<Self> {
        let others = [
            Self::DatedAhead,
            Self::TwoBlocks,
            Self::MismatchedChunks,
            Self::WithheldBlock,
            Self::MalformedHeader,
            Self::RepeatedBlock,
            Self::DamagedMessages,
        ];
        Forgery::ALL
            .iter()
            .copied()
            .map(Self::Forged)
            .chain(others)
            .collect()
    }
}

pub(super) struct Turn {
    pub producer: Arc<ByzantineProducer>,
    pub epoch: Arc<meterchain_types::EpochConfig>,
    pub view: u64,
    pub scheme: Scheme,
    pub votes: EpochSender,
    pub blocks: MeshSender,
}

impl Turn {
    /// Always extends the last final block, which abandons any notarized block above it.
    pub async fn run_attack(mut self, mut context: ProcessContext, awaits_parent: bool) {
        let producer = self.producer.clone();
        let round = wire::Round {
            epoch: self.epoch.epoch,
            view: self.view,
        };
        let names = Vec::from_iter(self.epoch.producers.iter().map(|producer| producer.name));
        let announcement = encode_message(&BlockMessage::Flow(round, FlowMessage::ReportRequest));
        self.blocks.send(Channel::Blocks, &names, announcement);
        for _ in 0..PARENT_POLL_COUNT {
            if awaits_parent
                && producer.checker.lock().get_head().get_next_parent_view() + 1 < self.view
            {
                context.sleep(PARENT_POLL_INTERVAL).await;
            }
        }
        let parent = producer.checker.lock().get_head().clone();
        if parent.epoch.epoch != self.epoch.epoch || parent.get_next_parent_view() >= self.view {
            return;
        }
        let attack = producer.attacks
            [producer.attack_count.load(Ordering::Relaxed) % producer.attacks.len()];
        let now_us = producer.machine.get_true_time_us();
        let slot = parent.header.slot.max(get_slot(now_us)) + 1;
        let claimed_slot = if attack == Attack::DatedAhead {
            slot + 172_800
        } else {
            slot
        };
        let [block, other_block] =
            [(); 2].map(|()| self.build_block(&parent, claimed_slot, context.random()));
        // Whether a block suits a forgery can depend on its draw.
        let replacements = (0..MAX_REPLACEMENT_COUNT)
            .map(|_| self.build_block(&parent, claimed_slot, context.random()));
        let mut blocks = std::iter::once(block).chain(replacements);
        let Some(block) = blocks.find_map(|block| self.alter_block(&parent, block, attack)) else {
            return;
        };
        producer.attack_count.fetch_add(1, Ordering::Relaxed);
        producer
            .checker
            .lock()
            .add_count(format!("attack.{attack:?}"), 1);
        tracing::info!(view = self.view, block_id = %block.id(), "{attack:?}");

        if (producer.extreme_messages).contains(&ExtremeMessages::Stream) {
            let position = StreamPosition::of_header(&block.header);
            (producer.send_extreme_stream(&context, &self.blocks, &names, position)).await;
        }
        let mismatched_block = Block {
            header: block.header.clone(),
            entries: other_block.entries.clone(),
        };
        let served_block = if attack == Attack::WithheldBlock {
            &mismatched_block
        } else {
            &block
        };
        producer
            .served_blocks
            .lock()
            .insert(block.id(), served_block.clone());
        context
            .sleep(Duration::from_micros(
                get_block_time_us(slot).unwrap() - now_us,
            ))
            .await;
        for peer_index in 0..self.epoch.producers.len() {
            let sent_block = match attack {
                Attack::TwoBlocks if context.random() => &other_block,
                Attack::MismatchedChunks => &mismatched_block,
                _ => &block,
            };
            if attack != Attack::WithheldBlock || context.random() {
                self.stream_block(peer_index, sent_block);
            }
            self.send_proposal(peer_index, sent_block, parent.get_next_parent_view());
            if attack == Attack::DamagedMessages {
                self.send_damaged_messages(peer_index, &block, &mut context);
            }
        }
    }

    fn build_block(&self, parent: &ChainState, slot: u64, seed: u64) -> Block {
        let ByzantineProducer {
            checker,
            config,
            machine,
            ..
        } = &*self.producer;
        let context = BlockContext {
            epoch: self.epoch.epoch,
            view: self.view,
            parent_view: parent.get_next_parent_view(),
            slot,
        };
        let mut builder = BlockBuilder::new(
            &checker.lock().chain,
            parent,
            context,
            &config.keys,
            machine.get_clocks(),
        )
        .unwrap();
        builder
            .execute(
                &TransactionGenerator::new(config.chain_id, seed).generate_forgery_targets(slot),
            )
            .unwrap();
        builder.seal().unwrap().0
    }

    /// Returns the block to propose for `attack`, and tells the checker which verdict it must get.
    fn alter_block(&self, parent: &ChainState, block: Block, attack: Attack) -> Option<Block> {
        let ByzantineProducer {
            checker,
            config,
            machine,
            ..
        } = &*self.producer;
        let mut checker = checker.lock();
        let altered = match attack {
            Attack::Forged(forgery) => {
                forge_block(&checker.chain, parent, &block, &config.keys, forgery)?
            }
            Attack::MalformedHeader => {
                let mut header = block.header.header().clone();
                damage_header(&mut header, parent, &mut *machine.rng.lock());
                sign_block(&checker.chain, header, block.entries.to_vec(), &config.keys)
            }
            Attack::RepeatedBlock => {
                return Some(Block {
                    header: parent.header.clone(),
                    ..block
                });
            }
            _ => return Some(block),
        };
        match (attack, checker.chain.apply_block(parent, &altered)) {
            (Attack::Forged(forgery), _) => checker.record_forgery(altered.id(), forgery.rule()),
            (_, Err(BlockError::Invalid(error))) => {
                checker.record_forgery(altered.id(), error.rule())
            }
            _ => {}
        }
        Some(altered)
    }

    fn send_damaged_messages(&mut self, peer_index: usize, block: &Block, rng: &mut impl Rng) {
        let round = StreamPosition::of_header(&block.header).round();
        let transactions: Vec<_> = block
            .entries
            .iter()
            .map(|entry| &entry.transaction)
            .collect();
        let mut messages = self.encode_stream(block);
        messages.push(encode_message(&ForwardMessage::Credit {
            round,
            limit: u64::MAX,
        }));
        messages.push(encode_message(&ForwardMessage::Transactions {
            round: round.add_views(1),
            transactions: encode(&transactions),
        }));
        for mut bytes in messages.into_iter().map(Vec::from) {
            let start = rng.random_range(0..bytes.len());
            bytes[start..]
                .iter_mut()
                .take(8)
                .for_each(|byte| *byte = u8::MAX);
            for channel in [Channel::Blocks, Channel::Transactions] {
                self.blocks.send(
                    channel,
                    &[self.epoch.list_voters()[peer_index].name],
                    bytes.clone().into(),
                );
            }
            // The engine disconnects the sender of a malformed vote, so these are rare.
            if rng.random_ratio(1, 20) {
                self.votes.send(
                    Recipients::One(self.scheme.participants()[peer_index].clone()),
                    bytes,
                    true,
                );
            }
        }
    }

    fn stream_block(&self, peer_index: usize, block: &Block) {
        for message in self.encode_stream(block) {
            self.blocks.send(
                Channel::Blocks,
                &[self.epoch.list_voters()[peer_index].name],
                message,
            );
        }
    }

    fn encode_stream(&self, block: &Block) -> Vec<Bytes> {
        let config = &self.producer.config;
        let mut signer =
            ChunkSigner::new(config.chain_id, StreamPosition::of_header(&block.header));
        let chunks = block
            .entries
            .chunks(1)
            .map(|entries| signer.sign_chunk(entries, config.keys.signing_key()));
        let mut messages: Vec<_> = chunks.map(BlockMessage::Chunk).collect();
        messages.push(BlockMessage::Seal {
            header: block.header.clone(),
            chunk_count: signer.chunk_count(),
        });
        messages.iter().map(encode_message).collect()
    }

    /// In Simplex, the leader's notarize vote is its proposal.
    fn send_proposal(&mut self, peer_index: usize, block: &Block, parent_view: u64) {
        let round = Round::new(Epoch::new(self.epoch.epoch), View::new(self.view));
        let proposal = Proposal::new(round, View::new(parent_view), Digest(block.id().0));
        for vote in sign_approval(&self.scheme, proposal) {
            self.votes.send(
                Recipients::One(self.scheme.participants()[peer_index].clone()),
                vote,
                true,
            );
        }
    }
}

fn damage_header(header: &mut BlockHeader, parent: &ChainState, rng: &mut impl Rng) {
    let field = match rng.random_range(0..9) {
        0 => return header.next_epoch = Some(parent.epoch.clone()),
        1 => return header.parent_id = parent.header.parent_id,
        2 => return header.protocol_version = u32::MAX,
        3 => &mut header.epoch,
        4 => &mut header.view,
        5 => &mut header.parent_view,
        6 => &mut header.height,
        7 => &mut header.slot,
        _ => &mut header.fuel_bucket,
    };
    *field = [0, *field + 1, u64::MAX / 500_000, u64::MAX][rng.random_range(0..4)];
}

impl ByzantineProducer {
    pub(super) fn serve_block(&self, sender: &MeshSender, peer: Name, message: &[u8]) {
        if let Ok(BlockMessage::Request { block_id }) = decode_message(message)
            && let Some(block) = self.served_blocks.lock().get(&block_id)
        {
            let part = BlockPart {
                block_id,
                offset: 0,
                is_last: true,
                bytes: encode(block),
            };
            sender.send(
                Channel::Blocks,
                &[peer],
                encode_message(&BlockMessage::Part(part)),
            );
        }
    }
}
