//! Measures lookups from empty caches in trees that are built to have many pages on a path.
//!
//! `cargo run --release --example deep_key_cost -- SHAPE KEY_BYTES PATHS`
//!
//! | `SHAPE` | What branches off each path |
//! |---|---|
//! | `chain` | One row at each level |
//! | `fork` | The same, and a copy of the rest of the path at every 128th level of the last 768 |
//! | `stairs` | At each level of a short key, a chain that is longer than the one at the next level |
//! | `prefix` | As in `chain`, but the lookup is of the absent 4-byte prefix |

use std::{collections::BTreeSet, error::Error, time::Instant};

use meterchain_state::{Record, StateReader};
use meterchain_storage::{StateConfig, StateStore};
use meterchain_types::Commitment;

#[path = "../tests/storage/state_header.rs"]
mod state_header;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const PREFIX_BYTES: usize = 4;
const MAX_KEY_BYTES: usize = 256;
/// The stated minimum hardware.
const READ_MS: f64 = 0.2;
const READ_BYTES_PER_MS: f64 = 125_000.0;

fn set_bit(key: &[u8], bit_index: usize) -> Vec<u8> {
    let mut key = key.to_vec();
    key[bit_index / 8] |= 0x80 >> (bit_index % 8);
    key
}

/// Adds `key`, and the shortest key that leaves it at each level from `first_bit` on.
fn add_chain(key: &[u8], first_bit: usize, has_forks: bool, keys: &mut BTreeSet<Vec<u8>>) {
    keys.insert(key.to_vec());
    for bit_index in first_bit..key.len() * 8 {
        let (sibling, remaining_count) = (set_bit(key, bit_index), key.len() * 8 - bit_index);
        if has_forks && remaining_count <= 768 && remaining_count.is_multiple_of(128) {
            add_chain(&sibling, bit_index + 1, true, keys);
        } else {
            keys.insert(sibling[..=bit_index / 8].to_vec());
        }
    }
}

fn read_received_bytes() -> Result<f64, Box<dyn Error>> {
    let text = std::fs::read_to_string("/proc/thread-self/io")?;
    let count = text.lines().find_map(|line| line.strip_prefix("rchar: "));
    Ok(count.ok_or("/proc/thread-self/io has no rchar")?.parse()?)
}

fn main() -> Result<(), Box<dyn Error>> {
    let [_, shape, key_bytes, path_count] = &Vec::from_iter(std::env::args())[..] else {
        return Err("expected SHAPE KEY_BYTES PATHS".into());
    };
    let (key_bytes, path_count): (usize, u32) = (key_bytes.parse()?, path_count.parse()?);
    let create_key = |index: u32, length| {
        let mut key = index.to_be_bytes().to_vec();
        key.resize(length, 0);
        key
    };
    let directory = tempfile::tempdir()?;
    let store = StateStore::open_directory(&directory, StateConfig::default())?;
    let mut import = store.begin_import(Commitment::Ordered)?;
    for index in 0..path_count {
        let (key, mut keys) = (create_key(index, key_bytes), BTreeSet::new());
        if shape == "stairs" {
            let bit_indexes = PREFIX_BYTES * 8..key_bytes * 8;
            for (step, bit_index) in bit_indexes.clone().enumerate() {
                let length = MAX_KEY_BYTES - step * (MAX_KEY_BYTES - key_bytes) / bit_indexes.len();
                let sibling = set_bit(&create_key(index, length), bit_index);
                add_chain(&sibling, key_bytes * 8, false, &mut keys);
            }
            keys.insert(key);
        } else {
            add_chain(&key, PREFIX_BYTES * 8, shape == "fork", &mut keys);
        }
        let mut records = Vec::new();
        for key in keys {
            Record::write(&key, &[], &mut records)?;
        }
        import.add_records(&records)?;
    }
    let summary = import.get_summary();
    let header = state_header::create_header(0, summary.hash);
    import.stage(header.clone())?;
    let state = store.activate_import(header.id())?;

    let lookup_bytes = if shape == "prefix" {
        PREFIX_BYTES
    } else {
        key_bytes
    };
    let start_count = store.get_statistics().page_read_count;
    let (start_bytes, start) = (read_received_bytes()?, Instant::now());
    for index in 0..path_count {
        assert_eq!(
            state.get(&create_key(index, lookup_bytes))?.is_some(),
            shape != "prefix"
        );
    }
    let [cpu_ms, page_count, byte_count, stored_bytes] = [
        start.elapsed().as_secs_f64() * 1e3,
        (store.get_statistics().page_read_count - start_count) as f64,
        read_received_bytes()? - start_bytes,
        summary.byte_count as f64,
    ]
    .map(|total| total / f64::from(path_count));
    let total_ms = cpu_ms + page_count * READ_MS + byte_count / READ_BYTES_PER_MS;
    println!(
        "per path: {:.0} kB of rows, {page_count:.1} pages, {:.0} kB read, {cpu_ms:.2} ms of CPU, {total_ms:.2} ms with the slowest disk",
        stored_bytes / 1e3,
        byte_count / 1e3,
    );
    Ok(())
}
