//! Packs that neither `packs` nor `detached` lists, as in a copy of a running node's files.

use super::Catalog;
use crate::file_system::FileSystem;
use crate::history::HistoryConfig;
use crate::history::error::Result;
use crate::history::pack::Pack;
use crate::history::pack_range::{PackRange, get_pack_name, parse_pack_name};
use crate::history::record::RecordFile;

impl Catalog {
    /// Durably lists the unlisted packs among `names` that precede the latest range, so that recovery
    /// does not delete them. Those that a crash has left while they were pruned are pruned again.
    pub(super) fn adopt_unlisted_packs(
        &mut self,
        file_system: &dyn FileSystem,
        names: &[String],
        config: &HistoryConfig,
    ) -> Result<()> {
        let (first_height, mut ranges) = (self.get_local_heights().start, Vec::<PackRange>::new());
        let start_heights = names.iter().filter_map(|name| parse_pack_name(name));
        for height in start_heights.filter(|height| *height < first_height) {
            if self.uses_pack(height, config) {
                continue;
            }
            let pack =
                match RecordFile::open(file_system, &get_pack_name(height)).and_then(Pack::open) {
                    Err(error) if error.is_corruption() => continue,
                    pack => pack?,
                };
            let (heights, byte_count) = (pack.header.heights.clone(), pack.file.get_length()?);
            // A detached range has its incomplete last pack under another name, also while it is merged.
            if (heights.end != height + config.pack_block_count && heights.end < first_height)
                || self.find_packs(heights.start).is_some()
            {
                continue;
            }
            match (ranges.last_mut()).filter(|packs| packs.heights.end == heights.start) {
                Some(packs) => {
                    packs.heights.end = heights.end;
                    packs.byte_count += byte_count;
                }
                None => ranges.push(PackRange {
                    heights,
                    first_slot: pack.header.first_slot,
                    byte_count,
                }),
            }
        }
        if let Some(packs) = ranges.pop_if(|packs| packs.heights.end >= first_height) {
            if self.packs.heights.is_empty() && packs.heights.start < first_height {
                packs.store(file_system)?;
                self.packs = packs;
            } else if packs.heights.end == first_height {
                ranges.push(packs);
            }
        }
        let has_detached_packs = !ranges.is_empty();
        self.detached.ranges.extend(ranges);
        if has_detached_packs {
            (self.detached).remove_duplicates(self.get_local_heights().start);
            self.detached.store(file_system)?;
        }
        Ok(())
    }
}
