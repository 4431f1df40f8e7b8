//! This branch's blocks in the packs of other branches.
//!
//! A pack is stored under the incarnation of its last block. The one in which another branch has
//! forked can therefore hold the only archived copy of the blocks before that fork.

use meterchain_archive::{BranchDirectory, ReadPattern, format_prefix};

use crate::history::HistoryStore;
use crate::history::archive_link::{ArchiveLink, PACK_PREFIX, get_key};
use crate::history::error::Result;

impl HistoryStore {
    /// Returns the directories outside the branch of `link` that have such a pack. Their `heights` are
    /// empty, and end after the last common block.
    pub(in crate::history) fn list_fork_directories(
        &self,
        link: &ArchiveLink,
    ) -> Result<Vec<BranchDirectory>> {
        let (own, mut directories) = (link.archive.get_lineage(), Vec::new());
        for incarnation in link.list_incarnations()? {
            if (own.list_recoveries().iter()).any(|own| own.incarnation == incarnation) {
                continue;
            }
            // The id of the last common block is checked instead of the signatures.
            let signed = link.find_lineage(incarnation, |_| true)?;
            let Some(&fork) = (signed.as_ref()).and_then(|signed| own.find_fork(signed.lineage()))
            else {
                continue;
            };
            let (prefix, heights) = (
                format_prefix(incarnation),
                self.get_pack_heights(fork.height),
            );
            let key = get_key(&prefix, PACK_PREFIX, heights.start);
            let has_fork_block = || {
                let pack = link.open_pack(&key, &heights, ReadPattern::Sparse)?;
                Result::Ok(
                    pack.header.heights.contains(&fork.height)
                        && pack.read_header(fork.height)?.0.id() == fork.block_id,
                )
            };
            match has_fork_block() {
                Ok(true) => directories.push(BranchDirectory {
                    prefix,
                    heights: fork.height + 1..fork.height + 1,
                }),
                Err(error) if !error.is_corruption() => return Err(error),
                _ => {}
            }
        }
        Ok(directories)
    }
}
