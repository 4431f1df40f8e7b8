//! Headers for states that belong to no chain.

use meterchain_types::{
    BlockHeader, BodyCommitments, Hash, Rules, SeedProof, Signature, SignedHeader,
};

pub fn create_header(height: u64, state_root: Hash) -> SignedHeader {
    let header = BlockHeader {
        incarnation: Default::default(),
        protocol_version: 1,
        epoch: 0,
        view: height,
        parent_view: 0,
        height,
        slot: height,
        parent_id: Hash::ZERO,
        producer: "p0".parse().unwrap(),
        next_epoch: None,
        seed_proof: SeedProof::ZERO,
        seeds_hash: Hash::ZERO,
        fuel_bucket: 0,
        commitments: BodyCommitments::of_entries(Rules::V1, &[]),
        state_root,
    };
    SignedHeader::new(header, Signature::ZERO)
}
