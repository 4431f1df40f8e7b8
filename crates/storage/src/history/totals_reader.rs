//! Reads the totals of stored blocks.

use meterchain_types::LocalFault;

use super::HistoryStore;
use super::block_reader::BlockReader;
use super::error::Result;
use super::pack::Pack;
use super::totals::BlockTotals;

impl HistoryStore {
    /// Returns the totals of the block at `height`, or `None` if it is not stored.
    pub fn read_block_totals(
        &self,
        height: u64,
    ) -> std::result::Result<Option<BlockTotals>, LocalFault> {
        if let Some(tags) = self.0.log_tags.get_block(height) {
            return Ok(Some(tags.totals));
        }
        let logged = self.read_from_log(height, |log, row| {
            let (bytes, mut totals) = (log.read_payload(row.block)?, BlockTotals::default());
            let report_corruption = |error| log.report_corruption(row.block.offset, error);
            let mut reader = BlockReader::new(&bytes).map_err(report_corruption)?;
            while let Some(entry) = reader.read_entry().map_err(report_corruption)? {
                totals.add_receipt(&entry.receipt);
            }
            Ok(totals)
        })?;
        match logged {
            None => Ok(self.read_pack(height, |pack| read_packed_totals(pack, height))?),
            logged => Ok(logged),
        }
    }
}

fn read_packed_totals(pack: &Pack, height: u64) -> Result<BlockTotals> {
    if let Some(totals) = pack.find_totals(height)? {
        return Ok(totals);
    }
    let mut totals = BlockTotals::default();
    for entry in pack.read_block(height)?.block.entries.iter() {
        totals.add_receipt(&entry.receipt);
    }
    Ok(totals)
}
