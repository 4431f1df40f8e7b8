//! Creates the certified block from which a copy starts, and its snapshot file.

use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use meterchain_crypto::{create_certificate, derive_devnet_producer_keys};
use meterchain_state::State;
use meterchain_storage::frame_file::{FrameFormat, FrameWriter};
use meterchain_storage::snapshot::{HistoryManifest, Manifest, SnapshotExport};
use meterchain_types::{
    Block, BlockHeader, BodyCommitments, EpochConfig, FinalBlock, Hash, MAX_LIFETIME_SLOTS, Rules,
    SEED_HISTORY_LENGTH, Signature, SignedHeader, encode,
};

/// An empty block with the height after the copied one, and the history that proves it.
///
/// It ends epoch 0, so consensus starts the next epoch from it and needs no journal. Its parent is
/// older than any transaction, so the copy needs no earlier block.
pub(super) struct StartBlock {
    chain_id: Hash,
    block: FinalBlock,
    parent: SignedHeader,
    seeds: Vec<Hash>,
}

/// Returns the slot of the start block's parent, and of the genesis, for a copy of the block `source`.
pub(super) fn compute_parent_slot(source: &BlockHeader) -> u64 {
    source.slot.saturating_sub(MAX_LIFETIME_SLOTS)
}

impl StartBlock {
    /// `seeds` end with that of `source`, and `next_epoch` has the producers of the genesis.
    pub fn new(
        chain_id: Hash,
        source: &SignedHeader,
        mut seeds: Vec<Hash>,
        next_epoch: EpochConfig,
        state_root: Hash,
    ) -> Self {
        let producers = &next_epoch.producers;
        let keys = Vec::from_iter(
            (producers.iter()).map(|producer| derive_devnet_producer_keys(producer.name.as_str())),
        );
        let seed_proof = keys[0].prove_seed(&chain_id);
        let parent = BlockHeader {
            incarnation: Default::default(),
            protocol_version: next_epoch.protocol_version,
            epoch: 0,
            view: 1,
            parent_view: 0,
            height: source.height,
            slot: compute_parent_slot(source),
            parent_id: source.id(),
            producer: producers[0].name,
            next_epoch: None,
            seed_proof: source.seed_proof,
            seeds_hash: Hash::ZERO,
            fuel_bucket: next_epoch.parameters.get_bucket_capacity(),
            commitments: BodyCommitments::of_entries(Rules::LATEST, &[]),
            state_root,
        };
        let parent = SignedHeader::new(parent, Signature::ZERO);
        seeds.push(seed_proof.seed());
        seeds.drain(..seeds.len().saturating_sub(SEED_HISTORY_LENGTH as usize));
        let header = BlockHeader {
            view: parent.view + 1,
            parent_view: parent.view,
            height: parent.height + 1,
            slot: source.slot + 1,
            parent_id: parent.id(),
            next_epoch: Some(Arc::new(next_epoch)),
            seed_proof,
            seeds_hash: (seeds.iter()).fold(Hash::ZERO, |hash, seed| {
                BlockHeader::extend_seeds_hash(&hash, seed)
            }),
            ..BlockHeader::clone(&parent)
        };
        let signature = (keys[0].signing_key()).sign(&header.compute_signing_message(&chain_id));
        let block = Block::new(SignedHeader::new(header, signature), Vec::new());
        Self {
            chain_id,
            block: FinalBlock {
                certificate: Some(create_certificate(&chain_id, &block.header, &keys)),
                block,
            },
            parent,
            seeds,
        }
    }

    pub fn header(&self) -> &SignedHeader {
        &self.block.block.header
    }

    /// Writes the snapshot of this block, whose state is `state`, to `path`.
    pub fn write_snapshot(self, state: State, path: &Path) -> anyhow::Result<()> {
        let export = SnapshotExport::new(self.chain_id, self.block, state)?;
        let manifest = Manifest {
            history: Some(HistoryManifest {
                boundaries: Vec::new(),
                ancestors: vec![self.parent],
                block_counts: Vec::new(),
            }),
            ..export.manifest().clone()
        };
        let file = Arc::new(File::create(path)?);
        let mut writer = FrameWriter::new(file.clone(), FrameFormat::Snapshot)?;
        writer.append_frame(&encode(&manifest))?;
        for part in export.iter_parts() {
            writer.append_frame(&part?)?;
        }
        writer.append_frame(&encode(&(Hash::ZERO, self.seeds)))?;
        writer.finish()?;
        Ok(file.sync_all()?)
    }
}
