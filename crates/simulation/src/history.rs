//! Packing, pruning, the archive and the backfill, and the check of the blocks that nodes keep.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read};
use std::ops::Range;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use commonware_runtime::{Clock, Supervisor};
use meterchain_archive::{Archive, ArchiveConfig, ObjectStore, WriteMode};
use meterchain_network::Network;
use meterchain_node::{NodeConfig, PeerBackfill};
use meterchain_storage::HistoryStore;
use meterchain_types::{Hash, LocalFault};
use parking_lot::Mutex;

use crate::node_process::ProcessStatus;
use crate::runtime::ProcessContext;

/// Small enough that a short run has many packs.
pub(crate) const PACK_BLOCK_COUNT: u64 = 8;
const STEP_INTERVAL: Duration = Duration::from_millis(500);

/// Which blocks a node keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Retention {
    /// A producer keeps all that it can get, and a follower has a large budget.
    Default,
    /// It has `storage.archive = true`.
    AllBlocks,
    /// Its budget is never reached.
    LargeBudget,
    /// Only those that a restart needs.
    NoBudget,
    /// The same, but it writes the others to the archive.
    ArchiveWriter,
}

impl Retention {
    pub(crate) fn edit_config(self, config: &mut NodeConfig) {
        config.storage.archive = self == Self::AllBlocks;
        config.storage.retention_bytes = match self {
            Self::Default | Self::AllBlocks => None,
            Self::LargeBudget => Some(u64::MAX),
            Self::NoBudget | Self::ArchiveWriter => Some(0),
        };
        config.archive = (self == Self::ArchiveWriter).then(ArchiveConfig::default);
    }
}

/// The archive of all nodes.
#[derive(Default)]
pub(crate) struct MemoryArchive(Mutex<BTreeMap<String, Vec<u8>>>);

impl MemoryArchive {
    pub fn open_archive(self: &Arc<Self>) -> Archive {
        Archive::new(self.clone(), Hash::ZERO, true)
    }
}

impl ObjectStore for MemoryArchive {
    fn read_range(&self, key: &str, range: Range<u64>) -> io::Result<Vec<u8>> {
        let objects = self.0.lock();
        let bytes = objects.get(key).ok_or(io::ErrorKind::NotFound)?;
        let end = bytes.len().min(range.end as usize);
        Ok(bytes[end.min(range.start as usize)..end].to_vec())
    }

    fn write_object(
        &self,
        key: &str,
        mut content: Box<dyn Read + Send>,
        _length: u64,
        mode: WriteMode,
    ) -> io::Result<()> {
        let (mut objects, mut bytes) = (self.0.lock(), Vec::new());
        content.read_to_end(&mut bytes)?;
        if mode == WriteMode::Replace || !objects.contains_key(key) {
            objects.insert(key.to_owned(), bytes);
        }
        Ok(())
    }

    fn list_names(&self, prefix: &str, limit: usize) -> io::Result<Vec<String>> {
        let objects = self.0.lock();
        let names = objects.keys().filter_map(|key| key.strip_prefix(prefix));
        Ok(names.take(limit).map(str::to_owned).collect())
    }
}

/// Does what the threads `packer` and `archiver` of a real process do. A failed step is repeated.
pub(crate) async fn pack_and_archive(context: ProcessContext, history: HistoryStore) {
    let run_step = || {
        while history.pack_blocks()? || history.archive_pack()? {}
        Ok::<_, LocalFault>(())
    };
    loop {
        context.sleep(STEP_INTERVAL).await;
        run_step().unwrap_or_else(|fault| tracing::info!(%fault, "cannot pack or archive"));
    }
}

/// Does what the thread `backfill` of a real process does.
pub(crate) async fn join_and_backfill(
    context: ProcessContext,
    history: HistoryStore,
    network: Arc<OnceLock<Network>>,
    status: Arc<Mutex<ProcessStatus>>,
) {
    let mut backfill = PeerBackfill::new(context.child("backfill"), history.clone());
    if history.keeps_all_blocks() {
        history.set_required_height(0);
    }
    loop {
        context.sleep(STEP_INTERVAL).await;
        let mut result = history.join_earlier_blocks(None);
        if let Some(network) = network.get().filter(|_| history.keeps_all_blocks()) {
            let step = backfill.run_step(network, None, || !status.lock().is_ready);
            result = result.and(step.await.map(drop));
        }
        result.unwrap_or_else(|fault| tracing::info!(%fault, "cannot add earlier blocks"));
    }
}

/// Returns the heights whose header `history` reads from its disk. It panics if one is not in `ids`.
pub(crate) fn list_readable_heights(history: &HistoryStore, ids: &[Hash]) -> Option<BTreeSet<u64>> {
    let mut heights = BTreeSet::new();
    for (height, expected) in (0..).zip(ids) {
        // A disk that has been set to fail gives no result.
        if let Some(header) = history.read_header(height).ok()? {
            assert_eq!(header.id(), *expected, "block {height} is not final");
            heights.insert(height);
        }
    }
    Some(heights)
}

/// Panics unless `retention` has allowed `history` to go from `previous` to `current` heights.
pub(crate) fn check_removed_blocks(
    name: &str,
    (history, retention): (&HistoryStore, Retention),
    (previous, current): (&BTreeSet<u64>, &BTreeSet<u64>),
    ids: &[Hash],
) {
    // Every node derives block 0 from the genesis.
    for &height in previous.difference(current).filter(|height| **height > 0) {
        let is_allowed = match retention {
            Retention::Default | Retention::AllBlocks | Retention::LargeBudget => false,
            Retention::NoBudget => current.range(1..height).next().is_none(),
            Retention::ArchiveWriter => {
                history.find_archived_id(height) == Ok(Some(ids[height as usize]))
            }
        };
        assert!(
            is_allowed,
            "{name} with {retention:?} has lost block {height}"
        );
    }
}
