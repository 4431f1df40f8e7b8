//! Synthetic chains, and a comparison of a store with the blocks that it should hold.

use std::sync::Arc;

use meterchain_storage::{
    HistoryConfig, HistoryFilter, HistoryStore, MemoryFileSystem, StoredTransaction, TopicSource,
};
use meterchain_types::*;

pub const SENDER_COUNT: u64 = 3;
pub const PACK_BLOCK_COUNT: u64 = 4;
/// A transaction lifetime spans six blocks.
const SLOTS_PER_BLOCK: u64 = 100;

pub fn get_sender(index: u64) -> Name {
    format!("player{}", index % SENDER_COUNT).parse().unwrap()
}

pub fn create_entry(sender: Name, expiry_slot: u64, salt: u64) -> BlockEntry {
    let body = Transaction {
        sender,
        contract: "arcade".parse().unwrap(),
        action: "roll".parse().unwrap(),
        args: vec![salt as u8; (salt * 37 % 900) as usize],
        max_cpu_us: 5_000,
        expiry_slot,
        salt,
        options: Default::default(),
    };
    let authorization =
        Authorization::from_ed25519(PublicKey([salt as u8 % 5; 32]), Signature([salt as u8; 64]));
    BlockEntry {
        transaction: SignedTransaction::new(body, vec![authorization; 1 + salt as usize % 2]),
        receipt: Receipt {
            fuel: salt,
            scaled_usage: u128::from(salt) << (salt % 100),
            inputs: [
                Input::Time(salt),
                Input::Random(vec![7; 40]),
                Input::Cpu(salt),
            ][..salt as usize % 4]
                .to_vec(),
            ..Receipt::default()
        }
        .into(),
    }
}

/// Builds the child of `parent`, or genesis. Every seventh block ends an epoch.
pub fn create_block(parent: Option<&FinalBlock>, entries: Vec<BlockEntry>) -> FinalBlock {
    let parent = parent.map(|parent| &parent.block.header);
    let height = parent.map_or(0, |parent| parent.height + 1);
    let mut seed_proof = SeedProof::ZERO;
    seed_proof.0[..8].copy_from_slice(&height.to_le_bytes());
    let header = BlockHeader {
        incarnation: Default::default(),
        protocol_version: PROTOCOL_VERSION,
        epoch: height / 7,
        view: height,
        parent_view: 0,
        height,
        slot: get_block_slot(height),
        parent_id: parent.map_or(Hash([9; 32]), |parent| parent.id()),
        producer: "p0".parse().unwrap(),
        next_epoch: (height % 7 == 6).then(|| Arc::new(create_epoch_config(height))),
        seed_proof,
        seeds_hash: BlockHeader::extend_seeds_hash(
            &parent.map_or(Hash::ZERO, |parent| parent.seeds_hash),
            &seed_proof.seed(),
        ),
        fuel_bucket: 0,
        commitments: BodyCommitments::of_entries(Rules::LATEST, &entries),
        state_root: Hash::ZERO,
    };
    let block = Block::new(SignedHeader::new(header, Signature::ZERO), entries);
    let certificate = (height > 0).then(|| Certificate {
        version: Version,
        epoch: height / 7,
        view: height,
        parent_view: 0,
        block_id: block.id(),
        signatures: vec![(0, Signature([3; 64]))],
    });
    FinalBlock { block, certificate }
}

fn create_epoch_config(boundary_height: u64) -> EpochConfig {
    let parameters = Parameters {
        min_fuel_per_us: 1,
        max_fuel_per_us: 16,
        min_transaction_cpu_us: 1,
        max_transaction_cpu_us: 5_000,
        fuel_per_slot: 1_000_000,
        max_block_bytes: MAX_BLOCK_BYTES,
        deployment_delay_slots: 1,
    };
    EpochConfig {
        version: Version,
        epoch: boundary_height / 7 + 1,
        activation_height: boundary_height + 1,
        protocol_version: PROTOCOL_VERSION,
        producers: Vec::new(),
        parameters,
    }
}

pub fn get_block_slot(height: u64) -> u64 {
    10_000 + height * SLOTS_PER_BLOCK
}

/// Builds a chain with 0 to 12 transactions in each block and lifetimes up to the maximum.
pub fn create_chain(block_count: u64) -> Vec<FinalBlock> {
    let mut chain = Vec::new();
    for height in 0..block_count {
        let entries = (0..height * 5 % 13).map(|index| {
            create_entry(
                get_sender(index),
                get_block_slot(height + index % 7),
                height * 100 + index,
            )
        });
        chain.push(create_block(chain.last(), entries.collect()));
    }
    chain
}

pub fn create_config() -> HistoryConfig {
    HistoryConfig {
        segment_bytes: 10_000,
        pack_block_count: PACK_BLOCK_COUNT,
        retention_bytes: None,
        min_free_bytes: 0,
    }
}

pub fn open_store(
    file_system: &MemoryFileSystem,
    config: &HistoryConfig,
) -> Result<HistoryStore, LocalFault> {
    HistoryStore::open(Arc::new(file_system.clone()), config.clone())
}

/// Returns a store that has finalized `chain` block by block, with maintenance after each.
pub fn create_store(
    chain: &[FinalBlock],
    config: &HistoryConfig,
) -> (MemoryFileSystem, HistoryStore) {
    let file_system = MemoryFileSystem::default();
    let store = open_store(&file_system, config).unwrap();
    for blocks in chain.chunks(1) {
        store.append_final(blocks).unwrap();
        store.maintain(blocks[0].block.header.height).unwrap();
    }
    (file_system, store)
}

/// Packs all complete ranges, and removes their log.
pub fn pack_history(store: &HistoryStore) -> Result<(), LocalFault> {
    while store.pack_blocks()? {}
    store.maintain(store.get_final_height()?.unwrap())
}

pub fn list_transactions(chain: &[FinalBlock]) -> Vec<StoredTransaction> {
    let blocks = chain.iter().map(|stored| &stored.block);
    blocks
        .flat_map(|Block { header, entries }| {
            entries.iter().map(|entry| StoredTransaction {
                height: header.height,
                slot: header.slot,
                entry: entry.clone(),
            })
        })
        .collect()
}

fn list_boundaries(chain: &[FinalBlock]) -> Vec<(SignedHeader, Certificate)> {
    let boundaries = chain
        .iter()
        .filter(|stored| stored.block.header.next_epoch.is_some());
    boundaries
        .map(|stored| {
            (
                SignedHeader::clone(&stored.block.header),
                stored.certificate.clone().unwrap(),
            )
        })
        .collect()
}

/// Returns the seeds and unexpired ids at the last block of `chain`.
fn compute_recent_history(chain: &[FinalBlock]) -> (Vec<Hash>, Vec<TransactionId>) {
    let slot = chain.last().unwrap().block.header.slot;
    let mut ids: Vec<_> = list_transactions(chain)
        .iter()
        .map(|stored| stored.entry.transaction.id())
        .collect();
    ids.retain(|id| id.expiry_slot() >= slot);
    ids.sort();
    (
        chain
            .iter()
            .map(|stored| stored.block.header.seed())
            .collect(),
        ids,
    )
}

/// Installs a snapshot of the last block of `chain`.
pub fn install_snapshot(store: &HistoryStore, chain: &[FinalBlock]) -> Result<(), LocalFault> {
    let (seeds, ids) = compute_recent_history(chain);
    store.install_snapshot(
        chain.last().unwrap(),
        Hash::ZERO,
        seeds,
        ids,
        list_boundaries(chain),
    )
}

/// Panics if an answer of `store` differs from `chain`, and returns the first failed read.
pub fn compare_with_chain(store: &HistoryStore, chain: &[FinalBlock]) -> Result<(), LocalFault> {
    let Some((first_height, final_height)) =
        store.get_first_height()?.zip(store.get_final_height()?)
    else {
        return Ok(());
    };
    let gaps = store.list_missing_heights();
    let is_stored = |height: u64| {
        (first_height..=final_height).contains(&height)
            || (height < first_height && !gaps.iter().any(|gap| gap.contains(&height)))
    };
    for (height, expected) in (0..).zip(chain) {
        let expected = is_stored(height).then_some(expected);
        assert_eq!(
            store.read_block(height)?.as_ref(),
            expected,
            "height {height}"
        );
        assert_eq!(
            store.read_encoded_block(height)?.map(Vec::from),
            expected.map(encode)
        );
        assert_eq!(
            store.read_header(height)?.as_ref(),
            expected.map(|stored| &*stored.block.header)
        );
        let expected_ids = expected.map(|stored| {
            stored
                .block
                .entries
                .iter()
                .map(|entry| entry.transaction.id())
                .collect()
        });
        assert_eq!(store.read_transaction_ids(height)?, expected_ids);
        assert_eq!(
            store.count_transactions(height)?,
            expected_ids.map(|ids| ids.len())
        );
        let is_certified = expected.is_some_and(|stored| stored.certificate.is_some());
        assert_eq!(store.has_certificate(height)?, is_certified);
    }
    let mut transactions = list_transactions(chain);
    for expected in &transactions {
        let actual = store.find_transaction(&expected.entry.transaction.id())?;
        assert_eq!(
            actual.as_ref(),
            is_stored(expected.height).then_some(expected)
        );
    }
    let start_height = (0..=final_height)
        .rev()
        .take_while(|height| is_stored(*height))
        .last();
    transactions.retain(|stored| (start_height.unwrap()..=final_height).contains(&stored.height));
    for sender in (0..SENDER_COUNT).map(get_sender) {
        let expected = transactions
            .iter()
            .rev()
            .filter(|stored| stored.entry.transaction.sender == sender);
        assert_eq!(
            read_all_pages(store, &sender)?,
            expected.cloned().collect::<Vec<_>>()
        );
    }
    let final_chain = &chain[..=final_height as usize];
    for stored in final_chain {
        assert_eq!(
            store.read_seeds_hash(stored.block.header.height)?,
            Some(stored.block.header.seeds_hash)
        );
    }
    assert_eq!(store.read_epoch_boundaries()?, list_boundaries(final_chain));
    assert_eq!(
        store.read_recent_history(&chain[final_height as usize].block.header)?,
        compute_recent_history(final_chain)
    );
    Ok(())
}

/// Knows the blocks up to its height. The data of an event lists its topics, separated by commas.
pub struct ListedTopics(pub u64);

pub const ALL_TOPICS: &ListedTopics = &ListedTopics(u64::MAX);

impl TopicSource for ListedTopics {
    fn get_height(&self) -> u64 {
        self.0
    }

    fn list_topics(&self, _slot: u64, event: &Event) -> Result<Vec<String>, LocalFault> {
        let text = std::str::from_utf8(&event.data).unwrap();
        Ok(text.split(',').map(str::to_owned).collect())
    }
}

pub fn create_sender_filter(sender: Name) -> HistoryFilter {
    HistoryFilter {
        sender: Some(sender),
        ..HistoryFilter::default()
    }
}

pub fn read_all_pages(
    store: &HistoryStore,
    sender: &Name,
) -> Result<Vec<StoredTransaction>, LocalFault> {
    let (mut transactions, mut cursor) = (Vec::new(), None);
    loop {
        let page =
            store.search_transactions(&create_sender_filter(*sender), ALL_TOPICS, cursor, 5)?;
        assert!(
            page.transactions.len() == 5
                || (page.transactions.len() < 5 && page.next_cursor.is_none())
        );
        transactions.extend(page.transactions);
        let Some(next_cursor) = page.next_cursor else {
            return Ok(transactions);
        };
        cursor = Some(next_cursor.to_string().parse().unwrap());
    }
}
