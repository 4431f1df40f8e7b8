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

/// Starts the thread. The caller must run on the Tokio runtime of `context`.
pub(crate) fn start_pack_repair(
    context: impl Runtime,
    config: NetworkConfig,
    history: HistoryStore,
    anchor: TrustAnchor,
) -> io::Result<()> {
    let runtime = Handle::current();
    start_thread(
        None,
        "pack_repair",
        "cannot repair the history",
        move || {
            let is_authentic =
                |FinalBlock { block, certificate }: &FinalBlock| match block.header.height {
                    0 => certificate.is_none(),
                    _ => is_signed(&history, &anchor, &block.header, certificate.as_ref()),
                };
            let restore_pack = |address: &str, heights: &Range<u64>| {
                let blocks = Mutex::new(VecDeque::new());
                let result = history.restore_pack(heights.start, |height| {
                    let mut blocks = blocks.lock();
                    if blocks.is_empty() {
                        let request =
                            config.fetch_seed_blocks(&context, address, height..=heights.end - 1);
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
            packs.retain(|heights| {
                !(config.seed_addresses.iter()).any(|address| restore_pack(address, heights))
            });
            ensure!(
                packs.is_empty(),
                "the packs of heights {packs:?} are damaged, and no seed supplied their blocks; copy them from another node's history/"
            );
            Ok(false)
        },
    )
}
