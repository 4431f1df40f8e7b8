//! Packs a copy of a node's `history` directory, and prints the sizes and the CPU costs.
//!
//!     cargo run --release -p meterchain-storage --example pack_history -- COPY

use std::sync::Arc;

use meterchain_abi::Abi;
use meterchain_storage::{
    DiskFileSystem, FileSystem, HistoryConfig, HistoryFilter, HistoryStore, TopicSource,
};
use meterchain_testkit::ARCADE_CODE;
use meterchain_types::{Event, FinalBlock, LocalFault};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

struct ArcadeTopics(Abi);

impl TopicSource for ArcadeTopics {
    fn get_height(&self) -> u64 {
        u64::MAX
    }

    fn list_topics(&self, _slot: u64, event: &Event) -> Result<Vec<String>, LocalFault> {
        Ok(self.0.list_topics(event.name.as_str(), &event.data))
    }
}

fn print_cpu_time(label: &str, item_count: usize, run: impl FnOnce()) {
    let read_clock =
        || std::time::Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
    let start = read_clock();
    run();
    let cpu_us = (read_clock() - start).as_secs_f64() * 1e6 / item_count as f64;
    println!("{label}: {cpu_us:.2} us");
}

fn measure_reads(label: &str, store: &HistoryStore, topics: &ArcadeTopics, blocks: &[FinalBlock]) {
    let entries = Vec::from_iter(blocks.iter().flat_map(|stored| stored.block.entries.iter()));
    print_cpu_time(
        &format!("{label}: raw blocks, per transaction"),
        entries.len(),
        || {
            for height in 0..blocks.len() as u64 {
                store.read_encoded_block(height).unwrap().unwrap();
            }
        },
    );
    let samples = Vec::from_iter(entries.iter().step_by(997).map(|entry| &entry.transaction));
    print_cpu_time(&format!("{label}: find_transaction"), samples.len(), || {
        for transaction in &samples {
            store.find_transaction(&transaction.id()).unwrap().unwrap();
        }
    });
    print_cpu_time(&format!("{label}: page of 100"), samples.len(), || {
        for transaction in &samples {
            let filter = HistoryFilter {
                sender: Some(transaction.sender),
                ..HistoryFilter::default()
            };
            (store.search_transactions(&filter, topics, None, 100)).unwrap();
        }
    });
    print_cpu_time(&format!("{label}: page of a topic"), samples.len(), || {
        for transaction in &samples {
            let filter = HistoryFilter {
                topic: Some(transaction.sender.to_string()),
                ..HistoryFilter::default()
            };
            (store.search_transactions(&filter, topics, None, 100)).unwrap();
        }
    });
    for (height, expected) in (0..).zip(blocks) {
        assert_eq!(store.read_block(height).unwrap().as_ref(), Some(expected));
    }
}

fn main() {
    let path = std::env::args()
        .nth(1)
        .expect("the path of a copy of a history");
    let file_system = Arc::new(DiskFileSystem::open(path).unwrap());
    let topics = &ArcadeTopics(Abi::from_wasm(ARCADE_CODE).unwrap());
    let config = HistoryConfig::default();
    let store = HistoryStore::open(file_system.clone(), config.clone()).unwrap();
    let final_height = store.get_final_height().unwrap().unwrap();
    let read_block = |height| store.read_block(height).unwrap().unwrap();
    let mut blocks = Vec::from_iter((0..=final_height).map(read_block));
    let count_entries = |blocks: &[FinalBlock]| {
        blocks
            .iter()
            .map(|stored| stored.block.entries.len())
            .sum::<usize>()
    };
    println!(
        "log: {:.1} bytes per transaction",
        store.get_stored_bytes() as f64 / count_entries(&blocks) as f64
    );
    blocks.truncate(blocks.len() - blocks.len() % config.pack_block_count as usize);
    measure_reads("log", &store, topics, &blocks);

    print_cpu_time(
        "pack_blocks, per transaction",
        count_entries(&blocks),
        || while store.pack_blocks_with_tags(topics).unwrap() {},
    );
    store.maintain(final_height).unwrap();
    let names = file_system.list_files().unwrap();
    let pack_bytes: u64 = (names.iter().filter(|name| name.ends_with(".pack")))
        .map(|name| file_system.open_file(name).unwrap().get_length().unwrap())
        .sum();
    println!(
        "packs: {:.1} bytes per transaction",
        pack_bytes as f64 / count_entries(&blocks) as f64
    );
    // The blocks of the last pack can still be in the log.
    blocks.truncate(blocks.len() - config.pack_block_count as usize);
    measure_reads("packs", &store, topics, &blocks);
}
