//! Repairs the local packs that no archive can repair, with the blocks of the seeds.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use anyhow::ensure;
use meterchain_network::{NetworkConfig, Runtime};
use meterchain_storage::HistoryStore;
use meterchain_storage::snapshot::TrustAnchor;
use meterchain_types::FinalBlock;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tracing::{debug, warn};

use super::{is_signed, start_thread};

pub(crate) struct PackRepairer<E> {
    pub context: E,
    /// The Tokio runtime of `context`.
    pub runtime: Handle,
    pub config: NetworkConfig,
    pub history: HistoryStore,
    pub anchor: TrustAnchor,
}

impl<E: Runtime> PackRepairer<E> {
    pub fn start_thread(self) -> io::Result<()> {
        start_thread(
            None,
            "pack_repair",
            "cannot repair the history",
            move || self.repair_from_seeds().map(|_| false),
        )
    }

    /// Repairs the packs that reads have failed on, before the threads that do so have started, and
    /// returns whether there was one. It cannot run on a thread of an async runtime.
    pub fn repair_at_startup(&self) -> anyhow::Result<bool> {
        let has_repaired = self.history.repair_packs_from_archive();
        Ok(self.repair_from_seeds()? || has_repaired)
    }

    /// Returns whether a pack was damaged.
    fn repair_from_seeds(&self) -> anyhow::Result<bool> {
        let Self {
            context,
            runtime,
            config,
            history,
            anchor,
        } = self;
        let is_authentic =
            |FinalBlock { block, certificate }: &FinalBlock| match block.header.height {
                0 => certificate.is_none(),
                _ => is_signed(history, anchor, &block.header, certificate.as_ref()),
            };
        let restore_pack = |address: &str, heights: &Range<u64>| {
            let blocks = Mutex::new(VecDeque::new());
            let result = history.restore_pack(heights.start, |height| {
                let mut blocks = blocks.lock();
                if blocks.is_empty() {
                    let request = config.fetch_seed_blocks(
                        context,
                        address,
                        history,
                        height..=heights.end - 1,
                    );
                    let response = (runtime.block_on(request))
                        .inspect_err(|error| debug!(address, error, "a seed gave no blocks"));
                    blocks.extend(response.ok()?);
                }
                (blocks.pop_front())
                    .filter(|block| block.block.header.height == height && is_authentic(block))
            });
            match &result {
                Ok(()) => warn!(address, ?heights, "repaired a damaged pack from a seed"),
                Err(error) => debug!(address, %error, "a seed did not repair a pack"),
            }
            result.is_ok()
        };
        let mut packs = history.list_damaged_packs()?;
        let has_damage = !packs.is_empty();
        packs.retain(|heights| {
            !(config.seed_addresses.iter()).any(|address| restore_pack(address, heights))
        });
        ensure!(
            packs.is_empty(),
            "the packs of heights {packs:?} are damaged, and no seed supplied their blocks; copy them from another node's history/"
        );
        Ok(has_damage)
    }
}
