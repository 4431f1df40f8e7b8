//! Counts what one transaction uses besides CPU time: bytes, keys, modules and compilation.

use std::collections::{BTreeMap, BTreeSet};

use meterchain_metering::FuelBand;
use meterchain_types::{
    Hash, LocalFault, Name, ResourceCost, ResourceRules, Rules, SignedTransaction, TieredPrice,
};
use meterchain_vm::{ModuleSize, ResourceCharge};
use smallvec::SmallVec;

use crate::block_state::BlockState;
use crate::versioned_map::KeyId;

/// A usual transaction accesses no more keys, and so needs no allocation for them.
const INLINE_KEY_COUNT: usize = 8;

/// The writes of a block share about this many levels of the tree, which are hashed once.
const SHARED_PATH_NODES: u64 = 20;
/// Only a deeper path is worth a second walk, which finds the nodes that earlier writes share.
const MAX_ORDINARY_DEPTH: u16 = 64;
/// The time to copy, hash and store one inner node.
const PATH_NODE_NS: u64 = 500;
/// A written byte is stored twice, on a disk that may write only 125 MB a second.
const WRITTEN_BYTE_NS: u64 = 16;

/// How a key relates to the transaction's earlier accesses.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum KeyAccess {
    Repeated,
    /// The key is new, but differs from the previous one only in its last byte, and has its leaf.
    SameLeaf,
    /// Like [`Self::SameLeaf`], in another leaf, which can be in another page.
    OtherLeaf,
    Cold,
}

/// The distinct keys that a transaction's contracts have accessed.
#[derive(Default)]
pub(super) struct AccessedKeys {
    inline: SmallVec<[KeyId; INLINE_KEY_COUNT]>,
    overflow: BTreeSet<KeyId>,
    previous: Option<KeyId>,
    previous_written: Option<KeyId>,
    /// The written keys that are deeper than [`MAX_ORDINARY_DEPTH`].
    deep_written: BTreeMap<Vec<u8>, KeyId>,
}

impl AccessedKeys {
    /// Records an access and classifies it. The answer depends only on the transaction's own
    /// accesses and the parent's state, so neither a cache nor the block's order can change a bill.
    pub fn record_access(
        &mut self,
        id: KeyId,
        state: BlockState<'_>,
        reaches_leaf: bool,
    ) -> Result<KeyAccess, LocalFault> {
        let previous = self.previous.replace(id);
        let is_new = !self.inline.contains(&id)
            && if self.inline.len() < INLINE_KEY_COUNT {
                self.inline.push(id);
                true
            } else {
                self.overflow.insert(id)
            };
        match is_new {
            true => compare_keys(previous, id, state, reaches_leaf),
            false => Ok(KeyAccess::Repeated),
        }
    }

    /// Returns the key of the latest access.
    pub fn get_previous(&self) -> Option<KeyId> {
        self.previous
    }

    /// Records a write, and estimates the time to hash and to store it. Only scheduling uses that.
    pub fn estimate_write_ns(
        &mut self,
        id: KeyId,
        value_bytes: usize,
        state: BlockState<'_>,
    ) -> Result<u64, LocalFault> {
        let (previous, map) = (self.previous_written.replace(id), &state.writes.map);
        let node_count = match compare_keys(previous, id, state, false)? {
            KeyAccess::Repeated | KeyAccess::SameLeaf => 0,
            _ if map.get_parent_path(id).depth > MAX_ORDINARY_DEPTH => {
                self.record_deep_write(id, state)?
            }
            KeyAccess::OtherLeaf | KeyAccess::Cold => {
                state.count_new_nodes(id, None, SHARED_PATH_NODES, false)?
            }
        };
        Ok((to_u64(value_bytes).saturating_mul(WRITTEN_BYTE_NS))
            .saturating_add(PATH_NODE_NS.saturating_mul(node_count)))
    }

    /// Returns the nodes on the path of `id` that no earlier deep write has. A key shares the most
    /// with its neighbours in key order.
    fn record_deep_write(&mut self, id: KeyId, state: BlockState<'_>) -> Result<u64, LocalFault> {
        let key = state.writes.map.get_key(id).to_vec();
        let neighbours = [
            self.deep_written.range::<Vec<u8>, _>(..&key).next_back(),
            self.deep_written.range::<Vec<u8>, _>(&key..).next(),
        ];
        let [lower, upper] = neighbours.map(|entry| entry.map(|(_, id)| *id));
        if self.deep_written.insert(key, id).is_some() {
            return Ok(0);
        }
        let count_nodes =
            |neighbour| state.count_new_nodes(id, neighbour, SHARED_PATH_NODES, false);
        Ok(count_nodes(lower)?.min(count_nodes(upper)?))
    }
}

/// State is ordered by key, so keys that differ only in their last byte usually share a leaf.
fn compare_keys(
    previous: Option<KeyId>,
    id: KeyId,
    state: BlockState<'_>,
    reaches_leaf: bool,
) -> Result<KeyAccess, LocalFault> {
    let get_stem = |id| {
        state
            .writes
            .map
            .get_key(id)
            .split_last()
            .map(|(_, stem)| stem)
    };
    let get_leaf_id = |id| state.get_path(id, reaches_leaf).map(|path| path.leaf_id);
    Ok(
        match previous.filter(|previous| get_stem(*previous) == get_stem(id)) {
            None => KeyAccess::Cold,
            Some(previous) if get_leaf_id(previous)? == get_leaf_id(id)? => KeyAccess::SameLeaf,
            Some(_) => KeyAccess::OtherLeaf,
        },
    )
}

/// The distinct modules that a transaction has entered.
#[derive(Default)]
pub(super) struct EnteredModules {
    first: Option<Hash>,
    others: BTreeSet<Hash>,
}

impl EnteredModules {
    /// Returns whether this is the first entry into the module with `code_hash`.
    pub fn record_entry(&mut self, code_hash: &Hash) -> bool {
        match &self.first {
            None => self.first.replace(*code_hash).is_none(),
            Some(first) => first != code_hash && self.others.insert(*code_hash),
        }
    }
}

/// A transaction's resources so far, and their price.
#[derive(Clone, Copy)]
pub(crate) struct ResourceCounter {
    rules: &'static ResourceRules,
    /// Of the transaction and of what its receipt holds whatever the outcome.
    byte_count: u64,
    pub cold_key_count: u32,
    compile_us: u64,
    passkey_us: u64,
    written_byte_count: u64,
    path_ns: u64,
    leaf_change_count: u64,
    module_byte_count: u64,
    instance_item_count: u64,
    /// For fuel outside the run's meter: memory grown after a draw, and the settlements of its tickets.
    growth_us: u64,
}

fn to_u64(count: usize) -> u64 {
    count.try_into().unwrap_or(u64::MAX)
}

fn create_charge(resource: &'static str, count: u64, charge_ns: u64) -> ResourceCharge {
    ResourceCharge {
        resource,
        count,
        charge_ns,
    }
}

impl ResourceCounter {
    /// Returns what `transaction` uses before it runs, which admission can check, if `rules`
    /// price resources.
    pub fn new(rules: &'static Rules, transaction: &SignedTransaction) -> Option<Self> {
        let passkey_us = super::sum_passkey_prices(rules, transaction).charge_us;
        let rules = rules.resources.as_ref()?;
        let is_deployment =
            transaction.contract == Name::SYSTEM && transaction.action.as_str() == "deploy";
        let compiled_bytes = if is_deployment {
            to_u64(transaction.args.len())
        } else {
            0
        };
        Some(Self {
            rules,
            passkey_us,
            byte_count: ResourceCost::of_transaction(transaction).bytes,
            cold_key_count: 0,
            written_byte_count: 0,
            path_ns: 0,
            leaf_change_count: 0,
            module_byte_count: 0,
            instance_item_count: 0,
            growth_us: 0,
            compile_us: compiled_bytes.saturating_mul(rules.compile_us_per_byte),
        })
    }

    pub fn add_bytes(&mut self, byte_count: usize) {
        self.byte_count = self.byte_count.saturating_add(to_u64(byte_count));
    }

    pub fn add_cold_key(&mut self) {
        self.cold_key_count = self.cold_key_count.saturating_add(1);
    }

    /// This method and the next two return whether the resource has a charge. Only then may the
    /// caller compare the total with `max_cpu_us`, which rules without the price did not do here.
    pub fn add_written_bytes(&mut self, byte_count: usize) -> bool {
        self.written_byte_count = self.written_byte_count.saturating_add(to_u64(byte_count));
        self.rules.written_bytes.compute_ns(self.written_byte_count) > 0
    }

    /// Counts the path of one key, which has `node_count` inner nodes that are not free.
    pub fn add_path(&mut self, node_count: u64, changes_leaf: bool) -> bool {
        self.leaf_change_count = self.leaf_change_count.saturating_add(changes_leaf.into());
        let path_ns = self.rules.path_nodes.excess_ns.saturating_mul(node_count);
        self.path_ns = self.path_ns.saturating_add(path_ns);
        path_ns > 0 || self.rules.leaf_changes.compute_ns(self.leaf_change_count) > 0
    }

    pub fn add_module(&mut self, size: ModuleSize) -> bool {
        self.module_byte_count = (self.module_byte_count).saturating_add(to_u64(size.byte_count));
        self.instance_item_count =
            (self.instance_item_count).saturating_add(to_u64(size.item_count));
        self.compute_module_ns() > 0
    }

    fn compute_module_ns(&self) -> u64 {
        (self.rules.module_bytes.compute_ns(self.module_byte_count)).saturating_add(
            self.rules
                .instance_items
                .compute_ns(self.instance_item_count),
        )
    }

    pub fn add_growth(&mut self, band: FuelBand, fuel: u64) {
        let charge_us = band.compute_reservation_us(fuel, fuel);
        self.growth_us = self.growth_us.saturating_add(charge_us);
    }

    pub fn record_compilation(&mut self, estimated_us: u64) {
        let charge_us = estimated_us.checked_div(self.rules.compile_estimate_divisor);
        self.compile_us = self.compile_us.max(charge_us.unwrap_or(0));
    }

    /// Returns the resources whose price is in nanoseconds.
    #[inline]
    fn list_fine_charges(&self) -> [ResourceCharge; 6] {
        let rules = self.rules;
        let apply_price = |resource, price: &TieredPrice, count| {
            create_charge(resource, count, price.compute_ns(count))
        };
        [
            apply_price("bytes", &rules.bytes, self.byte_count),
            apply_price("cold_keys", &rules.cold_keys, self.cold_key_count.into()),
            apply_price(
                "written_bytes",
                &rules.written_bytes,
                self.written_byte_count,
            ),
            apply_price("leaf_changes", &rules.leaf_changes, self.leaf_change_count),
            create_charge(
                "module_bytes",
                self.module_byte_count,
                self.compute_module_ns(),
            ),
            create_charge("deep_paths", 0, self.path_ns),
        ]
    }

    /// Returns the names and charges of the resources whose price is in whole microseconds.
    #[inline]
    fn list_coarse_charges(&self) -> [(&'static str, u64); 3] {
        [
            ("compilation", self.compile_us),
            ("passkeys", self.passkey_us),
            ("prepaid_fuel", self.growth_us),
        ]
    }

    /// Returns the parts of [`Self::compute_charge_us`], which rounds their sum up.
    pub fn list_charges(&self) -> Vec<ResourceCharge> {
        let coarse_charges = (self.list_coarse_charges()).map(|(resource, charge_us)| {
            create_charge(resource, 0, charge_us.saturating_mul(1_000))
        });
        [&self.list_fine_charges()[..], &coarse_charges].concat()
    }

    pub fn compute_charge_us(&self) -> u64 {
        let charges_ns = self.list_fine_charges().map(|charge| charge.charge_ns);
        let fine_us = (charges_ns.into_iter().fold(0, u64::saturating_add)).div_ceil(1_000);
        let charges_us = self.list_coarse_charges().map(|(_, charge_us)| charge_us);
        charges_us.into_iter().fold(fine_us, u64::saturating_add)
    }

    pub fn compute_reservation_us(&self, band: FuelBand, total_fuel: u64) -> u64 {
        band.compute_reservation_us(total_fuel, self.rules.discounted_reservation_fuel)
    }
}
