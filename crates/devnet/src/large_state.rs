//! Generates the `arcade` state of a chain that has minted many items, without executing them.

use std::path::Path;

use anyhow::{Context, ensure};
use meterchain_abi::Abi;
use meterchain_chain::ChainState;
use meterchain_chain::records::{ROW_OVERHEAD_BYTES, read_storage_usage};
use meterchain_platform::WorkerPool;
use meterchain_state::{Record, State, WriteSet};
use meterchain_storage::{StateConfig, StateImport, StateStore};
use meterchain_types::{BlockHeader, Commitment, Name, Signature, SignedHeader, encode, state_key};
use serde_json::json;
use tracing::info;

use crate::ARCADE_CODE;

const PART_BYTES: usize = 8 << 20;
const PROGRESS_INTERVAL_PARTS: u64 = 128;

/// The items of one player.
struct Inventory {
    /// The state key of the item with serial number 0, which ends in that number.
    first_key: Vec<u8>,
    item_count: u64,
}

/// Collects records in key order into the parts of an import.
struct PartWriter {
    import: StateImport,
    records: Vec<u8>,
    part_count: u64,
}

impl PartWriter {
    fn add_entry(&mut self, key: &[u8], value: &[u8]) -> anyhow::Result<()> {
        Record::write(key, value, &mut self.records)?;
        if self.records.len() >= PART_BYTES {
            self.import.add_records(&self.records)?;
            self.records.clear();
            self.part_count += 1;
            if self.part_count.is_multiple_of(PROGRESS_INTERVAL_PARTS) {
                info!(
                    "generated {} entries",
                    self.import.get_summary().entry_count
                );
            }
        }
        Ok(())
    }

    fn add_inventory(&mut self, inventory: Inventory) -> anyhow::Result<()> {
        let mut key = inventory.first_key;
        for serial_number in 0..inventory.item_count {
            *key.last_chunk_mut().context("an item's key is too short")? =
                serial_number.to_be_bytes();
            let item = generate_item(self.part_count << 32 | self.records.len() as u64);
            self.add_entry(&key, &item)?;
        }
        Ok(())
    }
}

/// Returns an encoded `Item` with the odds of `open_pack`, so that items compress as real ones do.
fn generate_item(seed: u64) -> [u8; 4] {
    // The finalizer of SplitMix64.
    let mixed = (seed ^ seed >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let random = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb) >> 24;
    let rarity = [70, 92, 99].partition_point(|limit| *limit <= random / 16 % 100) as u8;
    let [low, high] = (100 * u16::from(rarity) + 1 + (random / 1600 % 100) as u16).to_le_bytes();
    [(random % 16) as u8, rarity, low, high]
}

/// Returns the state of `genesis` with `item_count` items, in a new store in `directory`. The
/// player at rank `r` of `players` owns a share proportional to `1 / r`.
pub(crate) fn generate_large_state(
    genesis: &ChainState,
    players: &[Name],
    item_count: u64,
    directory: &Path,
) -> anyhow::Result<State> {
    ensure!(
        genesis.state.get_commitment() == Commitment::Ordered && !players.is_empty(),
        "generated items need protocol version 2 and at least one account"
    );
    let (writes, inventories) = create_player_rows(&genesis.state, players, item_count)?;
    let base = genesis.state.apply(writes, &WorkerPool::inline())?;
    let store = StateStore::open_directory(directory, StateConfig::default())?;
    let mut writer = PartWriter {
        import: store.begin_import(Commitment::Ordered)?,
        records: Vec::new(),
        part_count: 0,
    };
    let mut inventories = inventories.into_iter().peekable();
    // The last entry of every state is an epoch, which follows all rows.
    for subtree in base.list_subtrees(PART_BYTES)? {
        for record in Record::iter(&base.read_records(&subtree)?) {
            while let Some(inventory) = inventories.next_if(|next| &next.first_key[..] < record.key)
            {
                writer.add_inventory(inventory)?;
            }
            writer.add_entry(record.key, record.value)?;
        }
    }
    writer.import.add_records(&writer.records)?;
    let header = BlockHeader {
        state_root: writer.import.get_summary().hash,
        ..BlockHeader::clone(&genesis.header)
    };
    let header = SignedHeader::new(header, Signature::ZERO);
    writer.import.stage(header.clone())?;
    Ok(store.activate_import(header.id())?)
}

/// Returns the rows that account for the items, and the inventories in key order.
fn create_player_rows(
    state: &State,
    players: &[Name],
    item_count: u64,
) -> anyhow::Result<(WriteSet, Vec<Inventory>)> {
    let (abi, arcade): (_, Name) = (Abi::from_wasm(ARCADE_CODE)?, "arcade".parse()?);
    let total_weight: f64 = (1..=players.len()).map(|rank| 1.0 / rank as f64).sum();
    let (mut writes, mut inventories) = (WriteSet::new(), Vec::new());
    let (mut usage_bytes, mut remaining_count) = (read_storage_usage(state, &arcade)?, item_count);
    let sample_item = json!({ "kind": 0, "rarity": "common", "power": 1 });
    for (index, name) in players.iter().enumerate().rev() {
        let item_count = match index {
            0 => remaining_count,
            _ => (item_count as f64 / total_weight / (index + 1) as f64) as u64,
        };
        remaining_count -= item_count;
        let player = json!({
            "score": 0, "item_count": item_count, "win_count": 0, "loss_count": 0,
            "last_played_us": 0, "last_cpu_us": 0,
        });
        let (player_key, player) = abi.encode_row("players", &json!(name), &player)?;
        let (item_key, item) = abi.encode_row("items", &json!([name, 0]), &sample_item)?;
        usage_bytes += ROW_OVERHEAD_BYTES + (player_key.len() + player.len()) as u64;
        usage_bytes += item_count * (ROW_OVERHEAD_BYTES + (item_key.len() + item.len()) as u64);
        writes.insert(state_key::row(&arcade, &player_key), Some(player.into()));
        inventories.push(Inventory {
            first_key: state_key::row(&arcade, &item_key).into(),
            item_count,
        });
    }
    writes.insert(
        state_key::storage_usage(&arcade),
        Some(encode(&usage_bytes).into()),
    );
    inventories.sort_unstable_by(|left, right| left.first_key.cmp(&right.first_key));
    Ok((writes, inventories))
}
