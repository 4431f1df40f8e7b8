//! Decides whether a writer whose peers have pruned its next block imports from its archive.

use meterchain_storage::HistoryStore;
use meterchain_types::{Hash, LocalFault};

/// Where a running writer gets the blocks or the state that its peers' history starts after.
pub(crate) enum CatchUpSource {
    /// The import at the next start reaches the peers' blocks.
    Archive,
    /// The archive is empty, so a snapshot leaves no gap.
    PeerSnapshot,
}

/// `first_height` is the oldest block of any reachable peer.
pub(crate) fn select_catch_up_source(
    history: &HistoryStore,
    first_height: u64,
) -> Result<CatchUpSource, LocalFault> {
    let Some(last_height) = history.find_last_archived_height()? else {
        return Ok(CatchUpSource::PeerSnapshot);
    };
    // A node that is unreachable can have the blocks, so only the operator can accept a gap.
    if last_height + 1 < first_height {
        return Err(report_gap(last_height, first_height));
    }
    // A restart that does not reach the peers' blocks would repeat forever.
    let mut start = (history.read_header(history.get_final_height()?.unwrap_or(0))?)
        .map_or((0, Hash::ZERO), |header| (header.height, header.id()));
    if let Some(archive) = history.get_archive().filter(|_| start.0 == 0) {
        for height in archive.list_snapshots(last_height)? {
            if let Some(id) = history.find_archived_id(height)? {
                start = (height, id);
                break;
            }
        }
    }
    match history
        .follow_archived_branch(start.0, start.1)?
        .last_height
    {
        height if height + 1 < first_height => Err(report_gap(height, first_height)),
        _ => Ok(CatchUpSource::Archive),
    }
}

fn report_gap(last_height: u64, first_height: u64) -> LocalFault {
    LocalFault::Archive(format!(
        "it takes this node only to block {last_height}, and no reachable peer has a block before {first_height}; start a node that has the blocks in between, or, if they are lost, move this node's data directory away and set archive.read_only until it has caught up"
    ))
}
