//! Generates certified blocks whose entries are never executed.

use std::sync::Arc;

use meterchain_crypto::{ProducerKeys, create_certificate, derive_devnet_key, sign_transaction};
use meterchain_types::{
    Block, BlockEntry, BlockHeader, BodyCommitments, CallReceipt, EpochConfig, FinalBlock, Hash,
    Incarnation, MAX_BLOCK_BYTES, Name, PROTOCOL_VERSION, Parameters, Producer, Receipt, Rules,
    SeedProof, SignedHeader, SignedTransaction, Transaction, Version,
};

pub const CHAIN_ID: Hash = Hash([7; 32]);
const SIGNER_COUNT: usize = 2;

pub struct TestChain {
    pub blocks: Vec<FinalBlock>,
    pub genesis_epoch: Arc<EpochConfig>,
    /// The size of the one transaction in each new block.
    pub payload_bytes: usize,
    /// The calls after the draw of that transaction.
    pub calls: Vec<CallReceipt>,
    /// The protocol version that each new epoch boundary announces.
    pub next_protocol_version: u32,
    /// The protocol version and the incarnation in each new header.
    pub header_version: (u32, Incarnation),
    /// The difference between the slot and the height of each new block.
    pub slot_offset: u64,
    /// Every epoch has this many blocks, and keys of its own.
    epoch_length: u64,
    epoch: Arc<EpochConfig>,
    keys: Vec<ProducerKeys>,
}

impl TestChain {
    pub fn new(epoch_length: u64) -> Self {
        let (epoch, keys) = create_epoch(0, 1, PROTOCOL_VERSION);
        let mut chain = Self {
            blocks: Vec::new(),
            genesis_epoch: epoch.clone(),
            payload_bytes: 16,
            calls: Vec::new(),
            next_protocol_version: PROTOCOL_VERSION,
            header_version: (PROTOCOL_VERSION, Incarnation::default()),
            slot_offset: 0,
            epoch_length,
            epoch,
            keys,
        };
        chain.append_block(false);
        chain
    }

    pub fn get_height(&self) -> u64 {
        self.blocks.len() as u64 - 1
    }

    /// Appends blocks up to the next certificate. Every seventh block has none of its own.
    pub fn append_segment(&mut self) {
        let height = self.get_height() + 1;
        if height.is_multiple_of(7) && !height.is_multiple_of(self.epoch_length) {
            self.append_block(false);
        }
        self.append_block(true);
    }

    /// Returns the blocks from `first_height` to the first certificate at or after `last_height`.
    pub fn get_range(&self, first_height: u64, last_height: u64) -> Vec<FinalBlock> {
        let mut last_index = last_height.min(self.get_height()) as usize;
        while self.blocks[last_index].certificate.is_none() {
            last_index += 1;
        }
        self.blocks
            .get(first_height as usize..=last_index)
            .unwrap_or_default()
            .to_vec()
    }

    pub fn append_block(&mut self, is_certified: bool) {
        let height = self.blocks.len() as u64;
        let next = (height > 0 && height.is_multiple_of(self.epoch_length))
            .then(|| create_epoch(self.epoch.epoch + 1, height + 1, self.next_protocol_version));
        let receipt = Receipt {
            error_code: None,
            fuel: 1,
            cpu_us: 1,
            scaled_usage: 0,
            inputs: Vec::new(),
            return_value: Vec::new(),
            calls: self.calls.clone(),
            ..Receipt::default()
        };
        let transaction = create_transaction(height, self.payload_bytes);
        let entries = vec![BlockEntry {
            transaction,
            receipt: receipt.into(),
        }];
        let leader_index = (self.epoch.epoch + height) as usize % SIGNER_COUNT;
        let header = BlockHeader {
            incarnation: self.header_version.1,
            protocol_version: self.header_version.0,
            epoch: self.epoch.epoch,
            view: height,
            parent_view: height.saturating_sub(1),
            height,
            slot: height + self.slot_offset,
            parent_id: self
                .blocks
                .last()
                .map_or(CHAIN_ID, |parent| parent.block.id()),
            producer: self.epoch.producers[leader_index].name,
            next_epoch: next.as_ref().map(|(epoch, _)| epoch.clone()),
            seed_proof: SeedProof([0; 96]),
            seeds_hash: CHAIN_ID,
            fuel_bucket: 2,
            commitments: BodyCommitments::of_entries(
                Rules::find(self.header_version.0).unwrap_or(Rules::LATEST),
                &entries,
            ),
            state_root: CHAIN_ID,
        };
        let message = header.compute_signing_message(&CHAIN_ID);
        let header =
            SignedHeader::new(header, self.keys[leader_index].signing_key().sign(&message));
        let certificate = is_certified.then(|| create_certificate(&CHAIN_ID, &header, &self.keys));
        self.blocks.push(FinalBlock {
            block: Block::new(header, entries),
            certificate,
        });
        if let Some(next) = next {
            (self.epoch, self.keys) = next;
        }
    }
}

pub fn create_transaction(salt: u64, payload_bytes: usize) -> SignedTransaction {
    let name = Name::from_bytes(b"player").unwrap();
    let body = Transaction {
        sender: name,
        contract: name,
        action: name,
        args: vec![0; payload_bytes],
        max_cpu_us: 1,
        expiry_slot: u64::MAX,
        salt,
        options: Default::default(),
    };
    sign_transaction(&CHAIN_ID, body, &[&derive_devnet_key("player")])
}

fn create_epoch(
    epoch: u64,
    activation_height: u64,
    protocol_version: u32,
) -> (Arc<EpochConfig>, Vec<ProducerKeys>) {
    let mut keys: Vec<_> = (0..SIGNER_COUNT)
        .map(|index| ProducerKeys::from_seed(Hash::of_value("test", &(epoch, index)).0))
        .collect();
    keys.sort_by_key(|keys| keys.signing_key().public_key());
    let producers = keys.iter().enumerate().map(|(index, keys)| Producer {
        name: Name::from_bytes(format!("signer{index}").as_bytes()).unwrap(),
        public_key: keys.signing_key().public_key(),
        seed_key: keys.seed_key(),
    });
    let config = EpochConfig {
        version: Version,
        epoch,
        activation_height,
        protocol_version,
        producers: producers.collect(),
        parameters: Parameters {
            min_fuel_per_us: 1,
            max_fuel_per_us: 1,
            min_transaction_cpu_us: 1,
            max_transaction_cpu_us: 1,
            fuel_per_slot: 1,
            max_block_bytes: MAX_BLOCK_BYTES,
            deployment_delay_slots: 1,
        },
    };
    (Arc::new(config), keys)
}
